package scheduler

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// The bounds keep predictions finite whatever a subscriber reports. maxRoundTrip also leaves
	// a new keyframe time to be sent, so that a wrong estimate can always be corrected.
	minByteRate  = 1e3
	maxRoundTrip = time.Second
	// timingNoise is the least interval that two clock readings can resolve.
	timingNoise = 2 * time.Millisecond
	// clockDriftDivisor allows the subscriber's clock to drift by 200 ppm.
	clockDriftDivisor = 5000

	// rateMemory is the time constant of the rate, and jitterMemory that of the jitter.
	rateMemory   = 160 * time.Millisecond
	jitterMemory = 3 * time.Second
	// maxSampleDelay bounds the unexpected delay that one sample counts, so that an outage
	// does not dominate the estimates after it has ended.
	maxSampleDelay = 250 * time.Millisecond
	// The rate at most doubles for each doublingBytes acknowledged, or doublingTime of a narrow stream,
	// because a pause compresses the samples that follow it.
	doublingBytes = 8000
	doublingTime  = 100 * time.Millisecond
	// A token bucket passes a burst at any speed, so a rate is sustained only once it has held for one
	// to two periods. A period ends after burstTime of the stream, or after maxPeriodTime.
	burstTime     = 500 * time.Millisecond
	maxPeriodTime = 4 * time.Second
	// A write is small below minSampleBytes or minSampleTime of the stream, as in a still picture. If it arrives
	// within maxSmallWriteDelay of the round trip, it measures the jitter, and is only a lower bound of the rate.
	minSampleBytes     = 256
	minSampleTime      = 15 * time.Millisecond
	maxSmallWriteDelay = 100 * time.Millisecond
	// The rate is outdated after small writes for maxRateAge.
	maxRateAge = 700 * time.Millisecond
	// heartbeatBytes is what a heartbeat takes of the link. Acknowledgements do not count it.
	heartbeatBytes = 52
	// lowerBoundRatio of the expected rate is its lower bound.
	lowerBoundRatio = 0.8

	// A round-trip sample within roundTripTolerance of the least one confirms it. An error of a frame
	// interval makes any link appear always busy. The handshake's tolerance includes a chunk's transfer.
	roundTripTolerance = 25 * time.Millisecond
	handshakeTolerance = 40 * time.Millisecond
	// One audio sample raises the round trip by at most roundTripStep.
	roundTripStep = time.Millisecond
	// The handshake is only an upper bound of a round trip above maxInitialRoundTrip: it may
	// have waited for a busy host, or behind an earlier connection's bytes.
	maxInitialRoundTrip = 100 * time.Millisecond
	// Two samples of one write confirm it except for pairTolerance, because a pause can compress them.
	pairTolerance = 200 * time.Millisecond
	// The durations of two samples of a link that keeps up may differ by sampleNoise without a cause.
	sampleNoise = 10 * time.Millisecond
)

// roundTripSample is the time from a write to the arrival of its first byteCount bytes.
type roundTripSample struct {
	duration, sendTime time.Duration
	byteCount          int
}

