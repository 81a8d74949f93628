package checker

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/testing/bench/optimum"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/protocol"
)

const (
	// A fast viewer may miss maxWindowLoss of any lossWindowSize consecutive frames.
	lossWindowSize = 30
	maxWindowLoss  = 1
	// faultExemption is how long a fault on a viewer's path exempts its losses.
	faultExemption = 5 * time.Second
	// firstFrameTimeout after joining, a fast viewer that never gets a frame starts to lose them.
	firstFrameTimeout = 2 * time.Second
)

// getLossHorizon returns the capture time from which a viewer no longer expects
// frames. It is a whole millisecond, so that exact and truncated capture times
// compare with it alike.
func getLossHorizon(viewer *population.Viewer) time.Duration {
	return (viewer.LeaveAt - maxFrameAge).Truncate(time.Millisecond)
}

// span is the frames of a timeline from index start until, and excluding, end.
type span struct{ start, end int }

// listMissed returns the parts of within that the viewer's gaps cover.
func (t *timeline) listMissed(record *ViewerRecord, within span) []span {
	var missed []span
	for _, gap := range slices.Concat([]Gap{{Before: record.First}}, record.Gaps) {
		frames := span{max(t.countThrough(gap.After), within.start), within.end}
		if gap.Before != (protocol.FrameID{}) {
			frames.end = min(t.countThrough(gap.Before)-1, within.end)
		}
		if frames.start < frames.end {
			missed = append(missed, frames)
		}
	}
	return missed
}

func (j *judge) checkLoss(match *timeline, viewer *population.Viewer, record *ViewerRecord) {
	report := j.verdict.ViewerGroups[viewer.Group.Name]
	expected := span{max(match.countThrough(record.First)-1, 0), match.countBefore(getLossHorizon(viewer))}
	if record.First == (protocol.FrameID{}) {
		expected.start = match.countBefore(viewer.JoinAt + firstFrameTimeout)
	}
	report.FramesMissed += max(expected.end-expected.start-record.PresentedCount, 0)
	if !viewer.IsFast() {
		return
	}
	var lost []int // indexes of the missed frames that no fault exempts
	var firstLoss span
	for _, missed := range match.listMissed(record, expected) {
		if relay := j.verdict.Relays[record.findRelay(match.captureTimes[missed.start])]; relay != nil {
			relay.FramesMissed += missed.end - missed.start
		}
		if len(report.MissedFrameExamples) < maxExampleCount {
			report.MissedFrameExamples = append(report.MissedFrameExamples, describeLoss(match, viewer, record, missed))
		}
		if len(lost) == 0 {
			firstLoss = missed
		}
		for index := missed.start; index < missed.end; index++ {
			if !j.isExempt(match, record, index, missed) {
				lost = append(lost, index)
			}
		}
	}
	if count := countBadWindows(lost, expected); count > 0 {
		j.merged.Findings.add(FastFrameLoss, count, func() Example { return describeLoss(match, viewer, record, firstLoss) })
	}
}

// isExempt reports whether the loss of frame index, which is part of missed, falls
// in the first 5 s of a fault on the viewer's path. A frame captured before the
// fault was still in flight only if no later frame arrived before the fault.
func (j *judge) isExempt(match *timeline, record *ViewerRecord, index int, missed span) bool {
	capturedAt := match.captureTimes[index]
	return slices.ContainsFunc(j.faults, func(fault Fault) bool {
		return fault.BeganAt-maxFrameAge < capturedAt && capturedAt < fault.BeganAt+faultExemption &&
			(missed.end == len(match.captureTimes) || match.captureTimes[missed.end] >= fault.BeganAt) &&
			(j.tree.isOnPath(&fault, match.Match, record.findRelay(fault.BeganAt)) ||
				j.tree.isOnPath(&fault, match.Match, record.findRelay(capturedAt)))
	})
}

// countBadWindows counts the sliding windows inside expected that hold more than
// maxWindowLoss of the ascending frame indexes in lost.
func countBadWindows(lost []int, expected span) (count int) {
	nextStart := expected.start
	for position := maxWindowLoss; position < len(lost); position++ {
		firstStart := max(nextStart, lost[position]-lossWindowSize+1)
		if lastStart := min(lost[position-maxWindowLoss], expected.end-lossWindowSize); firstStart <= lastStart {
			count, nextStart = count+lastStart-firstStart+1, lastStart+1
		}
	}
	return count
}

