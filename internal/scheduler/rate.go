package scheduler

import "time"

const (
	// The bounds keep transfer times finite whatever a subscriber reports.
	minByteRate = 1e3
	maxByteRate = 1e10
	// timingNoise is the least interval that two clock readings can resolve.
	timingNoise = 2 * time.Millisecond
)

var (
	rateTimeConstant      = 150 * time.Millisecond
	meanTimeConstant      = 4 * time.Second
	minBusyTime           = 30 * time.Millisecond
	minRoundTripRise      = 20 * time.Millisecond
	riseTimeConstant      = 20 * time.Millisecond
	maxRiseRatio          = 2.0
	sustainedTimeConstant = 400 * time.Millisecond
	minSlowTime           = 100 * time.Millisecond
	outlierRatio          = 3.0
	maxRateExcess         = 2.0
	slowRateRatio         = 1.1
)

// rateSample is what one acknowledgement says about a link's rate.
type rateSample struct {
	// byteRate is the best estimate, and upperBound what the link cannot have exceeded.
	byteRate, upperBound float64
	// elapsed is the time since the previous sample, and busyTime the part of it
	// in which the link was certainly transmitting.
	elapsed, busyTime time.Duration
}

// rateEstimator filters rate samples. All rates are in bytes per second.
type rateEstimator struct {
	// current predicts the next few hundred milliseconds.
	current float64
	// streamRate is the rate that the link must exceed to be adequate.
	streamRate float64
	// slowTime is for how long consecutive samples proved the link slower than the stream.
	slowTime time.Duration
	// mean predicts the next few seconds.
	mean, sustained float64
	// sampledTime is the time that the samples cover, up to meanTimeConstant.
	sampledTime time.Duration
	// afterSlow and afterOutlier describe the previous sample.
	afterSlow, afterOutlier bool
}

func divideByRate(byteCount int, byteRate float64) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / byteRate)
}

func (r *rateEstimator) getTransferTime(byteCount int) time.Duration {
	return divideByRate(byteCount, r.current)
}

// isSlow reports whether the link is proven slower than the stream now.
func (r *rateEstimator) isSlow() bool { return r.slowTime >= minSlowTime }

func (r *rateEstimator) setRate(byteRate float64) {
	r.current = min(max(byteRate, minByteRate), maxByteRate)
}

// setLowerBound consumes a connection's first acknowledgement, in which transfer
// time and propagation time cannot be told apart.
func (r *rateEstimator) setLowerBound(byteCount int, elapsed time.Duration) {
	r.setRate(float64(byteCount) / max(elapsed, timingNoise).Seconds())
	r.mean, r.sustained, r.afterSlow = r.current, r.current, r.current < r.streamRate
}

func (r *rateEstimator) addSample(sample rateSample) {
	// One sample proves nothing: a pause of the subscriber's process, a
	// retransmission and an outage that has ended all produce one.
	threshold := slowRateRatio * r.streamRate
	if sample.byteRate > threshold {
		r.slowTime, r.afterSlow = 0, false
	} else if sample.upperBound < threshold {
		if r.afterSlow {
			r.slowTime = min(r.slowTime+sample.busyTime, meanTimeConstant)
		}
		r.afterSlow = true
	}
	if sample.busyTime < minBusyTime && sample.busyTime < sample.elapsed && sample.byteRate < r.current {
		if r.sampledTime == 0 {
			return
		}
		sample.byteRate = r.current // the link had too little to send to show its rate
	}
	if r.afterOutlier {
		sample.byteRate = min(sample.byteRate, r.current)
	} else if r.sampledTime > rateTimeConstant {
		sample.byteRate = min(sample.byteRate, maxRiseRatio*r.current)
	}
	if r.afterOutlier = !r.afterOutlier && sample.byteRate*outlierRatio < r.current; r.afterOutlier {
		return
	}
	weight := float64(sample.elapsed) / float64(sample.elapsed+min(r.sampledTime, rateTimeConstant))
	if sample.byteRate > r.current {
		weight = float64(sample.elapsed) / float64(sample.elapsed+min(r.sampledTime, riseTimeConstant))
	}
	previous := r.current
	if sample.busyTime >= minBusyTime {
		previous = min(previous, maxRateExcess*sample.byteRate)
	}
	r.setRate(previous + weight*(sample.byteRate-previous))
	r.sustained += (min(r.current, 4*r.streamRate) - r.sustained) * float64(sample.elapsed) / float64(sample.elapsed+min(r.sampledTime, sustainedTimeConstant))
	r.mean += (min(r.current, fastRateRatio*r.streamRate) - r.mean) * float64(sample.elapsed) / float64(sample.elapsed+r.sampledTime)
	r.sampledTime = min(r.sampledTime+sample.elapsed, meanTimeConstant)
}
