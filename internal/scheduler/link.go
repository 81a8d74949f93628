package scheduler

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// clockDriftDivisor allows the subscriber's clock to drift by 500 ppm.
	clockDriftDivisor = 5000
	// maxDriverDelay bounds the lateness of the driver that is compensated.
	maxDriverDelay = 300 * time.Millisecond
	// peakDecayDivisor halves a remembered peak in 11 samples.
	peakDecayDivisor = 16
	// roundTripWindow is how soon a longer route is recognized as such.
	roundTripWindow = 2 * time.Second
)

// linkModel estimates a connection's path as one first-in, first-out queue with
// a rate and a round-trip time.
//
// The arrival time of a byte is defined on the server's clock, as the time at
// which an immediate acknowledgement of it would be back. That needs no
// synchronized clocks, and it is the time that a viewer compares with the deadline.
type linkModel struct {
	sentBytes, ackedBytes uint64
	rate                  rateEstimator
	// roundTrip is the least time from a send to its arrival. It includes the
	// transfer of roundTripBytes, which took at most roundTripTransfer.
	roundTrip, roundTripTransfer time.Duration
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
	// queueDelay is how long the latest acknowledged byte was queued.
	queueDelay time.Duration
	// idleOffset is where the latest write begins that found nothing in flight.
	idleOffset          uint64
	idleTime, idleQueue time.Duration

	// The remaining fields are used only when an acknowledgement arrives.
	recordSize uint64
	// reportedBytes is ackedBytes before rounding up to a record.
	reportedBytes uint64
	// clockOffset translates the subscriber's clock into arrival times.
	clockOffset time.Duration
	// receiveTime is the subscriber's clock when it received ackedBytes.
	receiveTime    time.Duration
	roundTripBytes int
	roundTripTime  time.Duration
	idleSample     roundTripSample

	log sendLog
}

func (l *linkModel) countBytesInFlight() int { return int(l.sentBytes - l.ackedBytes) }

// getPropagationTime returns the round trip of a message of no size.
func (l *linkModel) getPropagationTime() time.Duration {
	return min(l.roundTrip-l.roundTripTransfer, time.Second)
}

// getQueueTime returns how long a byte sent now is predicted to wait for the link.
func (l *linkModel) getQueueTime(now time.Duration) time.Duration {
	return max(l.drainTime-now-l.getPropagationTime(), 0)
}

// getOverdueTime returns by how much the next acknowledgement is late.
func (l *linkModel) getOverdueTime(now time.Duration) time.Duration {
	if l.sentBytes == l.ackedBytes {
		return 0
	}
	return max(now-l.ackDueTime, 0)
}

func (l *linkModel) recordSend(now time.Duration, byteCount int) {
	l.predictArrival(now, byteCount, l.sentBytes == l.ackedBytes)
	if l.sentBytes == l.ackedBytes {
		l.idleOffset, l.idleTime, l.idleQueue = l.sentBytes, now, 0
	}
	l.sentBytes += uint64(byteCount)
	l.log.appendWrite(now, l.sentBytes)
}

// predictArrival advances drainTime by one write. The oldest write in flight also
// determines when an acknowledgement is due.
func (l *linkModel) predictArrival(sendTime time.Duration, byteCount int, oldest bool) {
	start := max(l.drainTime, sendTime+l.getPropagationTime())
	if oldest {
		firstRecord := start + l.rate.getTransferTime(min(byteCount, protocol.MaxMessageSize))
		l.ackDueTime = max(firstRecord, l.lastAckTime+l.ackInterval) + l.ackReadDelay
	}
	l.drainTime = start + l.rate.getTransferTime(byteCount)
}

func (l *linkModel) handleAck(now time.Duration, ack protocol.Ack) error {
	if ack.ByteCount > l.sentBytes || ack.ByteCount < l.reportedBytes {
		return protocol.Errorf(protocol.CodeBadAck, "acknowledgement has byte_count %d; expected %d (already acknowledged) to %d (sent)",
			ack.ByteCount, l.reportedBytes, l.sentBytes)
	}
	if ack.ByteCount == l.reportedBytes {
		return nil
	}
	l.reportedBytes = ack.ByteCount
	l.updateClockOffset(now, ack.ReceiveTime+max(ack.Delay, 0))
	if ack.ByteCount > l.ackedBytes {
		l.recordArrival(now, ack)
	}
	l.drainTime = min(l.receiveTime+l.clockOffset, now)
	for index, start := 0, l.ackedBytes; index < l.log.length; index++ {
		pending := l.log.getWrite(index)
		l.predictArrival(pending.sendTime, int(pending.endOffset-start), index == 0)
		start = pending.endOffset
	}
	return nil
}