// estimator models a connection's path as one first-in, first-out queue followed by a delay.
//
// The arrival time of a byte is defined on the server's clock, as the time at which an
// immediate acknowledgement of it would be back. That needs no synchronized clocks, and it
// is the time that a viewer compares with the deadline.
type estimator struct {
	// rate is the expected bytes per second while the link is busy.
	rate float64
	// sustainedRate is the least rate of this period and the one before, or 0 in the first two.
	// This period began at periodOffset, and its least rate is periodRate.
	sustainedRate, periodRate float64
	periodOffset              uint64
	periodTime                time.Duration
	// roundTrip is that of a message of no size on an idle link.
	roundTrip time.Duration
	// jitter is the mean time by which acknowledgements are read later than predicted.
	jitter time.Duration
	// recoveryTime is how long retransmissions may hold up a byte.
	recoveryTime time.Duration
	// extraMemory is added to rateMemory.
	extraMemory time.Duration

	// smallWriteTime is for how long only small writes have been acknowledged.
	smallWriteTime time.Duration
	// remeasureTime is when a sample last replaced an outdated rate.
	remeasureTime time.Duration

	sentBytes, ackedBytes uint64
	// videoEndOffset is sentBytes after the latest video chunk.
	videoEndOffset uint64
	// videoStartTime is when video was last sent while none was in flight.
	videoStartTime time.Duration
	// sampleTime is the arrival time of the latest bytes that measured the rate, or distantPast.
	sampleTime time.Duration
	// isAudioTimely is true if the latest acknowledgement was for audio that found no queue.
	isAudioTimely bool
	// byteSum and busySeconds are exponentially decayed sums over the samples.
	byteSum, busySeconds float64
	// least is the shortest recent sample. Another last came close to it at leastTime.
	least     roundTripSample
	leastTime time.Duration
	// longer, if not zero, is a later sample of an idle link that did not.
	longer roundTripSample
	// roundTripLimit is the handshake's round trip, until writes on an idle link have shown a longer one.
	roundTripLimit time.Duration
	// idleOffset is where the latest write that found nothing in flight begins.
	idleOffset uint64
	// lastArrival is the arrival time of ackedBytes. clockOffset translates the subscriber's clock into such times.
	lastArrival, clockOffset time.Duration
	log                      sendLog
}

func newEstimator(handshakeRoundTrip time.Duration) estimator {
	e := estimator{
		rate: minByteRate, least: roundTripSample{duration: protocol.MaxFrameAge}, leastTime: distantPast, lastArrival: distantPast,
		remeasureTime: distantPast, sampleTime: distantPast,
	}
	e.setHandshakeRoundTrip(handshakeRoundTrip)
	return e
}

// setHandshakeRoundTrip must precede the first sample.
func (e *estimator) setHandshakeRoundTrip(roundTrip time.Duration) {
	e.roundTripLimit = min(max(roundTrip, 0), maxRoundTrip)
	e.roundTrip = min(e.roundTripLimit, maxInitialRoundTrip)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func divideByRate(byteCount int, byteRate float64) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / byteRate)
}

// getRetention returns the weight that an average with the given time constant keeps after elapsed.
func getRetention(timeConstant, elapsed time.Duration) float64 {
	return float64(timeConstant) / float64(timeConstant+elapsed)
}

// getMinSampleSize returns the size in bytes from which a write measures the rate.
func getMinSampleSize(streamRate float64) int {
	return max(minSampleBytes, int(streamRate*minSampleTime.Seconds()))
}

func (e *estimator) isRateOutdated() bool { return e.smallWriteTime > maxRateAge }

func (e *estimator) hasRateSample() bool { return e.sampleTime != distantPast }

func (e *estimator) hasVideoInFlight() bool { return e.ackedBytes < e.videoEndOffset }

func (e *estimator) getLowerRate() float64 { return lowerBoundRatio * e.rate }

func (e *estimator) countBytesInFlight() int { return int(e.sentBytes - e.ackedBytes) }

// getOldestSendTime returns when the oldest byte in flight was sent, or now if there is none.
func (e *estimator) getOldestSendTime(now time.Duration) time.Duration {
	if e.log.length == 0 {
		return now
	}
	return e.log.getWrite(0).sendTime
}

// wasIdle reports whether the write at now found nothing in flight, or only audio without a queue.
func (e *estimator) wasIdle(now time.Duration) bool {
	return e.getOldestSendTime(now) == now || e.isAudioTimely && (!e.hasVideoInFlight() || e.videoStartTime == now)
}

// getFlightStart returns the earliest arrival time of the oldest byte in flight.
func (e *estimator) getFlightStart(now time.Duration) time.Duration {
	return max(e.getOldestSendTime(now)+e.roundTrip, e.lastArrival)
}

