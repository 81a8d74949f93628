package media

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	defaultFrameRate = 30
	// maxFrameGapSeconds is the longest that one picture is shown. A longer step is a discontinuity.
	maxFrameGapSeconds = 60
	// maxFrameIntervalSeconds keeps a pause from being taken for the frame rate. An input that has no faster
	// frames may have an interval of up to maxSlowIntervalSeconds.
	maxFrameIntervalSeconds, maxSlowIntervalSeconds = 0.1, 1
	// The shortest interval grows by intervalGrowth per frame, so a still picture counts as the frame rate only after minutes.
	intervalGrowth = 1.01
	// A shorter step is a repeat that a muxer has made increase. Until a longer one has
	// been seen, the limit is maxInitialTickSeconds, so that an excessive frame rate is refused.
	maxTickSeconds, maxInitialTickSeconds = 0.0025, 0.0005
	// maxCatchUpSeconds is how far repeats may lead the input without a preceding pause, and still be repaid by regular frames.
	maxCatchUpSeconds = 0.25
	// After steadyFrameCount regular steps, no gap is expected that would repay the repeats.
	steadyFrameCount = 10
	// catchUpRatio shortens the bursts of an input that is still behind after a gap.
	catchUpRatio = 0.75
	// Progress per frame above stallRatio times its mean over meanFrameCount frames is a stall.
	stallRatio, meanFrameCount = 1.5, 300
	// recentStepCount is the number of long steps that determine the rate of frames whose clock has stopped.
	recentStepCount = 20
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
	// isLive is true once slow frames have arrived as slowly as their timestamps say.
	isLive bool
	// arrivalOffset is the real time minus the output at the latest regular step.
	arrivalOffset float64
	// isDiscontinuous is true if the latest frame has changed offset.
	isDiscontinuous bool

	highestInput float64
	// followedStep is the longest recent step of the input that the output has followed. It decays as the input advances.
	followedStep float64
	// regularCount is the number of consecutive steps that were no repeats.
	regularCount int
	bursts       burstMeter
	rate         frameRateMeter

	// previousOffset is the offset before the latest discontinuity. The input may return to it for returnFrameCount more frames.
	previousOffset   float64
	returnFrameCount int
}

// frameRateMeter finds the highest frame rate that the input has sustained. Neither a pause nor a burst changes it.
type frameRateMeter struct {
	samples [5]float64
	// shortestInterval is the least median of samples, or 0 while that is unknown.
	shortestInterval float64
}

func (m *frameRateMeter) addInterval(seconds float64) {
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = min(seconds, maxSlowIntervalSeconds)
	median := m.getMedian()
	m.shortestInterval = min(median, cmp.Or(m.shortestInterval*intervalGrowth, median))
}

