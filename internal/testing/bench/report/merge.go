package report

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/encoder"
	"tuvalo.example/spectator/internal/testing/bench/fault"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// maxMessageCount bounds each list of messages in a report.
const maxMessageCount = 10

// merger is the state of one call of Merge.
type merger struct {
	*Report
	scenario       *scenario.Scenario
	evidence       checker.Evidence
	records        []*fault.Record
	stalls         []encoder.Stall
	invalidReasons []string
}

// Merge judges a run by its shards. A missing shard makes the report invalid;
// shards of different runs are an error.
func Merge(shards []*Shard) (*Report, error) {
	if len(shards) == 0 {
		return nil, errors.New("no shard to merge")
	}
	first := shards[0]
	source, err := scenario.Parse(first.ScenarioSource)
	if err != nil {
		return nil, fmt.Errorf("scenario of host %s: %w", first.HostName, err)
	}
	source.Name, source.Seed = first.ScenarioName, first.Seed
	m := &merger{Report: newReport(source), scenario: source, evidence: checker.Evidence{Scenario: source}}
	for _, shard := range shards {
		if shard.RunID != first.RunID || !shard.StartedAt.Equal(first.StartedAt) {
			return nil, fmt.Errorf("hosts %s and %s ran with different scenarios, seeds, hosts or start times", first.HostName, shard.HostName)
		}
		if _, isDuplicate := m.Hosts[shard.HostName]; isDuplicate {
			return nil, fmt.Errorf("the shard of host %s was given twice", shard.HostName)
		}
		m.addShard(shard)
	}
	for _, host := range first.HostNames {
		if _, found := m.Hosts[host]; !found {
			m.addInvalidReason("the shard of host %s is missing", host)
		}
	}
	m.addVerdict(checker.Judge(&m.evidence))
	m.addPhaseObservations()
	m.addFaults()
	m.addReplays(shards)
	m.checkStalls()
	m.setOutcome(source, m.invalidReasons)
	return m.Report, nil
}

// NewAborted returns the invalid report of a run that cause kept from finishing.
func NewAborted(source *scenario.Scenario, cause error) *Report {
	r := newReport(source)
	r.InvalidReason = cause.Error()
	return r
}

func (r *Report) setOutcome(source *scenario.Scenario, invalidReasons []string) {
	r.Valid, r.InvalidReason = len(invalidReasons) == 0, strings.Join(limitMessages(invalidReasons), "\n")
	r.Errors = append(r.Errors, r.listUnexpectedRefusals(source)...)
	r.Errors, r.Warnings = limitMessages(r.Errors), limitMessages(r.Warnings)
	r.Expectations = r.evaluateExpectations(source)
	r.Passed = r.Valid && len(r.Errors) == 0 && !r.hasUnexpectedViolation(source) && r.countFailedExpectations() == 0
}

func (r *Report) countViolations() (total int) {
	for _, count := range r.Violations {
		total += count
	}
	return total
}

func limitMessages(messages []string) []string {
	if len(messages) <= maxMessageCount {
		return messages
	}
	return append(messages[:maxMessageCount:maxMessageCount], fmt.Sprintf("and %d more", len(messages)-maxMessageCount))
}

func (m *merger) addInvalidReason(format string, arguments ...any) {
	m.invalidReasons = append(m.invalidReasons, fmt.Sprintf(format, arguments...))
}

func (m *merger) addShard(shard *Shard) {
	m.Hosts[shard.HostName] = shard.Host
	m.Errors = append(m.Errors, shard.Errors...)
	m.Warnings = append(m.Warnings, shard.Warnings...)
	m.invalidReasons = append(m.invalidReasons, shard.InvalidReasons...)
	m.evidence.Results = append(m.evidence.Results, shard.Results...)
	m.evidence.Matches = append(m.evidence.Matches, shard.Matches...)
	m.stalls = append(m.stalls, shard.Stalls...)
	for _, record := range shard.Faults {
		if m.records = append(m.records, record); record.Error == "" {
			m.evidence.Faults = append(m.evidence.Faults, record.Fault)
		}
	}
	for group, captureTimes := range shard.ExtraKeyframes {
		for _, capturedAt := range captureTimes {
			if capturedAt >= m.scenario.Warmup {
				m.MatchGroups[group].ExtraKeyframesAfterWarmup++
			}
		}
	}
	for _, node := range m.nodeList {
		if usage, isLocal := shard.Usages[node.ID]; isLocal {
			node.Host = shard.HostName
			node.setUsage(usage, m.scenario.Duration)
		}
		if cores := shard.PinnedCores[node.ID]; len(cores) > 0 {
			node.PinnedCores = cores
		}
	}
	m.addSnapshots(shard)
	if shard.Tree != nil {
		m.addTree(shard.Tree)
	}
}

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }

func convertToMiB(byteCount uint64) float64 { return roundFigure(float64(byteCount) / (1 << 20)) }

