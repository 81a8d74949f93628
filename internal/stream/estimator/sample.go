package estimator

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// AddSample takes an acknowledgement of new bytes, and returns for how long they were the oldest in flight.
// Audio alone is too small to measure the rate, unless it is a backlog or has waited in a long queue.
func (e *Link) AddSample(now time.Duration, ack protocol.Ack, streamRate, audioRate float64) (flightTime time.Duration, isRateSample bool) {
	readDelay := e.updateClockOffset(now, ack.ReceiveTime+max(ack.Delay, 0))
	last, lastStart := e.log.findWrite(ack.ByteCount)
	arrival := max(ack.ReceiveTime+e.clockOffset, last.sendTime)
	// Idle time counts for at most MaxFrameAge, but a transfer can take longer.
	previousArrival := min(max(e.LastArrival, min(arrival-protocol.MaxFrameAge, e.GetOldestSendTime(now))), arrival)
	sample := roundTripSample{arrival - last.sendTime, last.sendTime, int(ack.ByteCount - lastStart)}
	isUnqueued := lastStart == e.idleOffset && lastStart >= e.AckedBytes
	e.compareWithLeast(sample, streamRate)
	e.updateRoundTrip(now, sample, isUnqueued)
	hasVideo, endsWithAudio := e.log.hasVideoBefore(ack.ByteCount), ack.ByteCount <= last.videoOffset
	if endsWithAudio {
		e.followRoundTrip(sample)
	}
	if e.IsAudioTimely = false; !hasVideo && sample.byteCount < MinFlightSize {
		e.raiseRoundTrip(streamRate)
		queueTime := e.getQueueDelay(sample)
		if e.IsAudioTimely = queueTime < MinQueueDelay; e.IsAudioTimely {
			// A rate that is too low for the audio drops frames, after which no sample could correct it.
			e.Rate = max(e.Rate, min(e.Rate+float64(ack.ByteCount-e.AckedBytes), audioRate/LowerBoundRatio))
		}
		if queueTime < e.tuning.MaxSampleDelay {
			retention := getRetention(e.tuning.RateMemory+e.extraMemory, arrival-previousArrival)
			e.byteSum, e.busySeconds = retention*e.byteSum, retention*e.busySeconds
			e.removeAcknowledged(ack.ByteCount, arrival)
			return 0, false
		}
	}

	byteCount, busyTime := e.measureTransfer(ack.ByteCount, previousArrival, arrival)
	if hasVideo && endsWithAudio && e.getQueueDelay(sample) < e.tuning.SampleNoise {
		// The acknowledgement ends with audio that found no queue, so the video arrived at an unknown earlier time.
		busyTime = min(busyTime, DivideByRate(byteCount, e.Rate))
	}
	delay := busyTime - DivideByRate(byteCount, e.Rate)
	outage := max(delay-e.tuning.MaxSampleDelay-e.RecoveryTime, 0)
	if !e.HasRateSample() {
		previousArrival, e.periodTime = arrival-busyTime, now
		if e.Rate < streamRate { // nothing is known about the link, so no delay is unexpected
			delay, outage = 0, 0
		}
	}
	minRate := MinByteRate
	switch {
	case hasVideo && e.log.findLargestWrite(ack.ByteCount) < e.GetMinSampleSize(streamRate):
		if e.unmeasuredTime += arrival - previousArrival; sample.duration < e.RoundTrip+MinQueueDelay {
			minRate = e.Rate
		}
	case e.IsRateOutdated(): // the link may have changed unnoticed, so only this sample counts
		delay, outage, e.byteSum, e.busySeconds, e.RemeasureTime, e.unmeasuredTime = 0, 0, 0, 0, now, 0
	case outage > e.tuning.MaxRateAge && e.Rate < streamRate && ack.ByteCount < e.videoEndOffset:
		// Only the next sample can distinguish an outage from a lasting slowdown.
		delay, outage, e.unmeasuredTime = 0, delay, outage
	default:
		e.unmeasuredTime = 0
	}
	elapsed := arrival - previousArrival - outage
	flightTime = max(min(elapsed, arrival-e.GetFlightStart(now)), 0)
	retention := getRetention(e.tuning.RateMemory+e.extraMemory, elapsed)
	e.byteSum, e.busySeconds = retention*e.byteSum+float64(byteCount), retention*e.busySeconds+(busyTime-outage).Seconds()
	e.updateRates(now, ack.ByteCount, byteCount, streamRate, minRate)

	delay = min(max(delay, 0)+readDelay, e.tuning.MaxSampleDelay)
	retention, readDelay = getRetention(e.tuning.JitterMemory, elapsed), min(readDelay, e.tuning.MaxSampleDelay)
	e.Jitter, e.ReadDelay = delay+ScaleDuration(e.Jitter-delay, retention), readDelay+ScaleDuration(e.ReadDelay-readDelay, retention)

	e.SampleTime = arrival
	e.removeAcknowledged(ack.ByteCount, arrival)
	return flightTime, true
}

// followRoundTrip moves the round trip toward an audio sample that confirms the least one. A route that has
// become slightly longer would otherwise look like a queue forever. A shorter sample undoes it at once.
func (e *Link) followRoundTrip(sample roundTripSample) {
	if e.getQueueDelay(sample) > e.tuning.RoundTripStep && sample.duration < e.least.duration+RoundTripTolerance {
		e.RoundTrip += e.tuning.RoundTripStep
		e.RoundTripLimit = max(e.RoundTripLimit, e.RoundTrip)
	}
}

// getQueueDelay returns the part of sample that neither the round trip nor its own bytes explain.
func (e *Link) getQueueDelay(sample roundTripSample) time.Duration {
	return sample.duration - e.RoundTrip - DivideByRate(sample.byteCount, e.Rate)
}