// predictArrival returns the arrival time of byteCount more bytes that are sent now, if the link has byteRate.
func (e *estimator) predictArrival(now time.Duration, byteCount int, byteRate float64) time.Duration {
	transferTime := divideByRate(e.countBytesInFlight(), byteRate)
	flightEnd := e.getFlightStart(now) + transferTime
	if e.ackedBytes > 0 {
		// Heartbeats queue up behind a write that takes a narrow link seconds, and remain after its acknowledgement.
		heartbeatTime := divideByRate(heartbeatBytes*e.log.countHeartbeats(now), max(byteRate, minByteRate))
		flightEnd = max(flightEnd, e.lastArrival+transferTime+heartbeatTime)
	}
	return max(flightEnd, now+e.roundTrip) + divideByRate(byteCount, byteRate)
}

// predictOldestArrival returns the arrival time of the oldest write in flight, which must exist.
func (e *estimator) predictOldestArrival(now time.Duration) time.Duration {
	return e.getFlightStart(now) + divideByRate(min(int(e.log.getWrite(0).endOffset-e.ackedBytes), protocol.MaxMessageSize), e.rate)
}

// getSilence returns for how long bytes could have been acknowledged, and none was.
func (e *estimator) getSilence(now time.Duration) time.Duration {
	return now - e.getFlightStart(now)
}

// getResponseTime returns the least time in which the subscriber has answered. Unlike
// roundTrip, it includes the transfer of a chunk and the delay of a busy driver.
func (e *estimator) getResponseTime() time.Duration {
	if e.ackedBytes == 0 {
		return e.roundTripLimit
	}
	return e.least.duration
}

func (e *estimator) recordSend(now time.Duration, byteCount int, isVideo bool) {
	if e.sentBytes == e.ackedBytes {
		e.idleOffset = e.sentBytes
	}
	if isVideo && !e.hasVideoInFlight() {
		e.videoStartTime = now
	}
	e.log.appendWrite(now, e.sentBytes, e.sentBytes+uint64(byteCount), isVideo)
	if e.sentBytes += uint64(byteCount); isVideo {
		e.videoEndOffset = e.sentBytes
	}
}

// addSample takes an acknowledgement of new bytes, and returns for how long they were the oldest in flight.
// Audio alone is too small to measure the rate, unless it is a backlog or has waited in a long queue.
func (e *estimator) addSample(now time.Duration, ack protocol.Ack, streamRate, audioRate float64) (flightTime time.Duration, isRateSample bool) {
	readDelay := e.updateClockOffset(now, ack.ReceiveTime+max(ack.Delay, 0))
	last, lastStart := e.log.findWrite(ack.ByteCount)
	arrival := max(ack.ReceiveTime+e.clockOffset, last.sendTime)
	// Idle time counts for at most MaxFrameAge, but a transfer can take longer.
	previousArrival := min(max(e.lastArrival, min(arrival-protocol.MaxFrameAge, e.getOldestSendTime(now))), arrival)
	sample := roundTripSample{arrival - last.sendTime, last.sendTime, int(ack.ByteCount - lastStart)}
	isUnqueued := lastStart == e.idleOffset && lastStart >= e.ackedBytes
	e.compareWithLeast(sample, streamRate)
	e.updateRoundTrip(now, sample, isUnqueued)
	hasVideo, endsWithAudio := e.log.hasVideoBefore(ack.ByteCount), ack.ByteCount <= last.videoOffset
	if endsWithAudio {
		e.followRoundTrip(sample)
	}
	if e.isAudioTimely = false; !hasVideo && sample.byteCount < minWindow {
		e.raiseRoundTrip(streamRate)
		queueTime := e.getQueueDelay(sample)
		if e.isAudioTimely = queueTime < maxSmallWriteDelay; e.isAudioTimely {
			// A rate that is too low for the audio drops frames, after which no sample could correct it.
			e.rate = max(e.rate, min(e.rate+float64(ack.ByteCount-e.ackedBytes), audioRate/lowerBoundRatio))
		}
		if queueTime < maxSampleDelay {
			retention := getRetention(rateMemory+e.extraMemory, arrival-previousArrival)
			e.byteSum, e.busySeconds = retention*e.byteSum, retention*e.busySeconds
			e.removeAcknowledged(ack.ByteCount, arrival)
			return 0, false
		}
	}

	byteCount, busyTime := e.measureTransfer(ack.ByteCount, previousArrival, arrival)
	if hasVideo && endsWithAudio && e.getQueueDelay(sample) < sampleNoise {
		// The acknowledgement ends with audio that found no queue, so the video arrived at an unknown earlier time.
		busyTime = min(busyTime, divideByRate(byteCount, e.rate))
	}
	delay := busyTime - divideByRate(byteCount, e.rate)
	outage := max(delay-maxSampleDelay-e.recoveryTime, 0)
	if !e.hasRateSample() {
		previousArrival, e.periodTime = arrival-busyTime, now
		if e.rate < streamRate { // nothing is known about the link, so no delay is unexpected
			delay, outage = 0, 0
		}
	}
	minRate := minByteRate
	if hasVideo && e.log.findLargestWrite(ack.ByteCount) < getMinSampleSize(streamRate) {
		if e.smallWriteTime += arrival - previousArrival; sample.duration < e.roundTrip+maxSmallWriteDelay {
			minRate = e.rate
		}
	} else {
		if e.isRateOutdated() { // the link may have changed unnoticed, so only this sample counts
			delay, outage, e.byteSum, e.busySeconds, e.remeasureTime = 0, 0, 0, 0, now
		}
		e.smallWriteTime = 0
	}
	elapsed := arrival - previousArrival - outage
	flightTime = max(min(elapsed, arrival-e.getFlightStart(now)), 0)
	retention := getRetention(rateMemory+e.extraMemory, elapsed)
	e.byteSum, e.busySeconds = retention*e.byteSum+float64(byteCount), retention*e.busySeconds+(busyTime-outage).Seconds()
	e.updateRates(now, ack.ByteCount, byteCount, streamRate, minRate)

	delay = min(max(delay, 0)+readDelay, maxSampleDelay)
	e.jitter = delay + scaleDuration(e.jitter-delay, getRetention(jitterMemory, elapsed))

	e.sampleTime = arrival
	e.removeAcknowledged(ack.ByteCount, arrival)
	return flightTime, true
}

