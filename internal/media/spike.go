package media

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/container"
)

// maxLookahead is the number of packets for which a suspect can be delayed.
const maxLookahead = 2

// spikeFilter corrects one or two timestamps that are far from those around them. Only later packets
// tell them from a pause, so the filter delays a suspect: a packet after a long step, unless the input has really been silent.
type spikeFilter struct {
	handlePacket func(container.Packet) error

	// previous is the latest packet with a timestamp that was passed on, and previousStep its step in seconds.
	previous     container.Packet
	previousStep float64
	rate         steadyRate
	// pending is empty between calls, or starts with a suspect.
	pending []pendingPacket
	// anchors are the packets before the discontinuities among the latest maxLookahead steps.
	anchors []anchor
	// isReturn is true during handlePacket if the packet continues an anchor, so that its step is no pause.
	isReturn bool

	// readStart is when the wait for the next packet began. previousWait is the wait before it, which
	// counts too, because some containers complete a frame only at the start of the next.
	readStart    time.Time
	previousWait time.Duration
	// arrivalInterval is the shorter of the two.
	arrivalInterval time.Duration
	// totalWait is the sum of all waits after the first packet.
	totalWait time.Duration
	// longestWait bounds the real pauses of a live input, however long its encoder or muxer buffers frames.
	longestWait time.Duration
}

type pendingPacket struct {
	container.Packet
	// silence is the sum of the two waits before the packet.
	silence time.Duration
}

// variableInterval is the interval of an input whose latest steps differ. It predicts nothing.
const variableInterval = -1

// steadyRate compares the latest two steps that were no discontinuities.
type steadyRate struct {
	// interval is latestStep, variableInterval, or 0 before the first step.
	interval, latestStep float64
}

func (r *steadyRate) addStep(step float64) {
	isSteady := step >= maxTickSeconds && (r.interval == 0 || math.Abs(step-r.latestStep) < step/4)
	if r.interval, r.latestStep = step, step; !isSteady {
		r.interval = variableInterval
	}
}

// anchor predicts later timestamps from one that the input had reached at a constant rate.
type anchor struct {
	seconds, interval float64 // interval is that of steadyRate
	// distance is the number of frames from the anchor to the next that is passed on.
	distance int
}

// predictsTimestamp reports whether seconds fits the frame that is index frames after the next.
func (a anchor) predictsTimestamp(seconds float64, index int) bool {
	distance := a.distance + index
	return maxTickSeconds <= a.interval && a.interval <= stallRatio*maxSlowIntervalSeconds &&
		math.Abs(seconds-a.seconds-float64(distance)*a.interval) < a.interval/2
}

func (f *spikeFilter) addPacket(packet container.Packet) error {
	wait := time.Since(f.readStart)
	if !f.readStart.IsZero() {
		f.totalWait += wait
	}
	f.longestWait = max(f.longestWait, wait)
	f.pending = append(f.pending, pendingPacket{packet, wait + f.previousWait})
	f.previousWait, f.arrivalInterval = wait, min(wait, f.previousWait)
	defer func() { f.readStart = time.Now() }()
	return f.forwardPending(false)
}

// forwardPending passes on packets until one needs more lookahead, or all of them if isEnd is true.
func (f *spikeFilter) forwardPending(isEnd bool) error {
	for len(f.pending) > 0 {
		f.isReturn = false
		step, isComparable := f.getStep(&f.pending[0].Packet)
		isSuspect := isComparable && step <= maxFrameGapSeconds && isLongStep(step, max(f.previousStep, f.pending[0].silence.Seconds()))
		if isSuspect && !f.correctSuspect() && !isEnd && f.needsLookahead(step) {
			return nil
		}
		packet := f.pending[0].Packet
		f.pending = slices.Delete(f.pending, 0, 1)
		if err := f.forwardPacket(packet); err != nil {
			f.pending = nil
			return err
		}
	}
	return nil
}

