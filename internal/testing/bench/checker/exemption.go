package checker

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/population"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

// journal/bugs/t9-frame-loss-exemptions.md derives these rules.
const (
	// No frame is exempt that was captured more than exemptionLead before its cause, more than noResumeRecovery
	// after a no_resume viewer's relay failed, or more than encoderRecovery after the encoder's problem ended.
	exemptionLead    = 2 * time.Second
	noResumeRecovery = 5 * time.Second
	encoderRecovery  = 3 * time.Second
	// A frame that arrives within maxLiveEdgeAge of its capture shows that its path has no backlog.
	maxLiveEdgeAge = 500 * time.Millisecond
	// keyframeMargin is how long a new connection may take until it can carry a keyframe.
	keyframeMargin = time.Second
)

// encoderProblem is a fault of a match's encoder, or a period in which its uplink is not fast.
type encoderProblem struct {
	interval
	isSlowUplink bool
}

// listEncoderProblems returns the times at which viewers see them, after the spectator delay.
func (j *judge) listEncoderProblems(match *scenario.Match) (problems []encoderProblem) {
	addProblem := func(start, end time.Duration, isSlowUplink bool) {
		delay := match.Group.Delay
		problems = append(problems, encoderProblem{interval{start + delay, min(end+delay, link.Never)}, isSlowUplink})
	}
	for _, fault := range j.faults {
		if fault.Node == "" && fault.MatchGroup == match.Group.Name {
			addProblem(fault.BeganAt, cmp.Or(fault.EndedAt, link.Never), false)
		}
	}
	if match.Group.Uplink == "" {
		return problems
	}
	uplink := j.population.GetUplink(match)
	for start := time.Duration(0); start < match.End; {
		rateKbps, end := uplink.GetRate(start)
		if rateKbps < population.FastRateRatio*float64(match.Group.GetTotalKbps()) {
			addProblem(start, end, true)
		}
		start = end
	}
	return problems
}

// listUnexcusedFrames returns the indexes of the frames of gap that no exemption covers.
func (j *judge) listUnexcusedFrames(match *timeline, viewer *population.Viewer, record *ViewerRecord, gap missedFrames) (indexes []int) {
	var exemptions []span
	for _, problem := range match.encoderProblems {
		exemptions = append(exemptions, match.getEncoderExemption(problem, gap))
	}
	for _, fault := range j.faults {
		if viewer.Group.Behavior == scenario.BehaviorNoResume && fault.Node != "" && fault.Node == record.findRelay(fault.BeganAt) {
			exemptions = append(exemptions, match.getNoResumeExemption(fault.BeganAt, record, gap))
		}
	}
	for index := gap.start; index < gap.end; index++ {
		if !slices.ContainsFunc(exemptions, func(exempt span) bool { return exempt.start <= index && index < exempt.end }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getEncoderExemption returns the frames that problem excuses, if they are in gap.
func (t *timeline) getEncoderExemption(problem encoderProblem, gap missedFrames) span {
	if t.captureTimes[gap.start] >= problem.end && t.beginsAtLiveEdge(gap) {
		return span{}
	}
	exempt := span{t.countBefore(problem.start - exemptionLead), t.countBefore(problem.end + encoderRecovery)}
	for exempt.start < exempt.end && t.isSavedBy(exempt.start, problem.start) {
		exempt.start++
	}
	exempt.end = min(exempt.end, t.findTimelyKeyframe(problem.end))
	if !problem.isSlowUplink { // after a slow uplink, TCP's retransmission timer decides which keyframe can arrive
		exempt.end = min(exempt.end, t.findKeyframe(problem.end+keyframeMargin), t.findEpochStart(problem.end))
	}
	return exempt
}

// findTimelyKeyframe returns the first keyframe from instant on that was saved within maxLiveEdgeAge of its capture,
// which proves that it reached the origin without a backlog. Without one, it returns the number of frames.
func (t *timeline) findTimelyKeyframe(instant time.Duration) int {
	index := t.findKeyframe(instant)
	for index < len(t.captureTimes) && !t.isSavedBy(index, t.captureTimes[index]+maxLiveEdgeAge) {
		index = t.findKeyframe(t.captureTimes[index] + time.Millisecond)
	}
	return index
}

// getNoResumeExemption returns the frames that a fault of a no_resume viewer's relay at faultAt excuses, if they are in gap.
func (t *timeline) getNoResumeExemption(faultAt time.Duration, record *ViewerRecord, gap missedFrames) span {
	gapStart, gapEnd := gap.getArrivalTimes()
	var connectedAt time.Duration
	for _, connection := range record.Connections {
		if connection.At <= gapEnd {
			connectedAt = connection.At
		}
	}
	if gapEnd < faultAt.Truncate(time.Millisecond) || faultAt < connectedAt && connectedAt < gapStart && t.beginsAtLiveEdge(gap) {
		return span{}
	}
	recoveredAt := max(connectedAt, gapStart)
	if connectedAt < faultAt.Truncate(time.Millisecond) { // the viewer has stayed on the failed relay
		recoveredAt = gapEnd
	}
	return span{t.countBefore(faultAt - exemptionLead), min(t.countBefore(faultAt+noResumeRecovery), t.findKeyframe(recoveredAt+keyframeMargin))}
}

// beginsAtLiveEdge reports whether the frame before gap arrived within maxLiveEdgeAge of its capture.
func (t *timeline) beginsAtLiveEdge(gap missedFrames) bool {
	arrivedAt, _ := gap.getArrivalTimes()
	count := t.countThrough(gap.After)
	return count > 0 && arrivedAt-t.captureTimes[count-1] <= maxLiveEdgeAge
}
