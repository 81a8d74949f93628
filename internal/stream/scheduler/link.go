package scheduler

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// clockDriftDivisor allows the subscriber's clock to drift by 200 ppm.
	clockDriftDivisor = 5000
	// maxDriverDelay bounds the lateness of the driver that is compensated.
	maxDriverDelay = 300 * time.Millisecond
	// peakDecayDivisor halves a remembered peak in 11 samples.
	peakDecayDivisor = 16
	// maxUnverifiedRise is within the noise of rate samples.
	maxUnverifiedRise = 1.25
	// firstSampleIterations suffices if the second write is three times the first.
	firstSampleIterations = 3
	// fastLinkDelayTolerance is the extra delay below which a sample cannot lower a fast link's rate.
	fastLinkDelayTolerance = 300 * time.Millisecond
	// initialCongestionWindow is TCP's first flight of 10 segments, in bytes.
	initialCongestionWindow = 14600

	// A pause is remembered for pauseMemoryFactor times its length, counting at most maxPause.
	pauseMemoryFactor = 80
	maxPause          = 400 * time.Millisecond
)

// linkModel estimates a connection's path as one first-in, first-out queue with
// a rate and a round-trip time.
//
// The arrival time of a byte is defined on the server's clock, as the time at
// which an immediate acknowledgement of it would be back. That needs no
// synchronized clocks, and it is the time that a viewer compares with the deadline.
type linkModel struct {
	sentBytes, ackedBytes uint64
	// firstFlightBytes is what had been sent when the first acknowledgement arrived.
	firstFlightBytes uint64
	// drainTime is the predicted arrival time of the last byte sent.
	drainTime time.Duration
	// ackDueTime is when the driver should have read the next acknowledgement.
	ackDueTime  time.Duration
	ackInterval time.Duration
	// ackReadDelay is the recent peak of an acknowledgement's extra delay, on the
	// uplink or in the driver.
	ackReadDelay time.Duration
	// lastAckTime is when the latest acknowledgement arrived, less its extra delay.
	lastAckTime time.Duration
	// pauseExpiryTime is when the longest recent pause is forgotten.
	pauseExpiryTime time.Duration
	rate            rateEstimator
	roundTrip       roundTripEstimator
	capacity        capacityBound
	// busyRate is the delivery rate of the latest sample in which the link had a queue,
	// or a higher one since. Unlike the other rates, it owes nothing to the round trip.
	busyRate float64
	flights  flightHistory
	// hasCarriedStream is true once the capacity bound has been near the stream's rate.
	hasCarriedStream bool
	// lossTime is when the transport last reported a lost packet, and
	// transportRoundTrip the least round-trip time that it had measured.
	lossTime, transportRoundTrip time.Duration
	// unqueuedOffset and unqueuedTime identify the latest write that is a probe of
	// the round-trip time.
	unqueuedOffset uint64
	unqueuedTime   time.Duration
	// wasIdle is true if that write found nothing in flight. needsIdle asks for such a write.
	wasIdle, needsIdle bool

	// clockOffset translates the subscriber's clock into arrival times.
	clockOffset time.Duration
	// receiveTime is the subscriber's clock when it received ackedBytes.
	receiveTime time.Duration

	log sendLog
}

func trackPeak(peak, sample time.Duration) time.Duration {
	return max(sample, peak-peak/peakDecayDivisor)
}

func (l *linkModel) countBytesInFlight() int { return int(l.sentBytes - l.ackedBytes) }

func (l *linkModel) getLastArrivalTime() time.Duration { return l.receiveTime + l.clockOffset }

// getOldestSendTime returns when the oldest byte in flight was sent, or now if there is none.
func (l *linkModel) getOldestSendTime(now time.Duration) time.Duration {
	if l.log.length == 0 {
		return now
	}
	return l.log.getWrite(0).sendTime
}

// getQueueTime returns how long a byte sent now is predicted to wait for the link.
func (l *linkModel) getQueueTime(now time.Duration) time.Duration {
	return max(l.drainTime-now-l.roundTrip.getPropagationTime(), 0)
}

// getSlowStartRoundTrip returns the period at which TCP may be doubling its window.
// While the window limits the samples, the wait for the next flight counts as
// transfer time, and the propagation time is understated.
func (l *linkModel) getSlowStartRoundTrip() time.Duration {
	if l.sentBytes > initialCongestionWindow && l.rate.sampledTime < settlingTime {
		return l.roundTrip.least.duration
	}
	return l.roundTrip.getPropagationTime()
}

