package scheduler

import "time"

const (
	// minLongerCount exceeds what a dip followed by a pause produces.
	minLongerCount = 3
	// minRoundTripRise is the least increase that counts as a longer route.
	minRoundTripRise = 20 * time.Millisecond
	// maxLimitError is how far the handshake may understate the round trip without costing a fast viewer frames.
	maxLimitError = 100 * time.Millisecond
	// adequateRateRatio of the stream's rate is about what a fast link appears to
	// have after its route became longer.
	adequateRateRatio = 0.8
	// maxPropagationTime leaves a new keyframe time to be probed, so that a wrong
	// estimate can always be corrected.
	maxPropagationTime = time.Second
)

// roundTripSample is the time from a write to the arrival of its first byteCount bytes.
type roundTripSample struct {
	duration  time.Duration
	byteCount int
}

// roundTripEstimator keeps the least sample, and splits it into propagation and
// transfer. At 64 kbit/s the transfer of one chunk is most of a round trip.
type roundTripEstimator struct {
	least roundTripSample
	// transferTime is the part of least.duration that its bytes took. It only falls
	// for a given sample, because a later dip says nothing about that time.
	transferTime time.Duration
	// confirmTime is when a sample last agreed with least.
	confirmTime time.Duration
	// longer is the least of the last longerCount unqueued samples, which all
	// suggested a longer route.
	longer      roundTripSample
	longerCount int
	// verified is true after a sample of a write that found nothing in flight. The
	// first write does not count: it may queue behind an earlier connection's bytes.
	verified bool
	// limit is the handshake's round trip until the estimate has settled, and then Never.
	// No delay of the first flights can raise the propagation time above it.
	limit time.Duration
	// limitConfirmTime is when the rate last explained the least sample's excess over limit.
	limitConfirmTime time.Duration
}

// getPropagationTime returns the round trip of a message of no size.
func (r *roundTripEstimator) getPropagationTime() time.Duration {
	return min(r.least.duration-r.transferTime, maxPropagationTime)
}

func (r *roundTripEstimator) setLeast(now time.Duration, sample roundTripSample) {
	r.least, r.transferTime, r.confirmTime, r.longerCount = sample, sample.duration, now, 0
}

// limitTransferTime applies the knowledge that the link has reached byteRate.
func (r *roundTripEstimator) limitTransferTime(byteRate float64) {
	r.transferTime = max(min(r.transferTime, divideByRate(r.least.byteCount, clampRate(byteRate))), r.getCertainTransferTime())
}

// getCertainTransferTime returns the part of transferTime that cannot be propagation at any rate.
func (r *roundTripEstimator) getCertainTransferTime() time.Duration {
	return max(r.least.duration-r.limit, 0)
}

// checkLimit removes the limit once the estimate has settled, because the route may change.
// It does so earlier if the samples contradict it for longer than one burst could: a
// gateway may have completed the viewer's handshake before its own.
func (r *roundTripEstimator) checkLimit(now time.Duration, rate *rateEstimator) {
	switch {
	case r.limit == Never:
	case r.verified && rate.sampledTime >= settlingTime:
		r.limit = Never
	case r.getCertainTransferTime() < rate.getTransferTime(r.least.byteCount)+maxLimitError:
		r.limitConfirmTime = now
	case now-r.limitConfirmTime > r.least.duration:
		r.limit = Never
	}
}

func (r *roundTripEstimator) adjustLeast(delta time.Duration) {
	r.least.duration = max(r.least.duration+delta, 0)
	r.transferTime = min(r.transferTime, r.least.duration)
}

// addSample raises the estimate only on several long samples in a row of writes that
// were predicted to be unqueued. Otherwise a standing queue would count as
// distance, and the link would look faster than it is.
func (r *roundTripEstimator) addSample(now time.Duration, sample roundTripSample, unqueued bool, rate *rateEstimator) {
	if extraBytes := sample.byteCount - r.least.byteCount; r.verified && extraBytes > r.least.byteCount/2 {
		// A larger write that took hardly longer shows that the transfer was short. This
		// does not use the rate estimate, so it corrects one that is too low.
		r.limitTransferTime(float64(extraBytes) / (max(sample.duration-r.least.duration, 0) + minRoundTripRise).Seconds())
	}
	// A longer route depresses the current rate, which would then explain the delay.
	byteRate := rate.current
	if rate.mean > adequateRateRatio*rate.streamRate {
		byteRate = max(byteRate, rate.mean)
	}
	switch {
	case rate.isMeasured() && (unqueued || !r.verified && sample.duration < r.least.duration) &&
		sample.duration-rate.getTransferTime(sample.byteCount) < r.getPropagationTime()-timingNoise:
		// A shorter route and a faster link both explain this; the first is safer.
	case sample.duration < r.least.duration:
		if rate.isMeasured() {
			// A small write that was queued must not raise the propagation time.
			sample.byteCount = max(sample.byteCount, r.least.byteCount-rate.countBytes(r.least.duration-sample.duration))
		}
	case sample.duration-divideByRate(sample.byteCount, byteRate) < r.getPropagationTime()+minRoundTripRise:
		if unqueued || sample.duration < r.getPropagationTime()+minRoundTripRise {
			r.longerCount, r.confirmTime = 0, now
		}
		return
	case !unqueued:
		return
	default:
		if r.longerCount++; r.longerCount == 1 || sample.duration < r.longer.duration {
			r.longer = sample
		}
		if r.longerCount < minLongerCount {
			return
		}
		sample = r.longer
	}
	r.setLeast(now, sample)
	if byteRate = rate.current; rate.isSlowOnAverage() && byteRate > outlierRatio*rate.sustained {
		// The burst after a pause must not turn transfer time into distance.
		byteRate = rate.sustained
	}
	r.limitTransferTime(byteRate)
}
