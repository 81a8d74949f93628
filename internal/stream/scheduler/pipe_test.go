package scheduler

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// record is a TLS record in transit.
type record struct {
	sendTime, arrivalTime time.Duration
	endOffset             int64
	// deadline is that of the frame that it completes, or 0.
	deadline time.Duration
	chunk    []byte
	delivery *protocol.Delivery
	ack      protocol.Ack
}

// pipe is one direction of a connection.
type pipe struct {
	*tcplink.Connection
	writtenBytes int64
	// TCP has delivered records[:receivedCount], and the receiver reads each at its arrivalTime.
	records       []record
	receivedCount int
}

func (p *pipe) writeRecord(now time.Duration, size int, written record) {
	p.writtenBytes = p.Write(now, size+tlsRecordOverhead)
	written.sendTime, written.endOffset = now, p.writtenBytes
	p.records = append(p.records, written)
}

// runTCP adds drawDelay to the arrival of each record.
func (p *pipe) runTCP(now time.Duration, drawDelay func() time.Duration) {
	for receivedBytes := p.Advance(now); p.receivedCount < len(p.records) && p.records[p.receivedCount].endOffset <= receivedBytes; p.receivedCount++ {
		p.records[p.receivedCount].arrivalTime = now + drawDelay()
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

// holdsExpiredFrame reports whether the end of a frame has not left the sender by its deadline.
func (p *pipe) holdsExpiredFrame(now time.Duration) bool {
	return slices.ContainsFunc(p.records, func(r record) bool {
		return r.deadline != 0 && r.deadline <= now && r.endOffset > p.CountTransmittedBytes()
	})
}