func (n *Node) setUsage(usage monitor.Usage, duration time.Duration) {
	if usage.SampleCount == 0 {
		return
	}
	n.CPUSeconds, n.CPUSecondsAfterWarmup = new(roundFigure(usage.CPUSeconds)), new(roundFigure(usage.CPUSecondsAfterWarmup))
	n.RSSPeakMiB, n.SocketMemoryPeakMiB = new(convertToMiB(usage.RSSPeakBytes)), new(convertToMiB(usage.SocketMemoryPeakBytes))
	for minute, peak := range usage.MemoryPeaksByMinute {
		if time.Duration(minute)*time.Minute < duration { // The last sample is taken just after the end.
			n.MemoryPeaksByMinuteMiB = append(n.MemoryPeaksByMinuteMiB, convertToMiB(peak))
		}
	}
	if peaks := n.MemoryPeaksByMinuteMiB; len(peaks) > 2 && slices.Min(peaks[1:]) > 0 {
		n.MemoryPeakSpreadRatio = new(slices.Max(peaks[1:]) / slices.Min(peaks[1:]))
	}
	if n.Relay != nil {
		n.ConnectionCountPeak, n.ViewerCountPeak = &usage.ConnectionCountPeak, new(0)
		n.CongestionControl = usage.CongestionControl.GetShares()
		if usage.CoreSecondsAfterWarmup != 0 {
			n.CoreSecondsAfterWarmup = new(roundFigure(usage.CoreSecondsAfterWarmup))
		}
	}
}

func (r *Relay) setObservations(observed *checker.RelayReport) {
	peak := 0
	for _, count := range observed.ViewerCounts {
		peak = max(peak, count)
	}
	if r.ConnectionCountPeak != nil { // A stalled viewer does not notice that its relay closed the socket.
		peak = min(peak, *r.ConnectionCountPeak)
	}
	r.RelayReport, r.ViewerCountPeak = *observed, &peak
}

func (m *merger) addTree(tree *monitor.TreeHistory) {
	if tree.SampleCount == 0 {
		m.addInvalidReason("no coordinator answered a status request, so the relay tree is unknown")
	}
	m.evidence.ReplicaPeriods = tree.ReplicaPeriods
	m.addSiteEntries(tree.Edges)
	for _, match := range m.scenario.ListMatches() {
		group := m.MatchGroups[match.Group.Name]
		group.RelayCountPeak = max(group.RelayCountPeak, tree.RelayCountPeaks[match.ID])
	}
	for _, node := range m.nodeList {
		if history := tree.Relays[node.ID]; node.Relay != nil {
			node.TreeDepthMax, node.IngressBytes, node.EgressBytes = history.DepthMax, history.Ingress.Total, history.Egress.Total
			node.UtilizationFinal = tree.GetFinalUtilization(node.ID)
		}
	}
}

func (m *merger) addVerdict(verdict *checker.Verdict) {
	m.invalidReasons = append(m.invalidReasons, verdict.InvalidReasons...)
	m.Violations, m.ViolationExamples = verdict.Violations, verdict.Examples
	m.ViewerGroups, m.LoadGenerator = verdict.ViewerGroups, verdict.LoadGenerator
	for name, group := range verdict.MatchGroups {
		m.MatchGroups[name].MatchGroupReport = *group
	}
	for _, node := range m.nodeList {
		if observed := verdict.Relays[node.ID]; observed != nil && node.Relay != nil {
			node.setObservations(observed)
		}
	}
}

// addFaults needs the relays' figures. An encoder fault has one record per host.
func (m *merger) addFaults() {
	failures := map[int]string{}
	for _, record := range m.records {
		entry := &m.Faults[record.Index]
		failures[record.Index] = cmp.Or(failures[record.Index], record.Error)
		entry.TookEffect, entry.Evidence = failures[record.Index] == "", record.Evidence
		entry.BeganAtSeconds, entry.EffectiveAtSeconds = roundFigure(record.BeganAt.Seconds()), roundFigure(record.EffectiveAt.Seconds())
		if record.EndedAt != 0 {
			entry.EndedAtSeconds = new(roundFigure(record.EndedAt.Seconds()))
		}
		if record.Node != "" {
			m.classifyRelays(entry, record)
		}
	}
	for index, entry := range m.Faults {
		if !entry.TookEffect {
			m.addInvalidReason("fault %d (%s %s) did not take effect: %s",
				index, entry.Action, entry.Target, cmp.Or(failures[index], "no host had a running target"))
		}
	}
}

func (m *merger) classifyRelays(entry *Fault, record *fault.Record) {
	for _, node := range m.nodeList {
		if node.ID == record.Node {
			if entry.Node = node.name; node.Relay != nil {
				entry.ViewerCount = new(node.ViewerCounts[int(record.BeganAt/time.Second)])
			}
		}
		if node.ID == record.Node || node.Relay == nil {
			continue
		}
		isUpstream, isDownstream := record.Position.Upstream[node.ID], record.Position.Downstream[node.ID]
		if isUpstream {
			entry.Upstream.addRelay(node)
		}
		if isDownstream {
			entry.Downstream.addRelay(node)
		}
		if !isUpstream && !isDownstream {
			entry.Beside.addRelay(node)
		}
	}
}

func (s *RelaySet) addRelay(node *Node) {
	s.Relays = append(s.Relays, node.name)
	s.FramesMissed += node.FramesMissed
	if age := node.FrameAgeP99Ms; age != nil && (s.FrameAgeP99Ms == nil || *age > *s.FrameAgeP99Ms) {
		s.FrameAgeP99Ms = age
	}
}

// checkStalls invalidates the run if an encoder skipped frames outside a pause fault.
func (m *merger) checkStalls() {
	for _, stall := range m.stalls {
		isCause := func(record *fault.Record) bool {
			return record.Action == scenario.ActionPause && record.MatchGroup == stall.MatchGroup &&
				record.BeganAt < stall.Until && (record.EndedAt == 0 || stall.From < record.EndedAt)
		}
		if !slices.ContainsFunc(m.records, isCause) {
			m.addInvalidReason("the load generator fell behind: an encoder of group %s did not run from %v to %v",
				stall.MatchGroup, stall.From.Round(time.Millisecond), stall.Until.Round(time.Millisecond))
			return
		}
	}
}
