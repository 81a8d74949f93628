package tcplink

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// These are Linux's values.
const (
	initialWindow            = 10
	minRetransmissionTimeout = 200 * time.Millisecond
	maxBackoffCount          = 9
)

type segmentState uint8

const (
	stateInFlight segmentState = iota
	stateLost
	stateAcked // selectively or cumulatively
)

type segment struct {
	endOffset int64
	size      int
	state     segmentState
	// packetNumber identifies its latest transmission.
	packetNumber int
	isReceived   bool
}

// deliveryState is a sender's progress. A rate sample is the difference of two.
type deliveryState struct {
	segmentCount int
	// ackTime and sendTime are those of the latest acknowledged packet.
	ackTime, sendTime time.Duration
}

// packet is one transmission of a segment.
type packet struct {
	number, segmentIndex           int
	sendTime, arrivalTime, ackTime time.Duration
	delivered                      deliveryState // at sendTime
	isApplicationLimited           bool
}

type arrival struct {
	time         time.Duration
	segmentIndex int
}

// Connection is an established TCP connection with selective acknowledgements, time-based loss
// detection, tail loss probes and retransmission timeouts. Its send buffer and the
// receiver's window are unlimited.
type Connection struct {
	link       *Link
	controller controller

	writtenBytes, transmittedBytes, receivedBytes int64
	// segments starts at firstIndex, the first one that is not acknowledged. The receiver waits for receiveIndex.
	segments                 []segment
	firstIndex, receiveIndex int
	stateCounts              [stateAcked + 1]int
	// packets holds the transmissions whose fate the sender does not know.
	packets     []packet
	packetCount int
	arrivals    []arrival

	delivered deliveryState
	// Packets are application-limited until delivered.segmentCount exceeds limitedUntil.
	limitedUntil int
	// Loss recovery lasts until firstIndex reaches recoveryEndIndex.
	recoveryEndIndex int

	smoothedRoundTrip, roundTripDeviation time.Duration
	nextSendTime, timerStart              time.Duration
	// maxPacingRate and burstTime are 0 or set by SetMaxPacingRate.
	maxPacingRate float64
	burstTime     time.Duration
	// The current offload packet has offloadBytes so far. Pacing allows the next one at pacedTime.
	offloadBytes int
	pacedTime    time.Duration
	// timeoutCount counts the timeouts since the last acknowledgement. The first is a tail loss probe.
	timeoutCount int
	wakeTime     time.Duration
	isStopped    bool
}

// Connect returns a connection whose handshake ended at now.
func (l *Link) Connect(now time.Duration) *Connection {
	roundTrip := max(l.config.Profile.RTT, time.Microsecond)
	c := &Connection{link: l, smoothedRoundTrip: roundTrip, roundTripDeviation: roundTrip / 2, nextSendTime: now, wakeTime: Never}
	c.controller = newCubic(initialWindow)
	c.SetAlgorithm(now, l.config.Algorithm)
	return c
}

// SetAlgorithm starts BBR or Cubic anew with the current window, as the socket option TCP_CONGESTION does.
func (c *Connection) SetAlgorithm(now time.Duration, algorithm Algorithm) {
	c.Advance(now)
	window := float64(c.controller.getWindow())
	if c.controller = newCubic(window); algorithm == BBR {
		c.controller = &bbr{
			random: c.link.random, window: window, pacingRate: startupGain * window / c.smoothedRoundTrip.Seconds(),
			minRoundTrip: c.link.config.Profile.RTT, minRoundTripTime: now,
		}
	}
	c.nextSendTime = max(c.nextSendTime, now)
	c.updateWakeTime()
}

// SetMaxPacingRate limits the bytes per second, as the socket option SO_MAX_PACING_RATE does, and
// the offload packets to burstTime at that rate, or two segments. With a byteRate of 0 there is no limit.
func (c *Connection) SetMaxPacingRate(byteRate float64, burstTime time.Duration) {
	c.maxPacingRate, c.burstTime = byteRate, burstTime
}

// GetRoundTrip returns the smoothed round-trip time.
func (c *Connection) GetRoundTrip() time.Duration { return c.smoothedRoundTrip }

// Write appends byteCount bytes to the stream, and returns the stream's length. It changes WakeTime.
func (c *Connection) Write(now time.Duration, byteCount int) (endOffset int64) {
	c.Advance(now)
	if c.transmittedBytes == c.writtenBytes && c.hasWindow() {
		c.limitedUntil = c.delivered.segmentCount + c.stateCounts[stateInFlight]
	}
	if c.writtenBytes += int64(byteCount); c.link.config.Algorithm == Proxy {
		c.arrivals = append(c.arrivals, arrival{c.link.enqueueBytes(now, byteCount), c.appendSegment(byteCount, stateAcked)})
	}
	c.nextSendTime = max(c.nextSendTime, now)
	c.updateWakeTime()
	return c.writtenBytes
}

// StopSending resets the sender. The packets that are on the link still arrive.
func (c *Connection) StopSending() {
	c.isStopped = true
	c.updateWakeTime()
}

// WakeTime returns the time of the next event, or Never. Call Advance then.
func (c *Connection) WakeTime() time.Duration { return c.wakeTime }