func isLongStep(step, expectedStep float64) bool { return step > 2*expectedStep+maxCatchUpSeconds }

// needsLookahead lets a suspect wait for a second packet only if the real time cannot explain its step.
func (f *spikeFilter) needsLookahead(step float64) bool {
	return len(f.pending) == 1 || len(f.pending) <= maxLookahead && isLongStep(step, f.longestWait.Seconds())
}

// correctSuspect reports whether the pending packets show that the step of the first is no pause, and corrects them if so.
func (f *spikeFilter) correctSuspect() bool {
	var timestamps []float64
	for index := range f.pending {
		if _, isComparable := f.getStep(&f.pending[index].Packet); !isComparable {
			break
		}
		timestamps = append(timestamps, f.pending[index].Seconds)
	}
	for _, a := range f.anchors {
		if len(timestamps) > 1 {
			a.interval = cmp.Or(a.interval, timestamps[1]-timestamps[0])
		}
		// After a short clip, a restart and a pause fit the prediction by chance.
		isDistant := a.seconds-f.previous.Seconds > steadyFrameCount*a.interval
		if seconds, isFound := a.findReturn(timestamps); isFound && isDistant {
			f.pending[0].Seconds, f.previousStep, f.isReturn = seconds, a.interval, true
			return true
		}
	}
	start := f.previous.Seconds
	isSingle := len(timestamps) > 1 && start <= timestamps[1] && timestamps[1]-start < (timestamps[0]-start)/2
	isDouble := len(timestamps) > 2 && anchor{start, f.rate.interval, 1}.predictsTimestamp(timestamps[2], 2) &&
		isLongStep(timestamps[0]-timestamps[2], 0)
	switch {
	case isSingle:
		f.pending[0].Seconds = start + (timestamps[1]-start)/2
	case isDouble:
		step := (timestamps[2] - start) / 3
		f.pending[0].Seconds, f.pending[1].Seconds = start+step, start+2*step
	}
	return isSingle || isDouble
}

// findReturn returns the correct value of the first of timestamps, if it or the second continues a.
func (a anchor) findReturn(timestamps []float64) (seconds float64, isFound bool) {
	if isFound = a.predictsTimestamp(timestamps[0], 0); isFound || len(timestamps) == 1 {
		return timestamps[0], isFound
	}
	// The pauses of a still picture after a restart may pass the prediction too, but the next one leaves it again.
	step := timestamps[1] - timestamps[0]
	isConfirmed := step < 0 || isLongStep(step, a.interval) && len(timestamps) > 2 && a.predictsTimestamp(timestamps[2], 2)
	return timestamps[1] - a.interval, isConfirmed && a.predictsTimestamp(timestamps[1], 1)
}

func (f *spikeFilter) getStep(packet *container.Packet) (seconds float64, isComparable bool) {
	return packet.Seconds - f.previous.Seconds,
		packet.HasTimestamp && f.previous.HasTimestamp && packet.TimeBase == f.previous.TimeBase
}

func (f *spikeFilter) forwardPacket(packet container.Packet) error {
	if !packet.HasTimestamp {
		return f.handlePacket(packet)
	}
	step, isComparable := f.getStep(&packet)
	f.anchors = slices.DeleteFunc(f.anchors, func(a anchor) bool {
		return !isComparable || f.isReturn || a.distance > maxLookahead || a.predictsTimestamp(packet.Seconds, 0)
	})
	if isComparable && (step < -maxCatchUpSeconds || step > maxFrameGapSeconds) {
		f.anchors = append(f.anchors, anchor{f.previous.Seconds, f.rate.interval, 1})
	} else if isComparable && !f.isReturn {
		f.rate.addStep(step)
	}
	for index := range f.anchors {
		f.anchors[index].distance++
	}
	if isComparable && !f.isReturn && step <= maxFrameGapSeconds {
		f.previousStep = max(step, 0)
	}
	f.previous = packet
	return f.handlePacket(packet)
}
