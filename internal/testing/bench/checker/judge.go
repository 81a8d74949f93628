package checker

import (
	"encoding/binary"
	"fmt"
	"math"

	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// Evidence is everything that was recorded about a run, from all hosts.
type Evidence struct {
	Scenario *scenario.Scenario
	Results  []*Result
	Matches  []MatchSummary
	Faults   []Fault
	// ReplicaPeriods holds the periods of each match ID, in the order of their first samples.
	ReplicaPeriods map[string][]ReplicaPeriod
}

// judge is the state of one call of Judge.
type judge struct {
	population     *population.Population
	faults         []Fault
	replicaPeriods map[string][]ReplicaPeriod
	timelines      []*timeline // by match index
	merged         Result
	verdict        Verdict
}

// Judge completes the checks and computes the clients' side of the report.
func Judge(evidence *Evidence) *Verdict {
	j := &judge{
		population: population.New(evidence.Scenario), faults: evidence.Faults,
		replicaPeriods: evidence.ReplicaPeriods, merged: Result{Groups: make([]GroupCounters, len(evidence.Scenario.Viewers))},
	}
	for _, result := range evidence.Results {
		j.merged.Merge(result)
	}
	j.verdict.InvalidReasons = j.merged.InvalidReasons
	j.buildTimelines(evidence.Matches)
	j.reportViewerGroups()
	j.reportMatchGroups()
	j.judgeViewers()
	for _, match := range j.timelines {
		j.merged.Findings.merge(&match.summary.Findings)
		j.checkTargets(match)
		j.checkQuorum(match)
	}
	for index := range j.merged.Digests {
		j.checkDigest(&j.merged.Digests[index])
	}

	j.verdict.Violations, j.verdict.Examples = map[Violation]int{}, j.merged.Findings.Examples
	for _, violation := range AllViolations {
		j.verdict.Violations[violation] = j.merged.Findings.Counts[violation]
	}
	polls := &j.merged.PollIntervals
	j.verdict.LoadGenerator = LoadGeneratorReport{
		PollIntervalP99Ms: polls.GetQuantileMs(0.99), PollIntervalMaxMs: polls.GetQuantileMs(1),
		DelayLineLagP99Ms: j.merged.DelayLineLag.GetQuantileMs(0.99),
	}
	return &j.verdict
}

// requireNone invalidates the run if names, the subjects of problem, is not empty.
func (j *judge) requireNone(names []string, problem string) {
	if len(names) > 0 {
		j.verdict.InvalidReasons = append(j.verdict.InvalidReasons, fmt.Sprintf("%d %s, first %s", len(names), problem, names[0]))
	}
}

func (j *judge) buildTimelines(summaries []MatchSummary) {
	byID := map[string]MatchSummary{}
	for _, summary := range summaries {
		byID[summary.Match] = summary
	}
	var missing []string
	for index := range j.population.Matches {
		match := &j.population.Matches[index]
		summary, found := byID[match.ID]
		if !found {
			missing = append(missing, match.ID)
		}
		frames := newTimeline(match, &summary)
		frames.encoderProblems = j.listEncoderProblems(match)
		j.timelines = append(j.timelines, frames)
	}
	j.requireNone(missing, "matches have no encoder log")
}

func (j *judge) judgeViewers() {
	records := make(map[population.ID]*ViewerRecord, len(j.merged.Viewers))
	for index := range j.merged.Viewers {
		records[j.merged.Viewers[index].ID] = &j.merged.Viewers[index]
	}
	var missing []string
	var samples []efficiencySample
	for viewer := range j.population.ListViewers(0, 1) {
		match, record := j.timelines[viewer.Match.Index], records[viewer.ID]
		if record == nil {
			missing = append(missing, viewer.String())
			continue
		}
		j.verdict.ViewerGroups[viewer.Group.Name].ViewerCount++
		if j.checkLateReceipts(viewer, record); record.IsRefused {
			continue
		}
		match.viewers = append(match.viewers, viewer)
		j.checkLoss(match, viewer, record)
		j.countAudio(match, viewer, record)
		j.countEvents(match, viewer, record)
		if viewer.IsSampled() {
			samples = append(samples, efficiencySample{viewer: viewer, record: record})
		}
	}
	j.requireNone(missing, "viewers have no record")
	j.reportEfficiency(samples)
	j.reportModelGaps()
}

func (j *judge) reportModelGaps() {
	groups := j.population.Scenario.Viewers
	for index, group := range groups {
		kernel, model := j.verdict.ViewerGroups[group.Name], j.verdict.ViewerGroups[groups[j.population.FindModelGroup(index)].Name]
		if kernel != model && kernel.BaseEfficiency != nil && model.BaseEfficiency != nil {
			kernel.ModelGap = new(max(math.Abs(*kernel.BaseEfficiency-*model.BaseEfficiency), math.Abs(*kernel.FrameEfficiency-*model.FrameEfficiency)))
		}
	}
}

func (j *judge) checkDigest(digest *Digest) {
	match := j.timelines[digest.MatchIndex]
	var fingerprints []byte
	for _, epoch := range match.summary.Epochs {
		if epoch.Epoch == digest.Epoch {
			fingerprints = epoch.Fingerprints
		}
	}
	var sum uint32
	unknownCount := 0
	for sequence := range 8 * len(digest.Received) {
		switch {
		case digest.Received[sequence/8]&(1<<(sequence%8)) == 0:
		case sequence == 0 || 2*sequence > len(fingerprints):
			unknownCount++
		default:
			sum += uint32(binary.LittleEndian.Uint16(fingerprints[2*(sequence-1):]))
		}
	}
	if sum != digest.Sum || unknownCount > 0 {
		j.merged.Findings.add(Corrupt, max(unknownCount, 1), func() Example {
			return Example{Match: match.ID, Detail: fmt.Sprintf(
				"a worker's frames of epoch %d differ from the encoder's log; %d of them were never encoded", digest.Epoch, unknownCount)}
		})
	}
}

func (j *judge) reportViewerGroups() {
	j.verdict.ViewerGroups, j.verdict.Relays = map[string]*ViewerGroupReport{}, map[string]*RelayReport{}
	for index, group := range j.population.Scenario.Viewers {
		counters := &j.merged.Groups[index]
		j.verdict.ViewerGroups[group.Name] = &ViewerGroupReport{
			RefusedCount: counters.RefusedCount, NoFrameCount: counters.NoFrameCount, LateCount: counters.LateCount,
			FramesReceived: counters.FramesReceived, BytesReceived: counters.BytesReceived,
			MeanFPS:           divide(float64(counters.FramesPresented), counters.WatchTime.Seconds()),
			StaleArrivalRatio: divide(float64(counters.StaleArrivals), float64(counters.FramesReceived)),
			FrameAgeP50Ms:     counters.FrameAge.GetQuantileMs(0.5),
			FrameAgeP99Ms:     counters.FrameAge.GetQuantileMs(0.99),
			FrameAgeP999Ms:    counters.FrameAge.GetQuantileMs(0.999),
			FreezeP50Ms:       counters.Freeze.GetQuantileMs(0.5),
			FreezeMaxMs:       counters.Freeze.GetQuantileMs(1),
			FirstFrameP50Ms:   counters.FirstFrame.GetQuantileMs(0.5),
			AnswerMaxMs:       toMilliseconds(counters.MaxAnswerTime),
			FirstFrameMaxMs:   counters.FirstFrame.GetQuantileMs(1),
			FirstFrameP99Ms:   counters.FirstFrame.GetQuantileMs(0.99),

			FirstFrame: counters.FirstFrame.getDistribution(), ReconnectionFreeze: counters.ReconnectionFreeze.getDistribution(),
			PhaseFrameAges: counters.PhaseFrameAges.listDistributions(),

			GapRatio:               divide(counters.GapTime.Seconds(), counters.MediaTime.Seconds()),
			OtherSiteFrameRatio:    divide(float64(counters.OtherSiteFrames), float64(counters.FramesReceived)),
			ConnectionAttemptCount: counters.AttemptCount, ReconnectCount: counters.ReconnectCount,
			Errors: counters.Errors, LongestFreeze: counters.LongestFreeze, ReconnectExamples: counters.ReconnectExamples,
		}
	}
	for relay, counters := range j.merged.Relays {
		ages := &counters.FrameAge
		j.verdict.Relays[relay] = &RelayReport{
			FrameAgeP50Ms: ages.GetQuantileMs(0.5), FrameAgeP99Ms: ages.GetQuantileMs(0.99), FrameAgeP999Ms: ages.GetQuantileMs(0.999),
			ViewerCounts: counters.ViewerCounts, PhaseFrameAges: counters.PhaseFrameAges.listDistributions(),
		}
	}
}

func (j *judge) reportMatchGroups() {
	j.verdict.MatchGroups = map[string]*MatchGroupReport{}
	for _, group := range j.population.Scenario.Matches {
		report := &MatchGroupReport{TargetBitrateMinKbps: group.BitrateKbps, TargetBitrateFinalKbps: group.BitrateKbps}
		var saveLatency, saveLatencyOutsideFaults Histogram
		var encodedKilobits, seconds float64
		for _, match := range j.timelines {
			if match.Group.Name != group.Name {
				continue
			}
			report.FramesEncoded += len(match.captureTimes) + len(match.audioCaptureTimes) + len(match.eventCaptureTimes)
			report.FramesSaved += match.summary.SavedCount
			report.FramesReplayed += match.summary.ReplayedCount
			report.ExtraKeyframes += match.summary.ExtraKeyframeCount
			saveLatency.Merge(&match.summary.SaveLatency)
			saveLatencyOutsideFaults.Merge(&match.summary.SaveLatencyOutsideFaults)
			encodedKilobits += float64(match.summary.EncodedBytes) * 8 / 1000
			seconds += max(match.End-match.Start, 0).Seconds()
			finalKbps := group.BitrateKbps
			for _, target := range match.listTargets() {
				report.TargetBitrateMinKbps, finalKbps = min(report.TargetBitrateMinKbps, target.Kbps), target.Kbps
			}
			report.TargetBitrateFinalKbps = min(report.TargetBitrateFinalKbps, finalKbps)
		}
		report.SavedRatio = divide(float64(report.FramesSaved), float64(report.FramesEncoded))
		report.SaveLatencyP99Ms, report.MeanBitrateKbps = saveLatency.GetQuantileMs(0.99), divide(encodedKilobits, seconds)
		report.SaveLatencyOutsideFaultsP99Ms = saveLatencyOutsideFaults.GetQuantileMs(0.99)
		report.SaveLatency = saveLatency.getDistribution()
		j.verdict.MatchGroups[group.Name] = report
	}
}

// divide returns 0 if denominator is 0.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
