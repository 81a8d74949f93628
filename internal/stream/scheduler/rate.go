package scheduler

import "time"

const (
	// The bounds keep transfer times finite whatever a subscriber reports.
	minByteRate = 1e3
	maxByteRate = 1e10
	// timingNoise is the least interval that two clock readings can resolve.
	timingNoise = 2 * time.Millisecond

	// fastRateRatio is the least ratio of link rate to stream rate at which a
	// viewer is promised every frame. An unmeasured link is assumed to have it.
	fastRateRatio = 1.5
	// slowRateRatio is the ratio below which a sample is evidence of a slow link.
	slowRateRatio = 1.1
	// minSlowTime is the least such evidence that counts.
	minSlowTime = 100 * time.Millisecond
	// minBusyTime separates a queue from jitter: a shorter one cannot lower the estimate.
	minBusyTime = 30 * time.Millisecond
	// outlierRatio is how far below the estimate a sample needs a second one.
	outlierRatio = 2.0
	// maxRiseRatio bounds the effect of one sample of data that arrived in a burst.
	maxRiseRatio = 4.0

	// Time constants of rateEstimator's fields. That of current is for a fall; for a
	// rise it is the jitter.
	currentTimeConstant   = 150 * time.Millisecond
	sustainedTimeConstant = 600 * time.Millisecond
	meanTimeConstant      = 4 * time.Second
	// maxSampleWeight keeps an outage from dominating sustained once it has ended.
	maxSampleWeight = 300 * time.Millisecond
	// minOutageTime is the least delay after which a link may have a different rate.
	minOutageTime = 700 * time.Millisecond
	// outageSettlingTime of samples establish that rate.
	outageSettlingTime = 800 * time.Millisecond
	// maxJitter keeps a change of rate from counting wholly as jitter.
	maxJitter = 80 * time.Millisecond
)

// rateSample is what one acknowledgement says about a link's rate.
type rateSample struct {
	// byteRate is the best estimate, and upperBound what the link cannot have exceeded.
	byteRate, upperBound float64
	// deliveryRate is the acknowledged bytes divided by elapsed.
	deliveryRate float64
	// elapsed is the time since the previous sample, and busyTime the part of it
	// in which the link was certainly transmitting.
	elapsed, busyTime time.Duration
}

// rateEstimator filters rate samples. All rates are in bytes per second.
type rateEstimator struct {
	// current paces the writes. It follows a faster link at once, so it is biased upward.
	current float64
	// streamRate is the stream's rate, with which the link is compared.
	streamRate float64
	// slowTime is for how long consecutive samples were below slowRateRatio.
	slowTime time.Duration
	// deficitTime is the time of all such samples since the link last proved a higher
	// rate. Unlike slowTime, it survives a burst.
	deficitTime time.Duration
	// steadyCount is how many consecutive samples of a slow link agreed with current.
	steadyCount int
	// jitter is the recent peak of how much longer a transfer took than predicted.
	jitter time.Duration
	// sustained is unbiased. It decides whether a frame can arrive in time.
	sustained float64
	// previousSustained is sustained before the latest sample.
	previousSustained float64
	// unsettledTime is how much more time the samples must cover after an outage.
	unsettledTime time.Duration
	// mean is the rate to expect after a dip, capped at fastRateRatio.
	mean float64
	// sampledTime is the time that the samples cover, up to meanTimeConstant.
	sampledTime time.Duration
	// outlierDelay is the excess time of the latest sample if it was an outlier, or 0.
	outlierDelay time.Duration
	// afterSlow is true if the latest conclusive sample was slow.
	afterSlow bool
}

func divideByRate(byteCount int, byteRate float64) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / byteRate)
}

func clampRate(byteRate float64) float64 { return min(max(byteRate, minByteRate), maxByteRate) }

// blendRates returns the mean of two rates, weighted by the times that they cover.
func blendRates(previous float64, previousTime time.Duration, sample float64, sampleTime time.Duration) float64 {
	return clampRate(previous + (sample-previous)*float64(sampleTime)/float64(sampleTime+previousTime))
}

func (r *rateEstimator) getTransferTime(byteCount int) time.Duration {
	return divideByRate(byteCount, r.current)
}

// countBytes returns how many bytes the link transfers in duration.
func (r *rateEstimator) countBytes(duration time.Duration) int {
	return int(float64(duration) * r.current * (1 / float64(time.Second)))
}

// isSlow reports whether the latest samples prove the link slow for the stream.
func (r *rateEstimator) isSlow() bool { return r.slowTime >= minSlowTime }

// isSlowOnAverage is the same for about the last second, without proof.
func (r *rateEstimator) isSlowOnAverage() bool { return r.sustained < slowRateRatio*r.streamRate }

// isMeasured reports whether current is more than a guess or a lower bound.
func (r *rateEstimator) isMeasured() bool { return r.sampledTime > 0 }