// updateClockOffset takes the fastest acknowledgement as the one without extra
// delay. sendTime is on the subscriber's clock.
func (l *linkModel) updateClockOffset(now, sendTime time.Duration) {
	sample := now - sendTime
	if l.ackedBytes == 0 {
		l.clockOffset = sample
	}
	offset := min(sample, l.clockOffset+max(now-l.lastAckTime, 0)/clockDriftDivisor)
	if l.ackedBytes > 0 && !l.rate.isSlow() {
		l.roundTrip += max(now-l.lastAckTime, 0) / clockDriftDivisor
	}
	if correction := l.clockOffset - offset; correction > timingNoise {
		// Every earlier acknowledgement was delayed, and its round trip overstated.
		l.roundTrip = max(l.roundTrip-correction, 0)
		l.roundTripTransfer = min(l.roundTripTransfer, l.roundTrip)
	}
	l.clockOffset, l.lastAckTime = offset, sendTime+offset
	l.ackReadDelay = trackPeak(l.ackReadDelay, sample-offset)
}

func trackPeak(peak, sample time.Duration) time.Duration {
	return min(max(sample, peak-peak/peakDecayDivisor), maxDriverDelay)
}

func (l *linkModel) recordArrival(now time.Duration, ack protocol.Ack) {
	last, start := l.log.findWrite(ack.ByteCount)
	end := ack.ByteCount
	if l.recordSize > 0 {
		// A subscriber that read one message of a record has received all of it.
		end = min(start+(end-start+l.recordSize-1)/l.recordSize*l.recordSize, last.endOffset)
	}
	arrival := max(ack.ReceiveTime+l.clockOffset, last.sendTime)
	l.updateRoundTrip(now, roundTripSample{arrival - last.sendTime, int(end - start)}, l.ackedBytes <= l.idleOffset && start == l.idleOffset && l.idleQueue < minRoundTripRise)
	l.queueDelay = arrival - last.sendTime - l.roundTrip
	if l.ackedBytes == 0 {
		l.rate.setLowerBound(int(end), arrival-l.log.getWrite(0).sendTime)
	} else {
		if l.rate.sampledTime == 0 {
			l.refineRoundTripTransfer(end, arrival)
		}
		l.rate.addSample(l.measureRate(end, arrival))
	}
	l.roundTripTransfer = min(l.roundTripTransfer, l.rate.getTransferTime(l.roundTripBytes))
	l.log.removeWrites(end)
	l.ackedBytes, l.receiveTime = end, ack.ReceiveTime
}

type roundTripSample struct {
	duration  time.Duration
	byteCount int
}

func (l *linkModel) updateRoundTrip(now time.Duration, sample roundTripSample, wasIdle bool) {
	previousIdle := l.idleSample
	if wasIdle {
		l.idleSample = sample
	}
	switch {
	case l.ackedBytes == 0:
		l.roundTrip, l.roundTripTransfer, l.roundTripBytes, l.roundTripTime = sample.duration, sample.duration, sample.byteCount, now
		return
	case sample.duration < l.roundTrip:
		if l.rate.sampledTime > 0 {
			sample.byteCount = max(sample.byteCount, l.roundTripBytes-int((l.roundTrip-sample.duration).Seconds()*l.rate.current))
		}
	case !wasIdle || now-l.roundTripTime < roundTripWindow:
		return
	default:
		if previousIdle.duration < sample.duration {
			sample = previousIdle
		}
		if sample.duration-l.rate.getTransferTime(sample.byteCount) < l.roundTrip+minRoundTripRise {
			return
		}
	}
	l.roundTrip, l.roundTripBytes, l.roundTripTime = sample.duration, sample.byteCount, now
	l.roundTripTransfer = min(sample.duration, l.rate.getTransferTime(sample.byteCount))
}

// measureRate returns the least rate at which the queue model delivers the bytes
// up to endOffset by arrival. Each write bounds it: the bytes from that write on
// could start neither before it was sent nor before the previous arrival.
func (l *linkModel) measureRate(endOffset uint64, arrival time.Duration) rateSample {
	previousArrival := l.receiveTime + l.clockOffset
	sample := rateSample{elapsed: max(arrival-previousArrival, timingNoise)}
	for index, start := 0, l.ackedBytes; start < endOffset; index++ {
		sent, byteCount := l.log.getWrite(index), float64(endOffset-start)
		delay := arrival - sent.sendTime - l.roundTrip + timingNoise
		busyTime := min(max(delay, timingNoise), sample.elapsed)
		if rate := byteCount / min(busyTime+l.roundTripTransfer, sample.elapsed).Seconds(); rate > sample.byteRate {
			sample.byteRate, sample.busyTime = rate, busyTime
		}
		sample.upperBound = max(sample.upperBound, byteCount/busyTime.Seconds())
		start = sent.endOffset
	}
	return sample
}

// refineRoundTripTransfer solves for the first rate sample and roundTripTransfer,
// which depend on each other. The iteration approaches the rate from below.
func (l *linkModel) refineRoundTripTransfer(endOffset uint64, arrival time.Duration) {
	const iterationCount = 3
	for range iterationCount {
		l.roundTripTransfer = min(l.roundTripTransfer, divideByRate(l.roundTripBytes, l.measureRate(endOffset, arrival).byteRate))
	}
}
