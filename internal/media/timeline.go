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
	// A step below maxTickSeconds is a repeat that a muxer has made increase.
	maxTickSeconds = 0.0005
	// minFrameStepSeconds is just below the interval of the highest frame rate in whole milliseconds.
	minFrameStepSeconds = 0.0039
	// maxBurstErrorSeconds is how much longer than its gap a burst may be.
	maxBurstErrorSeconds = 0.25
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

	// A run is the frames from one input step of at least minFrameStepSeconds until the next.
	runLength int
	// stepBeforeRun is that step, and runStart the output for the run's first frame, in seconds.
	stepBeforeRun, runStart float64
	highestInput            float64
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
	inputStep := inputSeconds - t.highestInput
	t.isRepeat = wasMapped && (step < time.Microsecond.Seconds() || inputStep < maxTickSeconds)
	endsRun := inputStep >= minFrameStepSeconds
	// A burst has a gap of its own length before or after it. Without one, the input's clock had stopped.
	hadStopped := endsRun && t.isRepeat && t.seconds-t.runStart > max(t.stepBeforeRun, inputStep)+maxBurstErrorSeconds
	if !wasMapped || step > maxStep || inputStep <= -t.interval || hadStopped {
		timestamp := t.advance(t.interval)
		t.offset, t.highestInput, t.isDiscontinuous = t.seconds-inputSeconds, inputSeconds, wasMapped
		t.startRun(0)
		return timestamp
	}
	t.highestInput = max(t.highestInput, inputSeconds)
	if endsRun {
		t.addRunToMean(inputStep)
		defer t.startRun(inputStep)
	}
	t.runLength++
	// Repeats leave offset alone and take less time than their share, so later frames keep their times.
	switch meanInterval := cmp.Or(t.meanInterval, t.interval); {
	case !t.isRepeat:
		if !wasRepeat {
			t.interval = min(step, maxFrameIntervalSeconds)
		}
		return t.advance(step)
	case !wasRepeat:
		return t.advance(t.interval / 2)
	case inputStep >= maxTickSeconds: // the input advances, but is still behind the earlier repeats
		return t.advance(meanInterval / 2)
	default:
		return t.advance(meanInterval)
	}
}

func (t *timeline) startRun(stepSeconds float64) {
	t.runLength, t.stepBeforeRun, t.runStart = 1, stepSeconds, t.seconds
}

// addRunToMean divides the step that ends a run, or the gap before a burst, among its frames.
func (t *timeline) addRunToMean(stepSeconds float64) {
	if t.runLength > 1 {
		stepSeconds = max(stepSeconds, t.stepBeforeRun)
	}
	interval := min(stepSeconds/float64(t.runLength), maxFrameIntervalSeconds)
	t.sampleCount = min(t.sampleCount, meanFrameCount) + t.runLength
	t.meanInterval += (interval - t.meanInterval) * float64(t.runLength) / float64(t.sampleCount)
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
