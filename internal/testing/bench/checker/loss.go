package checker

import (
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
	// firstFrameTimeout after its admission, a viewer that never gets a frame starts to lose them.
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

// missedFrames is a Gap with its frames.
type missedFrames struct {
	span
	Gap
}

// listMissed returns the parts of within that the viewer's gaps cover.
func (t *timeline) listMissed(viewer *population.Viewer, record *ViewerRecord, within span) []missedFrames {
	var missed []missedFrames
	initial := Gap{Before: record.First, StartMs: int32(viewer.JoinAt.Milliseconds()), EndMs: int32(viewer.LeaveAt.Milliseconds())}
	for _, gap := range slices.Concat([]Gap{initial}, record.Gaps) {
		frames := span{max(t.countThrough(gap.After), within.start), within.end}
		if gap.Before != (protocol.FrameID{}) {
			frames.end = min(t.countThrough(gap.Before)-1, within.end)
		}
		if frames.start < frames.end {
			missed = append(missed, missedFrames{frames, gap})
		}
	}
	return missed
}

func (j *judge) checkLoss(match *timeline, viewer *population.Viewer, record *ViewerRecord) {
	report := j.verdict.ViewerGroups[viewer.Group.Name]
	expected := span{max(match.countThrough(record.First)-1, 0), match.countBefore(getLossHorizon(viewer))}
	if record.First == (protocol.FrameID{}) {
		if !record.isAdmitted() {
			return
		}
		expected.start = match.countBefore(record.getAdmissionTime() + firstFrameTimeout)
	}
	if viewer.WaitTime > 0 && viewer.IsFast() && !record.WasRefusedBeforeStart {
		expected.start = 0 // it waited on a relay for the match's first frame
	}
	report.FramesMissed += max(expected.end-expected.start-record.PresentedCount, 0)
	if !viewer.IsFast() {
		return
	}
	var lost []int // frame indexes
	gaps := match.listMissed(viewer, record, expected)
	for _, missed := range gaps {
		if relay := j.verdict.Relays[record.findRelay(match.captureTimes[missed.start])]; relay != nil {
			relay.FramesMissed += missed.end - missed.start
		}
		if len(report.MissedFrameExamples) < maxExampleCount {
			report.MissedFrameExamples = append(report.MissedFrameExamples, describeLoss(match, viewer, record, missed))
		}
		lost = append(lost, j.listUnexcusedFrames(match, viewer, record, missed)...)
	}
	windowStarts := listBadWindows(lost, expected)
	if len(windowStarts) > 0 {
		report.FastFrameLossCount += len(windowStarts)
		position, _ := slices.BinarySearch(lost, windowStarts[0])
		first := gaps[slices.IndexFunc(gaps, func(missed missedFrames) bool { return missed.end > lost[position] })]
		j.merged.Findings.add(FastFrameLoss, len(windowStarts), func() Example { return describeLoss(match, viewer, record, first) })
	}
}

// listBadWindows returns the first frame index of each sliding window inside expected
// that holds more than maxWindowLoss of the ascending frame indexes in lost.
func listBadWindows(lost []int, expected span) (starts []int) {
	start := expected.start
	for position := maxWindowLoss; position < len(lost); position++ {
		lastStart := min(lost[position-maxWindowLoss], expected.end-lossWindowSize)
		for start = max(start, lost[position]-lossWindowSize+1); start <= lastStart; start++ {
			starts = append(starts, start)
		}
	}
	return starts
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
	missed := match.listMissed(s.viewer, s.record, window)
	for index := window.start; index < window.end; index++ {
		if len(missed) > 0 && index >= missed[0].start {
			index, missed = max(index, missed[0].end)-1, missed[1:]
			continue
		}
		s.presented.AllFrames++
		if frames[index].Kind.IsBase() {
			s.presented.BaseFrames++
		}
	}
}
