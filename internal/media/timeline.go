package media

import "time"

const (
	defaultFrameRate = 30
	// maxFrameGapSeconds is the longest that one picture is shown. A longer step is a discontinuity.
	maxFrameGapSeconds = 60
	// maxFrameIntervalSeconds keeps a pause from being taken for the frame rate.
	maxFrameIntervalSeconds = 0.1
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
	switch {
	case wasMapped && !t.isRepeat && step <= maxStep:
		if !wasRepeat {
			t.interval = min(step, maxFrameIntervalSeconds)
		}
		return t.advance(step)
	case t.isRepeat && !wasRepeat && step > -t.interval:
		return t.advance(t.interval / 2) // fits before the next frame, so later frames keep their times
	}
	timestamp := t.advance(t.interval)
	t.offset = t.seconds - inputSeconds
	return timestamp
}

// advance returns the timestamp of a frame that is displayed stepSeconds after the previous one.
// A hidden frame has a step of 0.
func (t *timeline) advance(stepSeconds float64) time.Duration {
	if t.isStarted {
		t.seconds += stepSeconds
		t.latest = max(t.latest+time.Microsecond, time.Duration(t.seconds*float64(time.Second)).Round(time.Microsecond))
	}
	t.isStarted = true
	return t.latest
}