// followRoundTrip moves the round trip toward an audio sample that confirms the least one. A route that has
// become slightly longer would otherwise look like a queue forever. A shorter sample undoes it at once.
func (e *estimator) followRoundTrip(sample roundTripSample) {
	if e.getQueueDelay(sample) > roundTripStep && sample.duration < e.least.duration+roundTripTolerance {
		e.roundTrip += roundTripStep
		e.roundTripLimit = max(e.roundTripLimit, e.roundTrip)
	}
}

// getQueueDelay returns the part of sample that neither the round trip nor its own bytes explain.
func (e *estimator) getQueueDelay(sample roundTripSample) time.Duration {
	return sample.duration - e.roundTrip - divideByRate(sample.byteCount, e.rate)
}

func (e *estimator) removeAcknowledged(offset uint64, arrival time.Duration) {
	e.log.removeWrites(offset)
	e.ackedBytes, e.lastArrival = offset, arrival
}

// updateRates derives the rates from the sums, to which a sample of byteCount bytes before endOffset was added.
func (e *estimator) updateRates(now time.Duration, endOffset uint64, byteCount int, streamRate, minRate float64) {
	gain := 1 + float64(byteCount)/min(doublingBytes, streamRate*doublingTime.Seconds())
	e.rate = max(min(e.byteSum/(e.busySeconds+timingNoise.Seconds()), gain*max(e.rate, initialRateRatio*streamRate)), minRate)
	e.sustainedRate, e.periodRate = min(e.sustainedRate, e.rate), min(e.periodRate, e.rate)
	if float64(endOffset-e.periodOffset) > streamRate*burstTime.Seconds() || now-e.periodTime > maxPeriodTime {
		e.sustainedRate, e.periodRate, e.periodOffset, e.periodTime = e.periodRate, e.rate, endOffset, now
	}
	e.raiseRoundTrip(streamRate)
}