func (m *frameRateMeter) getMedian() float64 {
	sorted := m.samples
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// getSlowInterval returns 0 unless the input's interval exceeds maxFrameIntervalSeconds.
func (m *frameRateMeter) getSlowInterval() float64 {
	if m.shortestInterval <= maxFrameIntervalSeconds {
		return 0
	}
	return m.shortestInterval
}

// burstMeter measures the input's progress per frame from one long step to the next, which
// makes it independent of how a burst is split. Without bursts, every step is long.
type burstMeter struct {
	longStep, maxStep, progress float64
	// previousFrameCount is the frameCount at the latest long step.
	frameCount, previousFrameCount int
	// period is the latest long step. steadyCount counts the consecutive bursts whose rate was within a factor of 2 of the recent one.
	period      float64
	steadyCount int
	// mean is the progress per frame of about sampleCount frames, and spacing the step for repeats.
	// All are 0 before the first long step.
	mean, spacing float64
	sampleCount   int
	// recentInterval is the progress per frame at recent long steps, of which one outlier changes little.
	recentInterval float64
}

// getSpacing returns the step for a repeat. More repeats than fit the latest long step, and than it had, are no burst.
func (m *burstMeter) getSpacing() float64 {
	if float64(m.frameCount)*m.recentInterval > m.longStep+maxCatchUpSeconds && m.frameCount > m.previousFrameCount {
		return m.recentInterval
	}
	return m.spacing
}

// measureStop returns for how long the clock of an input with bursts had stopped, if step ends more repeats
// than any frame rate could put into a burst. Otherwise the result is not positive.
func (m *burstMeter) measureStop(step float64, rate *frameRateMeter) (seconds float64) {
	progress, frameCount := m.progress+step, float64(m.frameCount)
	if m.steadyCount < steadyFrameCount || step < max(m.period/2, maxTickSeconds) || frameCount/protocol.MaxFrameRate < progress+m.period {
		return 0
	}
	return frameCount*min(m.recentInterval, rate.getMedian()) - progress
}

func (m *burstMeter) addStep(step float64, isRegular, isBehind bool, rate *frameRateMeter) {
	m.progress, m.maxStep, m.frameCount = m.progress+step, max(m.maxStep, step), m.frameCount+1
	if m.progress > m.longStep { // that step was a stall
		m.longStep = m.maxStep
	}
	if !isRegular || isBehind && step < m.longStep/2 {
		return
	}
	measured := m.progress / float64(m.frameCount)
	rate.addInterval(measured)
	spacing := min(measured, maxFrameIntervalSeconds)
	recentInterval := spacing + (cmp.Or(m.recentInterval, spacing)-spacing)*(1-1.0/recentStepCount)
	if median := rate.getMedian(); median > 0 { // a still picture has ended
		recentInterval = min(recentInterval, stallRatio*median)
	}
	if measured > stallRatio*cmp.Or(m.mean, measured) {
		spacing = 0 // a burst after a stall belongs in the time that has already passed
	} else if isBehind {
		spacing *= catchUpRatio
	}
	steadyCount := 0
	if m.frameCount > 1 && measured < 2*m.recentInterval && m.recentInterval < 2*measured {
		steadyCount = m.steadyCount + 1
	}
	sampleCount := min(m.sampleCount, meanFrameCount) + m.frameCount
	*m = burstMeter{
		longStep: step, spacing: max(spacing, 1.0/protocol.MaxFrameRate), sampleCount: sampleCount, recentInterval: recentInterval,
		mean: m.mean + (measured-m.mean)*float64(m.frameCount)/float64(sampleCount), previousFrameCount: m.frameCount,
		period: step, steadyCount: steadyCount,
	}
}

// mapTimestamp keeps each plausible step of the input, and replaces any other with the expected one.
// Some muxers mark every segment as a new timeBase, so a step of one frame is plausible there too.
// isKnownReturn is spikeFilter.isReturn.
// arrivalSeconds is the real time between the latest frames, which is about 0 in a burst or a file. waitedSeconds is all waiting for the input so far.
func (t *timeline) mapTimestamp(inputSeconds float64, timeBase int, isKnownReturn bool, arrivalSeconds, waitedSeconds float64) time.Duration {
	slowInterval := t.rate.getSlowInterval()
	wasMapped, maxStep := t.isMapped, float64(maxFrameGapSeconds)
	if timeBase != t.timeBase {
		maxStep = max(maxFrameIntervalSeconds, stallRatio*slowInterval)
	}
	t.isMapped, t.timeBase = true, timeBase
	step, wasRepeat := inputSeconds+t.offset-t.seconds, t.isRepeat
	inputStep := inputSeconds - t.highestInput
	isRegular := inputStep >= maxTickSeconds
	isTick := !isRegular && (inputStep < maxInitialTickSeconds || t.bursts.mean > 0)
	t.isRepeat = wasMapped && (step < time.Microsecond.Seconds() || isTick)
	t.returnFrameCount--
	if !wasMapped || step > maxStep || inputStep <= -t.interval || isKnownReturn || t.isReturn(inputSeconds, step) {
		timestamp := t.advance(max(t.interval, slowInterval))
		if wasMapped {
			t.previousOffset, t.returnFrameCount = t.offset, steadyFrameCount
		}
		t.offset, t.highestInput, t.isDiscontinuous = t.seconds-inputSeconds, inputSeconds, wasMapped
		return timestamp
	}
	if stopped := min(t.bursts.measureStop(inputStep, &t.rate), -step); stopped > 0 { // no later burst repays it
		t.offset, step = t.offset+stopped, step+stopped
		t.bursts.progress, t.bursts.frameCount = 0, t.bursts.previousFrameCount-1 // the meter sees one more ordinary burst
	}
	// A slow input may have been a still picture, so only repeats that arrive slowly get its interval.
	minSpacing := min(slowInterval, arrivalSeconds)
	spacing := max(cmp.Or(t.bursts.getSpacing(), t.interval), minSpacing)
	if isRegular {
		t.arrivalOffset = waitedSeconds - t.seconds - max(step, 0)
	}
	if slowInterval > 0 && t.isLive { // its clock would stop in real time, so repeats are a burst unless they have fallen behind that
		minSpacing = max(minSpacing, min(slowInterval, waitedSeconds-t.arrivalOffset-t.seconds-slowInterval))
		spacing = max(minSpacing, 1.0/protocol.MaxFrameRate)
	}
	t.isLive = t.isLive || inputStep > maxFrameIntervalSeconds && arrivalSeconds > inputStep/2
	t.highestInput = max(t.highestInput, inputSeconds)
	t.bursts.addStep(max(inputStep, 0), isRegular, t.isRepeat, &t.rate)
	if t.regularCount++; !isRegular {
		t.regularCount = 0
	}
	// Repeats leave offset alone, so the gap after a burst repays them, and later frames keep their times.
	switch {
	case !t.isRepeat:
		if t.followedStep = max(inputStep, t.followedStep*(1-inputStep/maxCatchUpSeconds)); !wasRepeat {
			t.interval = min(step, maxFrameIntervalSeconds)
		}
		return t.advance(step)
	case !wasRepeat:
		return t.advance(max(t.interval/2, minSpacing))
	case !isRegular:
		return t.advance(spacing)
	case t.regularCount == 1:
		return t.advance(min(inputStep, spacing))
	case -step <= t.followedStep+maxCatchUpSeconds:
		return t.advance(inputStep / 2)
	}
	timestamp := t.advance(inputStep)
	if t.regularCount >= steadyFrameCount { // the input's clock had stopped
		t.offset, t.bursts = t.seconds-inputSeconds, burstMeter{}
	}
	return timestamp
}

// isReturn reports whether step only undoes a recent step back, and so is no pause.
func (t *timeline) isReturn(inputSeconds, step float64) bool {
	previousStep, interval := inputSeconds+t.previousOffset-t.seconds, max(t.interval, t.rate.getSlowInterval())
	return t.returnFrameCount > 0 && step > maxCatchUpSeconds && math.Abs(previousStep) < min(step/2, 2*interval+maxCatchUpSeconds)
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
