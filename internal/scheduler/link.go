package scheduler

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const sendLogSize = 32

var (
	rateTimeConstant = 150 * time.Millisecond
	timingNoise      = 2 * time.Millisecond
	minSaturatedTime = 40 * time.Millisecond
	outageGap        = 500 * time.Millisecond
)

const (
	minByteRate = 1000.0
	maxByteRate = 1e10
	// clockDriftDivisor allows two clocks to diverge by 500 ppm.
	clockDriftDivisor = 2000
	maxDriverDelay    = 300 * time.Millisecond
)

// sendRecord is a run of bytes handed to the driver at one time.
type sendRecord struct {
	endOffset uint64
	sendTime  time.Duration
}

// linkModel estimates a connection's path as one FIFO queue with a rate and a
// round-trip time.
type linkModel struct {
	sentBytes, ackedBytes uint64
	byteRate              float64
	roundTrip             time.Duration
	drainTime             time.Duration
	ackDueTime            time.Duration
	ackInterval           time.Duration
	ackReadDelay          time.Duration
	lastAckTime           time.Duration
	logStart, logLength   uint8
	ackCount              uint8
	afterGap              bool
	saturated             bool

	roundTripBytes                            int
	recordSize, reportedBytes, logStartOffset uint64
	clockOffset                               time.Duration
	receiveTime                               time.Duration
	sampleTime                                time.Duration
	log                                       [sendLogSize]sendRecord
}

func (l *linkModel) getRecord(index uint8) *sendRecord { return &l.log[(l.logStart+index)%sendLogSize] }

func (l *linkModel) getTransferTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * float64(time.Second) / l.byteRate)
}

func (l *linkModel) countBytesInFlight() int { return int(l.sentBytes - l.ackedBytes) }

func (l *linkModel) recordSend(now time.Duration, byteCount int) {
	if l.logLength == 0 {
		l.drainTime = now + l.roundTrip
		l.setAckDueTime(l.drainTime, byteCount)
	}
	l.sentBytes += uint64(byteCount)
	l.drainTime = max(l.drainTime, now+l.roundTrip) + l.getTransferTime(byteCount)
	if l.logLength > 0 && l.getRecord(l.logLength-1).sendTime == now {
		l.logLength--
	} else if l.logLength == sendLogSize {
		l.compactLog()
	}
	*l.getRecord(l.logLength) = sendRecord{endOffset: l.sentBytes, sendTime: now}
	l.logLength++
}

// compactLog merges the two neighbouring records that are closest in time.
func (l *linkModel) compactLog() {
	closest, closestGap := uint8(0), Never
	for index := range l.logLength - 1 {
		if gap := l.getRecord(index+1).sendTime - l.getRecord(index).sendTime; gap < closestGap {
			closest, closestGap = index, gap
		}
	}
	l.getRecord(closest + 1).sendTime = l.getRecord(closest).sendTime
	l.logLength--
	for index := closest; index < l.logLength; index++ {
		*l.getRecord(index) = *l.getRecord(index + 1)
	}
}

func (l *linkModel) setAckDueTime(start time.Duration, byteCount int) {
	l.ackDueTime = max(start+l.getTransferTime(min(byteCount, protocol.MaxMessageSize)), l.lastAckTime+l.ackInterval) + l.ackReadDelay
}

func (l *linkModel) getOverdueTime(now time.Duration) time.Duration {
	if l.logLength == 0 {
		return 0
	}
	return max(now-l.ackDueTime, 0)
}

func (l *linkModel) getQueueTime(now time.Duration) time.Duration {
	if l.logLength == 0 {
		return 0
	}
	return max(l.drainTime-now-l.roundTrip, 0)
}

