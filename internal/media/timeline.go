package media

import (
	"cmp"
	"time"
)

const (
	defaultFrameRate = 30
	// maxFrameGapSeconds is the longest that one picture is shown. A longer step is a discontinuity.
	maxFrameGapSeconds = 60
	// maxFrameIntervalSeconds keeps a pause from being taken for the frame rate.
	maxFrameIntervalSeconds = 0.1
	// meanFrameCount is the number of recent frames that determine the mean interval.
	meanFrameCount = 60
)

// timeline maps a container's timestamps, which may repeat, wrap or restart, to
// timestamps that start at 0 and strictly increase.
type timeline struct {
	isStarted bool
	isMapped  bool // offset and timeBase are those of an input timestamp
	timeBase  int
	offset    float64 // output minus input, in seconds
	seconds   float64 // the output for the latest displayed frame
	interval  float64 // the expected step, in seconds
	isRepeat  bool    // the latest input did not advance
	latest    time.Duration
	// isDiscontinuous is true if the latest frame has changed offset.
	isDiscontinuous bool

	// highestInput is the timestamp that repeatCount later inputs have not exceeded.
	highestInput float64
	repeatCount  int
	// meanInterval is the input's progress per frame over sampleCount frames, in seconds.
	meanInterval float64
	sampleCount  int
}

// mapTimestamp keeps each plausible step of the input, and replaces any other with the expected one.
// Some muxers mark every segment as a new timeBase, so a step of one frame is plausible there too.
func (t *timeline) mapTimestamp(inputSeconds float64, timeBase int) time.Duration {
	wasMapped, maxStep := t.isMapped, float64(maxFrameGapSeconds)
	if timeBase != t.timeBase {
		maxStep = maxFrameIntervalSeconds
	}
	t.isMapped, t.timeBase = true, timeBase
	step, wasRepeat := inputSeconds+t.offset-t.seconds, t.isRepeat
	t.isRepeat = wasMapped && step < time.Microsecond.Seconds()
	inputStep := inputSeconds - t.highestInput
	if !wasMapped || step > maxStep || inputStep <= -t.interval {
		timestamp := t.advance(t.interval)
		t.offset, t.highestInput, t.repeatCount, t.isDiscontinuous = t.seconds-inputSeconds, inputSeconds, 0, wasMapped
		return timestamp
	}
	t.observeInputStep(inputStep)
	// Repeats leave offset alone and take less time than their share, so later frames keep their times.
	switch meanInterval := cmp.Or(t.meanInterval, t.interval); {
	case !t.isRepeat:
		if !wasRepeat {
			t.interval = min(step, maxFrameIntervalSeconds)
		}
		return t.advance(step)
	case !wasRepeat:
		return t.advance(t.interval / 2)
	case t.repeatCount == 0: // the input advances, but is still behind the earlier repeats
		return t.advance(meanInterval / 2)
	default:
		return t.advance(meanInterval)
	}
}

// observeInputStep divides an advance of the input among the frames that had the previous timestamp.
func (t *timeline) observeInputStep(stepSeconds float64) {
	if t.repeatCount++; stepSeconds < time.Microsecond.Seconds() {
		return
	}
	interval := min(stepSeconds/float64(t.repeatCount), maxFrameIntervalSeconds)
	t.sampleCount = min(t.sampleCount, meanFrameCount) + t.repeatCount
	t.meanInterval += (interval - t.meanInterval) * float64(t.repeatCount) / float64(t.sampleCount)
	t.highestInput, t.repeatCount = t.highestInput+stepSeconds, 0
}

// advance returns the timestamp of a frame that is displayed stepSeconds after the previous one.
// A hidden frame has a step of 0.
func (t *timeline) advance(stepSeconds float64) time.Duration {
	if t.isStarted {
		t.seconds += stepSeconds
		t.latest = max(t.latest+time.Microsecond, time.Duration(t.seconds*float64(time.Second)).Round(time.Microsecond))
	}
	t.isStarted, t.isDiscontinuous = true, false
	return t.latest
}
