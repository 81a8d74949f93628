package scheduler

import (
	"slices"
	"time"
)

const (
	segmentSize = 1448
	// packetOverhead is the Ethernet, IP and TCP headers, which a token bucket counts.
	packetOverhead = 66
	// minRetransmissionTimeout is Linux's.
	minRetransmissionTimeout = 200 * millisecond
	// windowReduction is cubic's.
	windowReduction = 0.7
)

// tokenBucket describes a bottleneck like Linux's TBF. It passes burstBytes at any
// speed, and drops the packets that find more than that and link.Profile.Queue queued.
type tokenBucket struct {
	burstBytes int
	// ignoresLoss keeps the congestion window after a loss, as bbr does.
	ignoresLoss bool
}

// segment is a TCP segment that is not yet cumulatively acknowledged.
type segment struct {
	size, endOffset int
	// arrivalTime is Never until a transmission has entered the queue.
	arrivalTime time.Duration
	// feedbackTime is when the sender learns the fate of the latest transmission, or 0.
	feedbackTime time.Duration
}

// tailDropPath is a TCP sender with selective acknowledgements in front of a tokenBucket.
type tailDropPath struct {
	tokenBucket
	byteRate       float64
	rtt, queueTime time.Duration
	// The queue is empty at drainTime, and the bucket full at refillTime. Both outlive a connection.
	drainTime, refillTime time.Duration

	segments                  []segment
	writtenBytes              int
	window, slowStartLimit    float64 // in segments
	recoveryEndTime, wakeTime time.Duration
	hasUnreportedLoss         bool
	// The viewer can read the first deliveredBytes at deliveryTime.
	deliveredBytes int
	deliveryTime   time.Duration
}

func (p *tailDropPath) resetConnection() {
	p.segments, p.writtenBytes, p.deliveredBytes, p.wakeTime = nil, 0, 0, Never
	p.window, p.slowStartLimit, p.hasUnreportedLoss = tcpInitialWindow/segmentSize, 1000, false
}

// writeRecord returns the offset of the record's end.
func (p *tailDropPath) writeRecord(now time.Duration, size int) int {
	for ; size > 0; size -= segmentSize {
		p.writtenBytes += min(size, segmentSize)
		p.segments = append(p.segments, segment{size: min(size, segmentSize), endOffset: p.writtenBytes, arrivalTime: Never})
	}
	p.wakeTime = now
	return p.writtenBytes
}

// runSender transmits what the window allows, and sets the arrival times that this
// decides in downlink.
func (p *tailDropPath) runSender(now time.Duration, downlink []event) {
	inFlightCount := p.readFeedback(now)
	for index := range p.segments {
		if next := &p.segments[index]; next.arrivalTime == Never && next.feedbackTime == 0 && inFlightCount < int(p.window) {
			p.transmitSegment(now, next)
			inFlightCount++
		}
	}
	p.wakeTime = Never
	for _, sent := range p.segments {
		if sent.feedbackTime != 0 {
			p.wakeTime = min(p.wakeTime, sent.feedbackTime)
		}
		if sent.endOffset-sent.size != p.deliveredBytes || sent.arrivalTime == Never {
			continue
		}
		p.deliveredBytes, p.deliveryTime = sent.endOffset, max(p.deliveryTime, sent.arrivalTime)
		if index := slices.IndexFunc(downlink, func(record event) bool { return record.endOffset == sent.endOffset }); index >= 0 {
			downlink[index].arrivalTime = p.deliveryTime
		}
	}
}

func (p *tailDropPath) readFeedback(now time.Duration) (inFlightCount int) {
	windowLimited := 2*len(p.segments) > int(p.window)
	for index := range p.segments {
		sent := &p.segments[index]
		switch {
		case sent.feedbackTime > now:
			inFlightCount++
			continue
		case sent.feedbackTime == 0:
		case sent.arrivalTime == Never:
			if now >= p.recoveryEndTime && !p.ignoresLoss {
				p.window, p.recoveryEndTime = max(p.window*windowReduction, 2), now+p.rtt+p.queueTime
			}
			p.slowStartLimit, p.hasUnreportedLoss = p.window, true
		case windowLimited && p.window < p.slowStartLimit:
			p.window++
		case windowLimited && !p.ignoresLoss:
			p.window += 1 / p.window
		}
		sent.feedbackTime = 0
	}
	p.segments = slices.DeleteFunc(p.segments, func(sent segment) bool { return sent.feedbackTime == 0 && sent.endOffset <= p.deliveredBytes })
	return inFlightCount
}

func (p *tailDropPath) transmitSegment(now time.Duration, next *segment) {
	burstTime := divideByRate(p.burstBytes, p.byteRate)
	refillTime := max(p.refillTime, now) + divideByRate(next.size+packetOverhead, p.byteRate)
	departureTime := max(refillTime-burstTime, now)
	if departureTime-now > p.queueTime+burstTime {
		next.feedbackTime = now + minRetransmissionTimeout + 2*(p.rtt+p.queueTime)
		return
	}
	p.drainTime, p.refillTime = departureTime, refillTime
	next.arrivalTime, next.feedbackTime = departureTime+p.rtt/2, departureTime+p.rtt
	// The acknowledgement of this segment reveals every earlier loss.
	for index := range p.segments {
		if lost := &p.segments[index]; lost.arrivalTime == Never {
			lost.feedbackTime = min(lost.feedbackTime, next.feedbackTime)
		}
	}
}
