// Package timeline maps a container's timestamps, which may repeat, wrap, restart or jump, to
// a timeline that strictly increases. All times are in seconds.
//
// There is one rule. A step of the input is kept if it agrees with a reference clock, and is otherwise
// replaced by that clock's step, which changes the offset of all later timestamps. The reference is the
// arrival time of a live input, and otherwise the median frame interval of the neighboring frames.
// Audio takes the offset of the video, and a step that the audio confirms is always kept.
// journal/decisions/timeline-rule.md has the measurements.
package timeline

import (
	"cmp"

	"tuvalo.example/spectator/protocol"
)

const (
	// neighborCount is the number of groups on each side of a step that determine the reference.
	neighborCount = 10
	// tolerance is how far a step may differ from the reference in addition to a factor of 2.
	tolerance = 0.25
	// DefaultMaxPause is the longest step that is kept, unless audio continues during it.
	DefaultMaxPause = 60
	// A step between -maxBackwardJitter and maxTick is a repeat, which a muxer may have made increase. Until
	// there has been a longer one, maxInitialTick applies, so that an excessive frame rate stays recognizable.
	maxBackwardJitter, maxTick, maxInitialTick = 0.1, 0.0025, 0.0005
	// After maxWait of real time, a frame needs only minNeighborCount later groups, and a repeat none.
	maxWait, minNeighborCount = 1, 3

	defaultInterval, minInterval = 1.0 / 30, 1.0 / protocol.MaxFrameRate
)

// Input is what a container says about the time of one frame.
type Input struct {
	// Seconds is the presentation time, if HasTimestamp is true.
	Seconds      float64
	HasTimestamp bool
	// TimeBase increases at a discontinuity, across which the step of Seconds has no meaning.
	TimeBase int
	// MaxPause, unless it is 0, is the longest step that the container's format allows.
	MaxPause float64
}

// Output is the time of one frame on the timeline.
type Output struct {
	Seconds float64
	// IsDiscontinuous is true if the step to this frame was replaced, which changes the offset.
	IsDiscontinuous bool
	// ReplacedStep is the input's step in that case, unless the container has declared the discontinuity.
	ReplacedStep, ReplacementStep float64
	// IsRepeat is true if the frame has the timestamp of the previous one.
	IsRepeat bool
}

// Timeline maps the frames of one input. The zero value is ready to use.
type Timeline struct {
	pending []pendingFrame
	// groups has up to neighborCount groups before groups[current], which has the latest mapped frame.
	groups  []group
	current int
	// hasRegularStep is true once a step has exceeded maxTick.
	hasRegularStep bool
	arrival        float64 // of the latest frame

	isStarted, hasOffset bool
	// seconds is the latest output, and offset is the output minus the input.
	seconds, offset float64
	// minLatency is the lowest latency of any group.
	minLatency float64

	audio audioTrack
}

type pendingFrame struct {
	Input
	arrival, nominalStep float64
	// audioEnd is the end of the audio when the frame was added.
	audioEnd float64
	isRepeat bool
}

// group is a frame with a new timestamp, and the following frames that repeat it or have none.
type group struct {
	Input
	highest, arrival float64
	// mappedCount is the part of frameCount that MapVideo has returned.
	frameCount, mappedCount int
	hasRepeats              bool
	// step leads to the next group, if isClosed.
	step                    float64
	isClosed, isBaseChanged bool
	// output is that of the first frame, once it is mapped.
	output float64
	// audioLead is how far the audio had then advanced beyond output.
	audioLead float64
	// verdict holds for all frames of the group. It is zero until the step is compared with its neighbors.
	verdict verdict
}

// verdict has the reference's frame interval, and whether a step agrees with it.
type verdict struct {
	interval float64
	isKept   bool
}

func (g *group) getLatency() float64 { return g.arrival - g.output }

// AddVideo appends a frame in presentation order. arrival is the time for which the reader has waited for the
// input so far. A frame without a timestamp follows the previous one after nominalStep, which may be 0.
func (t *Timeline) AddVideo(input Input, arrival, nominalStep float64) {
	frame := pendingFrame{Input: input, arrival: arrival, nominalStep: nominalStep, audioEnd: t.audio.end}
	if len(t.groups) > 0 {
		last := &t.groups[len(t.groups)-1]
		step := input.Seconds - last.highest
		isTick := step < maxInitialTick || t.hasRegularStep && step < maxTick
		frame.isRepeat = input.HasTimestamp && input.TimeBase == last.TimeBase && isTick && step > -maxBackwardJitter
		switch {
		case frame.isRepeat:
			last.frameCount, last.hasRepeats, last.highest = last.frameCount+1, true, max(last.highest, input.Seconds)
		case input.HasTimestamp:
			last.step, last.isClosed, last.isBaseChanged = input.Seconds-last.Seconds, true, input.TimeBase != last.TimeBase
			last.verdict = verdict{}
			t.hasRegularStep = t.hasRegularStep || step >= maxTick
		case nominalStep > 0:
			last.frameCount++
		}
	}
	if input.HasTimestamp && !frame.isRepeat {
		t.groups = append(t.groups, group{Input: input, highest: input.Seconds, arrival: arrival, frameCount: 1})
	}
	t.pending, t.arrival = append(t.pending, frame), arrival
}