func (l *linkModel) handleAck(now time.Duration, ack protocol.Ack) error {
	if ack.ByteCount > l.sentBytes || ack.ByteCount < l.reportedBytes {
		return protocol.Errorf(protocol.CodeBadAck, "acknowledgement has byte_count %d; expected %d (already acknowledged) to %d (sent)",
			ack.ByteCount, l.reportedBytes, l.sentBytes)
	}
	l.reportedBytes = ack.ByteCount
	if ack.ByteCount <= l.ackedBytes {
		l.lastAckTime = min(ack.ReceiveTime+ack.Delay+l.clockOffset, now)
		l.predictDrainTime(l.receiveTime + l.clockOffset)
		return nil
	}
	ack.ByteCount = l.roundUpToRecord(ack.ByteCount)
	ack.Delay = max(ack.Delay, 0)
	offset := now - ack.ReceiveTime - ack.Delay
	if l.ackCount == 0 {
		l.clockOffset = offset
	}
	previousOffset := l.clockOffset
	l.clockOffset = min(offset, l.clockOffset+max(now-l.lastAckTime, 0)/clockDriftDivisor)
	if l.ackCount < 255 {
		l.roundTrip = max(l.roundTrip+l.clockOffset-previousOffset, 0)
	}
	l.ackReadDelay = trackPeak(l.ackReadDelay, offset-l.clockOffset)
	arrival := ack.ReceiveTime + l.clockOffset
	l.updateRoundTrip(ack.ByteCount, arrival)
	l.updateRate(ack.ByteCount, arrival)
	for l.logLength > 0 && l.getRecord(0).endOffset <= ack.ByteCount {
		l.logStartOffset = l.getRecord(0).endOffset
		l.logStart, l.logLength = (l.logStart+1)%sendLogSize, l.logLength-1
	}
	l.ackedBytes, l.receiveTime, l.lastAckTime = ack.ByteCount, ack.ReceiveTime, arrival+ack.Delay
	l.ackCount = min(l.ackCount, 254) + 1
	l.predictDrainTime(arrival)
	return nil
}

func trackPeak(peak, sample time.Duration) time.Duration {
	return min(max(sample, peak-peak/16), maxDriverDelay)
}

func (l *linkModel) updateRoundTrip(ackedBytes uint64, arrival time.Duration) {
	index, start := uint8(0), l.ackedBytes
	for ; l.getRecord(index).endOffset < ackedBytes; index++ {
		start = l.getRecord(index).endOffset
	}
	if sample := max(arrival-l.getRecord(index).sendTime, 0); l.ackCount == 0 || sample < l.roundTrip {
		l.roundTrip, l.roundTripBytes = sample, int(ackedBytes-start)
	}
}

func (l *linkModel) updateRate(ackedBytes uint64, arrival time.Duration) {
	previousArrival := l.receiveTime + l.clockOffset
	padding := min(l.getTransferTime(l.roundTripBytes), l.roundTrip)
	if l.ackCount == 0 {
		previousArrival, padding = l.getRecord(0).sendTime, l.roundTrip
	}
	var sample float64
	var busyTime time.Duration
	var backlogged bool
	for index, start := uint8(0), l.ackedBytes; start < ackedBytes; index++ {
		record := l.getRecord(index)
		duration := max(arrival-max(previousArrival, record.sendTime+l.roundTrip-padding-timingNoise), timingNoise)
		if rate := float64(ackedBytes-start) / duration.Seconds(); rate > sample {
			sample, busyTime, backlogged = rate, duration, record.sendTime+l.roundTrip <= previousArrival+timingNoise
		}
		start = record.endOffset
	}
	l.saturated = backlogged || busyTime-padding > minSaturatedTime
	elapsed := max(arrival-previousArrival, timingNoise)
	isGap := busyTime > outageGap && sample < l.byteRate/3 && !l.afterGap && l.ackCount > 1
	l.afterGap = isGap
	switch {
	case l.ackCount == 0:
		l.byteRate = sample
	case isGap:
		l.byteRate *= 0.7
	case l.saturated || sample > l.byteRate:
		weight := float64(elapsed) / float64(elapsed+l.sampleTime)
		if l.saturated && busyTime > minSaturatedTime {
			l.byteRate = min(l.byteRate, 2*sample)
		}
		l.byteRate += weight * (sample - l.byteRate)
		l.sampleTime = min(l.sampleTime+elapsed, rateTimeConstant)
	}
	l.byteRate = min(max(l.byteRate, minByteRate), maxByteRate)
}

func (l *linkModel) predictDrainTime(arrival time.Duration) {
	l.drainTime = arrival
	start := l.ackedBytes
	for index := range l.logLength {
		record := l.getRecord(index)
		l.drainTime = max(l.drainTime, record.sendTime+l.roundTrip)
		if index == 0 {
			l.setAckDueTime(l.drainTime, int(record.endOffset-start))
		}
		l.drainTime = max(l.drainTime+l.getTransferTime(int(record.endOffset-start)), l.lastAckTime)
		start = record.endOffset
	}
}

func (l *linkModel) roundUpToRecord(offset uint64) uint64 {
	if l.recordSize == 0 {
		return offset
	}
	index, start := uint8(0), l.logStartOffset
	for ; l.getRecord(index).endOffset < offset; index++ {
		start = l.getRecord(index).endOffset
	}
	return min(start+(offset-start+l.recordSize-1)/l.recordSize*l.recordSize, l.getRecord(index).endOffset)
}
