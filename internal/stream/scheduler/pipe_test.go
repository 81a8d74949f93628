package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// These describe the send queue of package fanout. Frames with minSharedMarkTime left share
// one check if their deadlines are within markSpan.
const (
	deadlineMargin    = 30 * millisecond
	minSharedMarkTime = 1300 * millisecond
	markSpan          = 250 * millisecond
)

// record is a TLS record in transit.
type record struct {
	sendTime, arrivalTime time.Duration
	endOffset             int64
	// deadline is that of the frame that it completes, or 0.
	deadline     time.Duration
	chunk        []byte
	delivery     *protocol.Delivery
	announcement *protocol.Deadline
	ack          protocol.Ack
}

// pipe is one direction of a connection.
type pipe struct {
	*tcplink.Connection
	writtenBytes  int64
	hasShortQueue bool
	pathDelay     time.Duration
	// prefixBytes precede the next record in its write.
	prefixBytes int
	// TCP has delivered records[:receivedCount], and the receiver reads each at its arrivalTime.
	records       []record
	receivedCount int
	// frameEnds are the records that complete a frame and that TCP may still transmit.
	frameEnds []record
}

// announceDeadline puts a Deadline message into the first packet of the next record.
func (p *pipe) announceDeadline(deadline time.Duration) {
	p.prefixBytes = deadlineMessageSize + tlsRecordOverhead
	p.records = append(p.records, record{
		announcement: &protocol.Deadline{Time: deadline}, endOffset: p.writtenBytes + int64(p.prefixBytes),
	})
}

func (p *pipe) writeRecord(now time.Duration, size int, written record) {
	p.writtenBytes, p.prefixBytes = p.Write(now, p.prefixBytes+size+tlsRecordOverhead), 0
	written.sendTime, written.endOffset = now, p.writtenBytes
	p.records = append(p.records, written)
	last := len(p.frameEnds) - 1
	switch {
	case written.deadline == 0:
	case last >= 0 && written.deadline-now > minSharedMarkTime && written.deadline-p.frameEnds[last].deadline < markSpan:
		p.frameEnds[last].endOffset = written.endOffset
	default:
		p.frameEnds = append(p.frameEnds, written)
	}
}

// runTCP adds drawDelay to the arrival of each write.
func (p *pipe) runTCP(now time.Duration, drawDelay func() time.Duration) {
	for receivedBytes := p.Advance(now); p.receivedCount < len(p.records) && p.records[p.receivedCount].endOffset <= receivedBytes; p.receivedCount++ {
		received := &p.records[p.receivedCount]
		received.arrivalTime = now
		if received.announcement == nil {
			received.arrivalTime += drawDelay()
		}
	}
}

func (p *pipe) getArrivalTime() time.Duration {
	if p.receivedCount == 0 {
		return Never
	}
	return p.records[0].arrivalTime
}

func (p *pipe) readRecord() (read record) {
	read, p.records, p.receivedCount = p.records[0], p.records[1:], p.receivedCount-1
	return read
}

// holdsExpiredFrame reports whether the driver resets the connection, because TCP could still transmit a
// part of a frame too late. A retransmission counts only on a short queue.
func (p *pipe) holdsExpiredFrame(now time.Duration) bool {
	dueDeadline := now + deadlineMargin + p.pathDelay
	for ; len(p.frameEnds) > 0 && p.frameEnds[0].deadline <= dueDeadline; p.frameEnds = p.frameEnds[1:] {
		finalOffset := p.CountTransmittedBytes()
		pendingBytes, heldBytes := p.CountUnacknowledgedBytes()
		if p.hasShortQueue && heldBytes > 0 {
			finalOffset = p.writtenBytes - int64(pendingBytes+heldBytes)
		}
		if p.frameEnds[0].endOffset > finalOffset {
			return true
		}
	}
	return false
}