// Advance runs the events up to now, and returns how many bytes of the stream the receiver can have read.
func (c *Connection) Advance(now time.Duration) (receivedBytes int64) {
	for ; c.wakeTime <= now && c.wakeTime < Never; c.updateWakeTime() {
		switch ackIndex, ackTime := c.findNextAck(); c.wakeTime {
		case c.getArrivalTime():
			c.receivePacket()
		case ackTime:
			c.handleAck(ackTime, ackIndex)
		case c.getSendTime():
			c.transmitSegment(c.wakeTime, c.selectSegment())
		default:
			c.handleTimeout(c.wakeTime)
		}
	}
	return c.receivedBytes
}

// CountTransmittedBytes returns how many bytes of the stream have left the sender at least once.
func (c *Connection) CountTransmittedBytes() int64 { return c.transmittedBytes }

// CountPackets returns how many packets were acknowledged or retransmitted, and how many were retransmitted.
func (c *Connection) CountPackets() (resolvedCount, retransmittedCount int) {
	retransmittedCount = c.packetCount - c.firstIndex - len(c.segments)
	return c.stateCounts[stateAcked] + retransmittedCount, retransmittedCount
}

// CountUnacknowledgedBytes returns the bytes that the receiver has acknowledged neither cumulatively nor
// selectively, and those that it holds behind a missing segment.
func (c *Connection) CountUnacknowledgedBytes() (pendingBytes, heldBytes int) {
	pendingBytes = int(c.writtenBytes - c.transmittedBytes)
	for _, sent := range c.segments {
		if sent.state != stateAcked {
			pendingBytes += sent.size
		} else if c.link.config.Algorithm != Proxy {
			heldBytes += sent.size
		}
	}
	return pendingBytes, heldBytes
}

// GetWindowBytes returns the congestion window.
func (c *Connection) GetWindowBytes() int { return c.controller.getWindow() * SegmentSize }

func (c *Connection) updateWakeTime() {
	if c.isStopped {
		c.wakeTime = c.getArrivalTime()
		return
	}
	_, ackTime := c.findNextAck()
	c.wakeTime = min(c.getArrivalTime(), ackTime, c.getSendTime(), c.getTimeoutTime())
}

func (c *Connection) getArrivalTime() time.Duration {
	if len(c.arrivals) == 0 {
		return Never
	}
	return c.arrivals[0].time
}

func (c *Connection) findNextAck() (packetIndex int, ackTime time.Duration) {
	for index := range c.packets {
		if ackTime := c.packets[index].ackTime; ackTime < Never {
			return index, ackTime
		}
	}
	return 0, Never
}

func (c *Connection) hasTimedOut() bool { return c.timeoutCount > 1 }

func (c *Connection) hasWindow() bool {
	return !c.hasTimedOut() && c.stateCounts[stateInFlight] < c.controller.getWindow()
}

func (c *Connection) hasDataToSend() bool {
	return c.stateCounts[stateLost] > 0 || c.transmittedBytes < c.writtenBytes
}

func (c *Connection) getSendTime() time.Duration {
	if !c.hasDataToSend() || !c.hasWindow() {
		return Never
	}
	return c.nextSendTime
}

func (c *Connection) getTimeoutTime() time.Duration {
	timeout := c.smoothedRoundTrip + max(4*c.roundTripDeviation, minRetransmissionTimeout)
	switch inFlight := c.stateCounts[stateInFlight]; {
	case inFlight == 0:
		return Never
	case c.timeoutCount > 0:
		timeout <<= min(c.timeoutCount-1, maxBackoffCount)
	case inFlight > 1 && c.firstIndex >= c.recoveryEndIndex:
		timeout = min(timeout, 2*c.smoothedRoundTrip+2*time.Millisecond)
	}
	return c.timerStart + timeout
}

func (c *Connection) getSegment(index int) *segment { return &c.segments[index-c.firstIndex] }

func (c *Connection) setState(changed *segment, state segmentState) {
	c.stateCounts[changed.state]--
	c.stateCounts[state]++
	changed.state = state
}

func (c *Connection) appendSegment(size int, state segmentState) (index int) {
	c.transmittedBytes += int64(size)
	c.segments = append(c.segments, segment{endOffset: c.transmittedBytes, size: size, state: state})
	c.stateCounts[state]++
	return c.firstIndex + len(c.segments) - 1
}

// selectSegment returns the first lost segment, or else a new one, or else the last one in flight.
func (c *Connection) selectSegment() (index int) {
	if c.stateCounts[stateLost] > 0 {
		return c.firstIndex + slices.IndexFunc(c.segments, func(s segment) bool { return s.state == stateLost })
	}
	if c.hasDataToSend() {
		return c.appendSegment(int(min(c.writtenBytes-c.transmittedBytes, SegmentSize)), stateLost)
	}
	for index = len(c.segments) - 1; c.segments[index].state != stateInFlight; {
		index--
	}
	return c.firstIndex + index
}