func (e *Link) removeAcknowledged(offset uint64, arrival time.Duration) {
	e.log.removeWrites(offset)
	e.AckedBytes, e.LastArrival = offset, arrival
}

// updateRates derives the rates from the sums, to which a sample of byteCount bytes before endOffset was added.
func (e *Link) updateRates(now time.Duration, endOffset uint64, byteCount int, streamRate, minRate float64) {
	gain := 1 + float64(byteCount)/min(e.tuning.DoublingBytes, streamRate*e.tuning.DoublingTime.Seconds())
	e.Rate = max(min(e.byteSum/(e.busySeconds+timingNoise.Seconds()), gain*max(e.Rate, InitialRateRatio*streamRate)), minRate)
	e.SustainedRate, e.periodRate = min(e.SustainedRate, e.Rate), min(e.periodRate, e.Rate)
	if float64(endOffset-e.periodOffset) > streamRate*e.tuning.BurstTime.Seconds() || now-e.periodTime > e.tuning.MaxPeriodTime {
		e.SustainedRate, e.periodRate, e.periodOffset, e.periodTime = e.periodRate, e.Rate, endOffset, now
		e.PeakRate = max(e.PeakRate, e.SustainedRate)
	}
	e.raiseRoundTrip(streamRate)
}

// raiseRoundTrip derives the round trip from the least sample.
func (e *Link) raiseRoundTrip(streamRate float64) {
	// A later dip of the rate says nothing about the transfer time of the least sample. A link that keeps
	// up delivers at the stream's rate whatever its own, so from there on the rate is an understatement.
	transferTime := DivideByRate(e.least.byteCount, max(e.GetLowerRate(), e.SustainedRate, e.Rate*min(e.Rate/streamRate, 2)))
	e.RoundTrip = min(max(e.RoundTrip, e.least.duration-transferTime), e.RoundTripLimit)
}

// updateClockOffset takes the fastest acknowledgement as the one without extra delay, and
// returns the extra delay of this one. sendTime is on the subscriber's clock.
func (e *Link) updateClockOffset(now, sendTime time.Duration) (readDelay time.Duration) {
	sample := now - sendTime
	if e.AckedBytes == 0 {
		e.clockOffset = sample
	}
	e.clockOffset = min(sample, e.clockOffset+max(now-e.LastArrival, 0)/clockDriftDivisor)
	return sample - e.clockOffset
}

// measureTransfer returns the bytes up to endOffset that kept the link busy until arrival, and the
// time that they took. Each write gives a lower bound of the rate, because its bytes could start
// neither before it was sent nor before previousArrival. The highest bound is the sample.
func (e *Link) measureTransfer(endOffset uint64, previousArrival, arrival time.Duration) (byteCount int, busyTime time.Duration) {
	var highestRate float64
	for index, start := 0, e.AckedBytes; start < endOffset; index++ {
		sent := e.log.getWrite(index)
		duration := min(max(arrival-sent.sendTime-e.RoundTrip, timingNoise), arrival-previousArrival)
		if rate := float64(endOffset-start) / float64(duration+timingNoise); rate > highestRate {
			highestRate, byteCount, busyTime = rate, int(endOffset-start), duration
		}
		start = sent.endOffset
	}
	return byteCount, busyTime
}

// compareWithLeast raises the round trip if a larger sample took little longer than the least one. That bounds the
// transfer time without the rate, which is too low for as long as the round trip is.
func (e *Link) compareWithLeast(sample roundTripSample, streamRate float64) {
	extraBytes, extraTime := sample.byteCount-e.least.byteCount, sample.duration-e.least.duration
	getLowerBound := func(noise time.Duration) time.Duration {
		transferTime := ScaleDuration(max(extraTime, 0)+noise, float64(e.least.byteCount)/float64(extraBytes))
		return min(e.least.duration-transferTime, e.RoundTripLimit)
	}
	switch {
	case e.AckedBytes == 0 || extraBytes <= 0:
	case e.Rate > LowerBoundRatio*streamRate && extraTime.Abs() < RoundTripTolerance:
		e.RoundTrip = max(e.RoundTrip, getLowerBound(e.tuning.SampleNoise))
	case sample.sendTime == e.least.sendTime && extraBytes >= e.least.byteCount && e.least.byteCount >= e.tuning.MinSampleBytes:
		e.RoundTrip = max(e.RoundTrip, getLowerBound(0)-e.tuning.PairTolerance)
	}
}

// updateRoundTrip accepts a longer route only from two writes on an idle link. Otherwise a
// standing queue or a pause would count as distance.
func (e *Link) updateRoundTrip(now time.Duration, sample roundTripSample, isUnqueued bool) {
	// A smaller write that waited in the queue may be shorter without showing the round trip, unless it disproves the estimate.
	if sample.duration < e.least.duration &&
		(isUnqueued || sample.duration < e.RoundTrip || sample.duration+DivideByRate(e.least.byteCount-sample.byteCount, e.Rate) < e.least.duration) {
		e.least = sample
	}
	if sample.duration < e.RoundTrip {
		e.RoundTrip = max(min(sample.duration, e.tuning.MaxInitialRoundTrip), sample.duration-DivideByRate(sample.byteCount, e.GetLowerRate()))
	}
	switch {
	case sample.duration < min(e.least.duration+RoundTripTolerance, e.RoundTripLimit+e.tuning.HandshakeTolerance):
		e.LeastTime, e.longer = now, roundTripSample{}
	case isUnqueued && e.longer.duration == 0:
		e.longer = sample
	case isUnqueued:
		if e.least = sample; e.longer.duration < sample.duration {
			e.least = e.longer
		}
		e.LeastTime, e.longer, e.RoundTripLimit = now, roundTripSample{}, maxRoundTrip
	}
}