// isUnsettled reports whether the rates rest on few samples, since the connection's
// start or since an outage.
func (r *rateEstimator) isUnsettled(weak bool) bool {
	return r.sampledTime < fastSettlingTime || (r.sampledTime < settlingTime || weak && r.unsettledTime > 0) && r.isSlowOnAverage()
}

// setLowerBound consumes a connection's first acknowledgement, in which transfer
// time and propagation time cannot be told apart.
func (r *rateEstimator) setLowerBound(byteCount int, elapsed time.Duration) {
	r.current = clampRate(float64(byteCount) / max(elapsed, timingNoise).Seconds())
	r.sustained, r.mean, r.afterSlow = r.current, r.current, r.current < r.streamRate
}

// addSample returns the length of the pause that sample shows to have ended, or 0.
func (r *rateEstimator) addSample(sample rateSample) (pause time.Duration) {
	r.updateSlowTime(sample)
	if r.steadyCount++; !r.afterSlow || max(sample.byteRate, r.current) > outlierRatio*min(sample.byteRate, r.current) {
		r.steadyCount = 0
	}
	sustainedSample := sample.byteRate
	if sample.busyTime < min(minBusyTime, sample.elapsed) && sample.byteRate < r.current {
		// The link had too little to send to show its rate.
		if !r.isMeasured() {
			return 0
		}
		sample.byteRate, sustainedSample = r.current, max(sample.byteRate, r.sustained)
	}
	r.updateSustained(sample, sustainedSample)

	// A pause of the subscriber's process, a retransmission and an outage that has
	// ended each give one very low sample, and then a burst.
	outlier := sample.byteRate*outlierRatio < r.current
	switch {
	case r.outlierDelay == 0 && outlier:
		r.outlierDelay = r.getExcessTime(sample)
		return 0
	case outlier && sample.busyTime > minBusyTime:
		r.current = clampRate(sample.byteRate)
	case r.outlierDelay > 0:
		pause, sample.byteRate = r.outlierDelay, min(sample.byteRate, r.current)
		r.jitter = max(r.jitter, min(pause, maxJitter))
	}
	r.outlierDelay = 0
	r.updateCurrent(sample)
	r.mean = blendRates(r.mean, r.sampledTime, min(r.current, fastRateRatio*r.streamRate), sample.elapsed)
	r.sampledTime = min(r.sampledTime+sample.elapsed, meanTimeConstant)
	return pause
}

// updateSustained blends in byteRate with the weight of sample.
func (r *rateEstimator) updateSustained(sample rateSample, byteRate float64) {
	// The cap lets sustained fall quickly when a very fast link becomes slow. It is
	// lower at first, because a pause during the first flight looks like such a link.
	maxRatio := maxRiseRatio
	if r.sampledTime < settlingTime {
		maxRatio = fastRateRatio
	}
	previousTime, weight := min(r.sampledTime, sustainedTimeConstant), min(sample.elapsed, maxSampleWeight)
	capped := blendRates(r.sustained, previousTime, min(byteRate, maxRatio*r.streamRate), weight)
	// The burst after a pause is exempt from the cap, as far as it undoes the pause's sample.
	restored := min(blendRates(r.sustained, previousTime, sample.deliveryRate, weight), r.previousSustained)
	r.previousSustained, r.sustained = r.sustained, max(capped, restored)

	if r.unsettledTime = max(r.unsettledTime-weight, 0); r.getExcessTime(sample) > minOutageTime {
		r.unsettledTime = outageSettlingTime
	}
}

// getExcessTime returns how much longer sample took than the current rate predicts.
func (r *rateEstimator) getExcessTime(sample rateSample) time.Duration {
	return time.Duration(float64(sample.busyTime) * max(1-sample.byteRate/r.current, 0))
}

// updateSlowTime does not count the first slow sample, which may be a pause.
func (r *rateEstimator) updateSlowTime(sample rateSample) {
	threshold := slowRateRatio * r.streamRate
	if sample.byteRate > threshold {
		r.slowTime, r.afterSlow = 0, false
	} else if sample.upperBound < threshold {
		if r.afterSlow {
			r.slowTime = min(r.slowTime+sample.busyTime, meanTimeConstant)
		}
		r.afterSlow = true
	}
	if r.afterSlow && (r.deficitTime > 0 || sample.upperBound < threshold) {
		transferTime := time.Duration(float64(sample.elapsed) * min(sample.deliveryRate/sample.byteRate, 1))
		r.deficitTime = min(r.deficitTime+transferTime, meanTimeConstant)
	}
}

func (r *rateEstimator) updateCurrent(sample rateSample) {
	r.jitter = trackPeak(r.jitter, min(r.getExcessTime(sample), maxJitter))
	switch {
	case sample.byteRate < r.current:
		r.current = blendRates(r.current, min(r.sampledTime, currentTimeConstant), sample.byteRate, sample.elapsed)
	case r.sampledTime > currentTimeConstant:
		r.current = blendRates(r.current, r.jitter, min(sample.byteRate, maxRiseRatio*r.current), sample.elapsed)
	default:
		r.current = clampRate(sample.byteRate)
	}
}