// getOverdueTime returns by how much the next acknowledgement is late.
func (l *linkModel) getOverdueTime(now time.Duration) time.Duration {
	if l.sentBytes == l.ackedBytes {
		return 0
	}
	return max(now-l.ackDueTime, 0)
}

// recordPause remembers that the path, the subscriber or the driver stopped for duration.
func (l *linkModel) recordPause(now, duration time.Duration) {
	l.pauseExpiryTime = max(l.pauseExpiryTime, now+pauseMemoryFactor*min(duration, maxPause))
}

// getExpectedPause returns the longest recent pause, reduced by its age.
func (l *linkModel) getExpectedPause(now time.Duration) time.Duration {
	return max(l.pauseExpiryTime-now, 0) / pauseMemoryFactor
}

// predictArrival returns the arrival time of byteCount more bytes, sent at
// sendTime and transferred at byteRate.
func (l *linkModel) predictArrival(sendTime time.Duration, byteCount int, byteRate float64) time.Duration {
	return max(l.drainTime, sendTime+l.roundTrip.getPropagationTime()) + divideByRate(byteCount, byteRate)
}

func (l *linkModel) recordSend(now time.Duration, byteCount int) {
	if l.sentBytes == l.ackedBytes {
		l.unqueuedOffset, l.unqueuedTime, l.wasIdle, l.needsIdle = l.sentBytes, now, true, false
		l.setAckDueTime(now, byteCount)
	}
	l.drainTime = l.predictArrival(now, byteCount, l.rate.current)
	l.sentBytes += uint64(byteCount)
	l.log.appendWrite(now, l.sentBytes)
	l.flights.recordFlight(l.countBytesInFlight(), l.sentBytes)
}

// setAckDueTime is given the oldest write in flight, before drainTime includes it.
func (l *linkModel) setAckDueTime(sendTime time.Duration, byteCount int) {
	firstRecordTime := l.predictArrival(sendTime, min(byteCount, protocol.MaxMessageSize), l.rate.current)
	l.ackDueTime = max(firstRecordTime, l.lastAckTime+l.ackInterval) + l.ackReadDelay
}

func (l *linkModel) handleAck(now time.Duration, ack protocol.Ack) error {
	if ack.ByteCount > l.sentBytes || ack.ByteCount < l.ackedBytes {
		return protocol.Errorf(protocol.CodeBadAck, "acknowledgement has byte_count %d; expected %d (already acknowledged) to %d (sent)",
			ack.ByteCount, l.ackedBytes, l.sentBytes)
	}
	if ack.ByteCount == l.ackedBytes {
		return nil
	}
	if overdue := l.getOverdueTime(now); overdue > minOutageTime {
		l.recordPause(now, overdue)
	}
	l.updateClockOffset(now, ack.ReceiveTime+max(ack.Delay, 0))
	l.recordArrival(now, ack)
	l.drainTime = min(l.getLastArrivalTime(), now)
	for index, start := 0, l.ackedBytes; index < l.log.length; index++ {
		pending := l.log.getWrite(index)
		if index == 0 {
			l.setAckDueTime(pending.sendTime, int(pending.endOffset-start))
		}
		l.drainTime, start = l.predictArrival(pending.sendTime, int(pending.endOffset-start), l.rate.current), pending.endOffset
	}
	return nil
}

// updateClockOffset takes the fastest acknowledgement as the one without extra
// delay. sendTime is on the subscriber's clock.
func (l *linkModel) updateClockOffset(now, sendTime time.Duration) {
	sample := now - sendTime
	if l.ackedBytes == 0 {
		l.clockOffset, l.lastAckTime = sample, now
		return
	}
	maxDrift := max(now-l.lastAckTime, 0) / clockDriftDivisor
	offset := min(sample, l.clockOffset+maxDrift)
	if change := offset - l.clockOffset; change < -timingNoise {
		// Every earlier acknowledgement was delayed, and its round trip overstated.
		l.roundTrip.adjustLeast(change)
	} else if !l.rate.isSlow() {
		// An offset that rose without real drift must not look like a queue. This
		// link has unqueued samples that undo the adjustment.
		l.roundTrip.adjustLeast(maxDrift)
	}
	l.clockOffset, l.lastAckTime = offset, sendTime+offset
	l.recordPause(now, sample-offset)
	l.ackReadDelay = trackPeak(l.ackReadDelay, min(sample-offset, maxDriverDelay))
}