// findRelay returns the relay that served the viewer at instant, or else its first.
func (r *ViewerRecord) findRelay(instant time.Duration) (relay string) {
	for index, connection := range r.Connections {
		if index == 0 || connection.At <= instant {
			relay = connection.Relay
		}
	}
	return relay
}

func describeLoss(match *timeline, viewer *population.Viewer, record *ViewerRecord, missed span) Example {
	start, end := match.captureTimes[missed.start], match.captureTimes[missed.end-1]
	return describeViewer(viewer, start, record.findRelay(start), fmt.Sprintf(
		"missed the match's frames %d to %d, captured from %v to %v; first frame %v, %d gaps, connections %v, last error %q",
		missed.start+1, missed.end, start, end, record.First, len(record.Gaps), record.Connections, record.LastError))
}

func describeViewer(viewer *population.Viewer, at time.Duration, relay, detail string) Example {
	rateKbps, _ := viewer.Link.GetRate(at)
	return Example{
		AtSeconds: at.Round(time.Millisecond).Seconds(), Match: viewer.Match.ID, Viewer: viewer.String(), Relay: relay,
		Detail: fmt.Sprintf("%s; joined at %v, link now %.0f kbit/s, RTT %v",
			detail, viewer.JoinAt.Round(time.Millisecond), rateKbps, viewer.Link.RTT.Round(time.Millisecond)),
	}
}

// efficiencySample compares one viewer with the offline optimum.
type efficiencySample struct {
	viewer             *population.Viewer
	record             *ViewerRecord
	presented, optimal optimum.Counts
}

func (j *judge) reportEfficiency(samples []efficiencySample) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for index := range samples {
		workers.Go(func() error {
			sample := &samples[index]
			sample.countFrames(j.timelines[sample.viewer.Match.Index], j.population.Scenario.Warmup)
			return nil
		})
	}
	_ = workers.Wait() // no worker returns an error
	for name, report := range j.verdict.ViewerGroups {
		var presented, optimal optimum.Counts
		for _, sample := range samples {
			if sample.viewer.Group.Name == name {
				presented.BaseFrames += sample.presented.BaseFrames
				presented.AllFrames += sample.presented.AllFrames
				optimal.BaseFrames += sample.optimal.BaseFrames
				optimal.AllFrames += sample.optimal.AllFrames
			}
		}
		if optimal.AllFrames > 0 {
			report.BaseEfficiency = new(float64(presented.BaseFrames) / float64(optimal.BaseFrames))
			report.FrameEfficiency = new(float64(presented.AllFrames) / float64(optimal.AllFrames))
		}
	}
}

// countFrames covers the frames from the first keyframe captured after both the
// warmup and the join, so that the optimum needs no earlier reference.
func (s *efficiencySample) countFrames(match *timeline, warmup time.Duration) {
	var frames []optimum.Frame
	for _, epoch := range match.summary.Epochs {
		for offset, size := range epoch.Sizes {
			frames = append(frames, optimum.Frame{Kind: epoch.Kinds[offset], CapturedAt: match.captureTimes[len(frames)], Size: int(size)})
		}
	}
	window := span{match.countBefore(max(warmup, s.viewer.JoinAt)), min(match.countBefore(getLossHorizon(s.viewer)), len(frames))}
	for window.start < window.end && frames[window.start].Kind != protocol.Keyframe {
		window.start++
	}
	if window.start >= window.end {
		return
	}
	s.optimal = optimum.Solve(&s.viewer.Link, frames[window.start:window.end])
	missed := match.listMissed(s.record, window)
	for index := window.start; index < window.end; index++ {
		if len(missed) > 0 && index >= missed[0].start {
			index, missed = max(index, missed[0].end)-1, missed[1:]
			continue
		}
		s.presented.AllFrames++
		if frames[index].Kind != protocol.T1 {
			s.presented.BaseFrames++
		}
	}
}