// raiseRoundTrip derives the round trip from the least sample.
func (e *estimator) raiseRoundTrip(streamRate float64) {
	// A later dip of the rate says nothing about the transfer time of the least sample. A link that keeps
	// up delivers at the stream's rate whatever its own, so from there on the rate is an understatement.
	transferTime := divideByRate(e.least.byteCount, max(e.getLowerRate(), e.sustainedRate, e.rate*min(e.rate/streamRate, 2)))
	e.roundTrip = min(max(e.roundTrip, e.least.duration-transferTime), e.roundTripLimit)
}

// updateClockOffset takes the fastest acknowledgement as the one without extra delay, and
// returns the extra delay of this one. sendTime is on the subscriber's clock.
func (e *estimator) updateClockOffset(now, sendTime time.Duration) (readDelay time.Duration) {
	sample := now - sendTime
	if e.ackedBytes == 0 {
		e.clockOffset = sample
	}
	e.clockOffset = min(sample, e.clockOffset+max(now-e.lastArrival, 0)/clockDriftDivisor)
	return sample - e.clockOffset
}

// measureTransfer returns the bytes up to endOffset that kept the link busy until arrival, and the
// time that they took. Each write gives a lower bound of the rate, because its bytes could start
// neither before it was sent nor before previousArrival. The highest bound is the sample.
func (e *estimator) measureTransfer(endOffset uint64, previousArrival, arrival time.Duration) (byteCount int, busyTime time.Duration) {
	var highestRate float64
	for index, start := 0, e.ackedBytes; start < endOffset; index++ {
		sent := e.log.getWrite(index)
		duration := min(max(arrival-sent.sendTime-e.roundTrip, timingNoise), arrival-previousArrival)
		if rate := float64(endOffset-start) / float64(duration+timingNoise); rate > highestRate {
			highestRate, byteCount, busyTime = rate, int(endOffset-start), duration
		}
		start = sent.endOffset
	}
	return byteCount, busyTime
}

// compareWithLeast raises the round trip if a larger sample took little longer than the least one. That bounds the
// transfer time without the rate, which is too low for as long as the round trip is.
func (e *estimator) compareWithLeast(sample roundTripSample, streamRate float64) {
	extraBytes, extraTime := sample.byteCount-e.least.byteCount, sample.duration-e.least.duration
	getLowerBound := func(noise time.Duration) time.Duration {
		transferTime := scaleDuration(max(extraTime, 0)+noise, float64(e.least.byteCount)/float64(extraBytes))
		return min(e.least.duration-transferTime, e.roundTripLimit)
	}
	switch {
	case e.ackedBytes == 0 || extraBytes <= 0:
	case e.rate > lowerBoundRatio*streamRate && extraTime.Abs() < roundTripTolerance:
		e.roundTrip = max(e.roundTrip, getLowerBound(sampleNoise))
	case sample.sendTime == e.least.sendTime && extraBytes >= e.least.byteCount && e.least.byteCount >= minSampleBytes:
		e.roundTrip = max(e.roundTrip, getLowerBound(0)-pairTolerance)
	}
}

// updateRoundTrip accepts a longer route only from two writes on an idle link. Otherwise a
// standing queue or a pause would count as distance.
func (e *estimator) updateRoundTrip(now time.Duration, sample roundTripSample, isUnqueued bool) {
	// A smaller write that waited in the queue may be shorter without showing the round trip, unless it disproves the estimate.
	if sample.duration < e.least.duration &&
		(isUnqueued || sample.duration < e.roundTrip || sample.duration+divideByRate(e.least.byteCount-sample.byteCount, e.rate) < e.least.duration) {
		e.least = sample
	}
	if sample.duration < e.roundTrip {
		e.roundTrip = max(min(sample.duration, maxInitialRoundTrip), sample.duration-divideByRate(sample.byteCount, e.getLowerRate()))
	}
	switch {
	case sample.duration < min(e.least.duration+roundTripTolerance, e.roundTripLimit+handshakeTolerance):
		e.leastTime, e.longer = now, roundTripSample{}
	case isUnqueued && e.longer.duration == 0:
		e.longer = sample
	case isUnqueued:
		if e.least = sample; e.longer.duration < sample.duration {
			e.least = e.longer
		}
		e.leastTime, e.longer, e.roundTripLimit = now, roundTripSample{}, maxRoundTrip
	}
}