func (l *linkModel) recordArrival(now time.Duration, ack protocol.Ack) {
	last, start := l.log.findWrite(ack.ByteCount)
	end := ack.ByteCount
	arrival := max(ack.ReceiveTime+l.clockOffset, last.sendTime)
	sample := roundTripSample{duration: arrival - last.sendTime, byteCount: int(end - start)}
	if l.ackedBytes == 0 {
		l.firstFlightBytes = l.sentBytes
		l.roundTrip.setLeast(now, sample)
		l.rate.setLowerBound(int(end), arrival-l.log.getWrite(0).sendTime)
		l.capacity.addDelivery(&l.log, delivery{endOffset: end, arrivalTime: arrival, burstBytes: burstBytes})
	} else {
		unqueued := start == l.unqueuedOffset && start >= l.ackedBytes
		l.roundTrip.addSample(now, sample, unqueued, &l.rate)
		l.roundTrip.verified = l.roundTrip.verified || l.wasIdle && l.unqueuedOffset > 0 && end > l.unqueuedOffset
		l.updateRate(now, end, arrival)
	}
	l.roundTrip.checkLimit(now, &l.rate)
	l.roundTrip.limitTransferTime(min(l.rate.current, l.rate.sustained))
	l.log.removeWrites(end)
	l.flights.recordAck(end)
	l.ackedBytes, l.receiveTime = end, ack.ReceiveTime
}

func (l *linkModel) updateRate(now time.Duration, endOffset uint64, arrival time.Duration) {
	sample := l.measureRate(endOffset, arrival)
	l.updateCapacity(now, endOffset, arrival, sample.busyTime)
	if !l.rate.isMeasured() {
		// A gap between the first two writes looks like an idle link even if the first
		// was queued behind an earlier connection. The next sample has no such gap.
		if sample.elapsed-sample.busyTime > minBusyTime && endOffset < l.sentBytes {
			l.rate.setLowerBound(int(endOffset-l.ackedBytes), sample.elapsed)
			return
		}
		// The first sample and the round trip's transfer time depend on each other.
		// The iteration approaches the rate from below.
		for range firstSampleIterations {
			l.roundTrip.limitTransferTime(sample.byteRate)
			sample = l.measureRate(endOffset, arrival)
		}
	}
	// A link that keeps up delivers at the stream's rate, whatever its own. Jitter or
	// a longer route would make that rate look like the link's limit.
	last, _ := l.log.findWrite(endOffset)
	queueTime := arrival - last.sendTime - l.roundTrip.least.duration
	l.updateBusyRate(sample, endOffset, queueTime)
	if l.ackInterval >= fastAckInterval && sample.deliveryRate > dipRatio*l.rate.streamRate &&
		queueTime < fastLinkDelayTolerance {
		sample.busyTime, sample.upperBound = 0, maxByteRate
	}
	// Without an idle link, a sudden rise cannot be told from an overstated round trip.
	provenRate := max(l.rate.current, sample.deliveryRate)
	if !l.roundTrip.verified && l.rate.isSlow() && sample.byteRate > maxUnverifiedRise*provenRate {
		sample.byteRate, l.needsIdle = provenRate, !l.wasIdle || l.unqueuedOffset == 0
	}
	// Nor can it be from a few bytes, on a link that has been slow for a while.
	if l.rate.deficitTime >= fastLinkEvidence && endOffset-l.ackedBytes < burstBytes {
		sample.byteRate = min(sample.byteRate, maxUnverifiedRise*provenRate)
	}
	sample.byteRate = l.limitBurst(now, sample.byteRate)
	l.recordPause(now, l.rate.addSample(sample))
	l.restoreRates(sample.byteRate)
}

// measureRate returns the least rate at which the queue model delivers the bytes
// up to endOffset by arrival. Each write bounds it: the bytes from that write on
// could start neither before it was sent nor before the previous arrival.
func (l *linkModel) measureRate(endOffset uint64, arrival time.Duration) rateSample {
	sample := rateSample{elapsed: max(arrival-l.getLastArrivalTime(), timingNoise)}
	sample.deliveryRate = float64(endOffset-l.ackedBytes) / sample.elapsed.Seconds()
	certainTime := l.roundTrip.getCertainTransferTime()
	for index, start := 0, l.ackedBytes; start < endOffset; index++ {
		sent, byteCount := l.log.getWrite(index), float64(endOffset-start)
		busyTime := min(max(arrival-sent.sendTime-l.roundTrip.least.duration, 0)+certainTime+timingNoise, sample.elapsed)
		if rate := byteCount / min(busyTime+l.roundTrip.transferTime-certainTime, sample.elapsed).Seconds(); rate > sample.byteRate {
			sample.byteRate, sample.busyTime = rate, busyTime
		}
		sample.upperBound = max(sample.upperBound, byteCount/busyTime.Seconds())
		start = sent.endOffset
	}
	return sample
}
