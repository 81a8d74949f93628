package fanout

import (
	"math"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// journal/saturated-relays.md has the measurements behind these values.
const (
	// A viewer is prompt once it has got every frame for promptPeriod, with an excess
	// delay below maxExcessDelay. Weak links rarely qualify.
	maxExcessDelay = 150 * time.Millisecond
	promptPeriod   = 2 * time.Second
	// The node is saturated if, within saturationWindowLength checks, saturatedShare of
	// its prompt viewers and at least minDelayedCount were delayed.
	saturationWindowLength = 4
	saturatedShare         = 0.3
	minDelayedCount        = 12
	// limitRatio is the estimated limit as a share of the least rate during a saturation.
	// An audience that leaves for another reason lowers that rate to nothing, so it counts
	// as at least minRateRatio of the rate before.
	limitRatio   = 0.9
	minRateRatio = 0.25
	// limitDoublingTime lets the estimate recover, because the cause may have been temporary.
	limitDoublingTime = time.Minute
)

// saturationEstimator learns the rate that the node's network or host sustains, from
// many fast viewers being delayed at once. Viewers behind one slow link, or false
// acknowledgements, look the same. So the estimate only steers viewers that have a
// choice, and nobody is refused for it.
type saturationEstimator struct {
	// delayedCount counts the viewers that stopped being prompt since the last update.
	promptCount, delayedCount atomic.Int64
	isSaturated               atomic.Bool
	// byteRateLimit holds a float64, which is 0 before the first saturation.
	byteRateLimit atomic.Uint64

	// The caller of update owns the remaining fields.
	window      [saturationWindowLength]struct{ delayedCount, byteRate int64 }
	minByteRate float64
}

// update takes the rate in bytes per second that the sessions need. It reports
// whether a saturation has just begun.
func (e *saturationEstimator) update(elapsed time.Duration, byteRate int64) (began bool) {
	copy(e.window[1:], e.window[:])
	e.window[0].delayedCount, e.window[0].byteRate = e.delayedCount.Swap(0), byteRate
	var delayedCount, peakRate int64
	for _, entry := range e.window {
		delayedCount, peakRate = delayedCount+entry.delayedCount, max(peakRate, entry.byteRate)
	}
	isSaturated := delayedCount >= minDelayedCount && float64(delayedCount) >= saturatedShare*float64(delayedCount+e.promptCount.Load())
	if began = !e.isSaturated.Swap(isSaturated) && isSaturated; began {
		e.minByteRate = minRateRatio * float64(peakRate)
	}
	limit := math.Float64frombits(e.byteRateLimit.Load()) * math.Exp2(elapsed.Seconds()/limitDoublingTime.Seconds())
	if estimate := limitRatio * max(float64(byteRate), e.minByteRate); isSaturated && (limit == 0 || estimate < limit) {
		limit = estimate
	}
	e.byteRateLimit.Store(math.Float64bits(limit))
	return began
}

// getUtilization returns byteRate as a share of the estimated limit, at most 1.
func (e *saturationEstimator) getUtilization(byteRate int64) float64 {
	if limit := math.Float64frombits(e.byteRateLimit.Load()); limit > 0 {
		return min(float64(byteRate)/limit, 1)
	}
	return 0
}

// delaySample is one viewer's part in the estimate. Its session owns it.
type delaySample struct {
	isPrompt  bool
	delayedAt time.Duration
}

// addSample takes whether the viewer now gets every frame without excess delay.
func (e *saturationEstimator) addSample(now time.Duration, sample *delaySample, keepsUp bool) {
	if !keepsUp {
		sample.delayedAt = now
		e.removeSample(sample, true)
	} else if !sample.isPrompt && now-sample.delayedAt >= promptPeriod {
		sample.isPrompt = true
		e.promptCount.Add(1)
	}
}

func (e *saturationEstimator) removeSample(sample *delaySample, isDelayed bool) {
	if !sample.isPrompt {
		return
	}
	sample.isPrompt = false
	e.promptCount.Add(-1)
	if isDelayed {
		e.delayedCount.Add(1)
	}
}

func (s *session) sampleDelay(now time.Duration) {
	s.engine.admission.saturation.addSample(now, &s.delay, s.class == classLive && s.subscriber.GetExcessDelay(now) < maxExcessDelay)
}

// removeDelaySample counts a viewer that leaves with any excess delay, because
// viewers move to another relay before most of them reach maxExcessDelay.
func (s *session) removeDelaySample() {
	isDelayed := s.delay.isPrompt && s.sentState == protocol.StateHealthy && !s.sentEnd && s.subscriber.GetExcessDelay(clock.Now()) > 0
	s.engine.admission.saturation.removeSample(&s.delay, isDelayed)
}

func (e *Engine) checkSaturation() {
	if byteRate := e.admission.reservedRate.Load(); e.admission.saturation.update(calibrationInterval, byteRate) {
		e.counters.saturations.Add(1)
		e.logger.Warn("many fast viewers are delayed at once; this node's network or host may be saturated", "demand_mbps", byteRate/bytesPerMegabit)
	}
}