// MapVideo returns the time of the oldest frame that it has not returned yet. isReady is false if there is none,
// or if the frame's step is irregular and needs later frames. With isForced it does without them.
func (t *Timeline) MapVideo(isForced bool) (output Output, isReady bool) {
	if len(t.pending) == 0 {
		return Output{}, false
	}
	frame := &t.pending[0]
	switch {
	case !t.isStarted:
		t.minLatency = frame.arrival
	case !frame.HasTimestamp || !t.hasOffset:
		output.Seconds = t.seconds + frame.nominalStep
	default:
		if output, isReady = t.mapTimestamp(frame, isForced); !isReady {
			return Output{}, false
		}
	}
	if frame.HasTimestamp && !frame.isRepeat {
		t.enterGroup(output.Seconds)
	}
	if t.hasOffset && (frame.HasTimestamp || frame.nominalStep > 0) {
		t.groups[t.current].mappedCount++
	}
	t.pending, t.isStarted, t.seconds = t.pending[1:], true, output.Seconds
	return output, true
}

// PredictVideo returns the time that a later frame gets if all steps until then are kept. isRegular
// is false if the frame is not within maxLead after the latest one.
func (t *Timeline) PredictVideo(input Input, maxLead float64) (seconds float64, isRegular bool) {
	seconds = input.Seconds + t.offset
	return seconds, input.HasTimestamp && t.hasOffset &&
		input.TimeBase == t.groups[t.current].TimeBase && seconds > t.seconds+maxTick && seconds <= t.seconds+maxLead
}

// HasPendingVideo reports whether MapVideo has yet to return a frame, whose step may change the offset.
func (t *Timeline) HasPendingVideo() bool { return len(t.pending) > 0 }

func (t *Timeline) enterGroup(output float64) {
	switch {
	case !t.hasOffset:
		t.offset, t.hasOffset = output-t.groups[0].Seconds, true
	case t.current < neighborCount:
		t.current++
	default:
		t.groups = t.groups[1:]
	}
	t.groups[t.current].output = output
	if t.audio.isStarted {
		t.groups[t.current].audioLead = t.audio.end - output
	}
	t.minLatency = min(t.minLatency, t.groups[t.current].getLatency())
}

func (t *Timeline) mapTimestamp(frame *pendingFrame, isForced bool) (output Output, isReady bool) {
	current := &t.groups[t.current]
	// replacement is the frame's time by the reference clock, and isKept false if its timestamp disagrees.
	replacement, isKept := 0.0, true
	if !t.isRegular(frame) {
		if clock, isLive := t.findLiveClock(frame); isLive {
			if !isForced && len(t.pending) == 1 && t.isEarlyPause(frame, clock) {
				return Output{}, false
			}
			replacement, isKept = t.compareWithClock(frame, clock)
		} else if isForced || t.hasLookahead(frame) {
			replacement, isKept = t.compareWithNeighbors(frame)
		} else {
			return Output{}, false
		}
	}
	candidate := frame.Seconds + t.offset
	switch {
	case frame.isRepeat: // it leaves the offset unchanged, so that the pause after a burst makes up for it
		return Output{Seconds: max(replacement, t.seconds+minInterval), IsRepeat: true}, true
	case isKept && candidate > t.seconds:
		return Output{Seconds: candidate}, true
	case isKept:
		return Output{Seconds: t.seconds + minInterval}, true
	}
	t.offset = replacement - frame.Seconds
	output = Output{Seconds: max(replacement, t.seconds+minInterval), IsDiscontinuous: true}
	if !current.isBaseChanged {
		output.ReplacedStep, output.ReplacementStep = current.step, output.Seconds-current.output
	}
	return output, true
}

// isRegular reports whether the step to frame needs no comparison with a reference.
func (t *Timeline) isRegular(frame *pendingFrame) bool {
	current := &t.groups[t.current]
	if !current.isPlausible() {
		return t.isPauseWithAudio(frame)
	}
	return !current.hasRepeats && current.step <= tolerance
}

// isPlausible reports whether the step is one that a correct clock can make.
func (g *group) isPlausible() bool {
	return g.isClosed && !g.isBaseChanged && g.step > 0 && g.step <= cmp.Or(g.MaxPause, DefaultMaxPause)
}

// isLong reports whether the step exceeds what its frames need at interval.
func (g *group) isLong(interval float64) bool {
	return g.step > 2*float64(g.frameCount)*interval+tolerance
}

// isContinued reports whether the current step is as long as a frame. Some muxers declare a
// discontinuity at each segment, although their timestamps continue.
func (t *Timeline) isContinued(interval float64) bool {
	current := &t.groups[t.current]
	return current.isBaseChanged && current.step > 0 &&
		current.step <= float64(current.frameCount)*max(maxBackwardJitter, 1.5*interval)
}