func (c *Connection) transmitSegment(now time.Duration, index int) {
	if c.stateCounts[stateInFlight] == 0 {
		c.timerStart, c.delivered.ackTime, c.delivered.sendTime = now, now, now
	}
	sent := c.getSegment(index)
	c.packetCount++
	c.setState(sent, stateInFlight)
	sent.packetNumber = c.packetCount
	c.scheduleNextSend(now, sent.size)
	arrivalTime, ackTime := c.link.sendPacket(now, sent.size)
	c.packets = append(c.packets, packet{
		number: c.packetCount, segmentIndex: index, sendTime: now, arrivalTime: arrivalTime, ackTime: ackTime,
		delivered: c.delivered, isApplicationLimited: c.delivered.segmentCount <= c.limitedUntil,
	})
	if arrivalTime < Never {
		c.arrivals = append(c.arrivals, arrival{arrivalTime, index})
	}
}

func (c *Connection) scheduleNextSend(now time.Duration, size int) {
	if c.pacedTime = max(c.pacedTime, now); c.packetCount >= initialWindow {
		c.pacedTime += getTransferTime(size, min(c.controller.getPacingRate(), cmp.Or(c.maxPacingRate, math.Inf(1))))
	}
	offloadLimit := c.link.config.OffloadBytes
	if c.maxPacingRate > 0 {
		offloadLimit = min(offloadLimit, max(int(c.maxPacingRate*c.burstTime.Seconds())/SegmentSize, 2)*SegmentSize)
	}
	c.nextSendTime = now
	if c.offloadBytes += size; c.offloadBytes >= offloadLimit || !c.hasDataToSend() || !c.hasWindow() {
		c.offloadBytes, c.nextSendTime = 0, c.pacedTime
	}
}

func (c *Connection) receivePacket() {
	if index := c.arrivals[0].segmentIndex; index >= c.receiveIndex {
		c.getSegment(index).isReceived = true
	}
	c.arrivals = c.arrivals[1:]
	for ; c.receiveIndex < c.firstIndex+len(c.segments) && c.getSegment(c.receiveIndex).isReceived; c.receiveIndex++ {
		c.receivedBytes = c.getSegment(c.receiveIndex).endOffset
	}
	c.removeAckedSegments()
}

func (c *Connection) removeAckedSegments() {
	for c.firstIndex < c.receiveIndex && c.segments[0].state == stateAcked {
		c.segments, c.firstIndex = c.segments[1:], c.firstIndex+1
	}
}

// handleAck learns the fate of every packet up to packetIndex, because the link does not reorder.
func (c *Connection) handleAck(now time.Duration, packetIndex int) {
	acked, previousCounts := c.packets[packetIndex], c.stateCounts
	for _, resolved := range c.packets[:packetIndex+1] {
		if resolved.segmentIndex < c.firstIndex {
			continue
		}
		if sent := c.getSegment(resolved.segmentIndex); resolved.arrivalTime < Never {
			c.setState(sent, stateAcked)
		} else if sent.state == stateInFlight && sent.packetNumber == resolved.number {
			c.setState(sent, stateLost)
		}
	}
	c.packets = c.packets[packetIndex+1:]
	c.removeAckedSegments()

	sample := ackSample{
		now: now, roundTrip: now - acked.sendTime, isApplicationLimited: acked.isApplicationLimited,
		ackedCount: c.stateCounts[stateAcked] - previousCounts[stateAcked], inFlightCount: c.stateCounts[stateInFlight],
		priorDeliveredCount: acked.delivered.segmentCount, deliveredCount: c.stateCounts[stateAcked],
		// A timeout was spurious if an earlier transmission is acknowledged (RFC 5682).
		followsTimeout: c.hasTimedOut() && acked.sendTime >= c.timerStart,
	}
	interval := max(now-acked.delivered.ackTime, acked.sendTime-acked.delivered.sendTime, time.Microsecond)
	sample.segmentRate = float64(sample.deliveredCount-sample.priorDeliveredCount) / interval.Seconds()
	if c.stateCounts[stateLost] > previousCounts[stateLost] && c.firstIndex >= c.recoveryEndIndex {
		sample.startsRecovery, c.recoveryEndIndex = true, c.firstIndex+len(c.segments)
	}
	sample.isRecovering = c.firstIndex < c.recoveryEndIndex
	c.controller.handleAck(sample)

	c.roundTripDeviation += ((sample.roundTrip - c.smoothedRoundTrip).Abs() - c.roundTripDeviation) / 4
	c.smoothedRoundTrip += (sample.roundTrip - c.smoothedRoundTrip) / 8
	c.delivered = deliveryState{segmentCount: sample.deliveredCount, ackTime: now, sendTime: acked.sendTime}
	c.timerStart, c.timeoutCount, c.nextSendTime = now, 0, max(c.nextSendTime, now)
}

func (c *Connection) handleTimeout(now time.Duration) {
	if c.timeoutCount++; c.firstIndex < c.recoveryEndIndex {
		c.timeoutCount = max(c.timeoutCount, 2) // recovery has no tail loss probe
	}
	if c.timerStart = now; c.hasTimedOut() {
		c.transmitSegment(now, c.firstIndex)
	} else {
		c.transmitSegment(now, c.selectSegment())
	}
}
