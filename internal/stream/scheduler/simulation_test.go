package scheduler

import (
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/protocol"
)

const (
	tlsRecordOverhead = 22
	tcpInitialWindow  = 14600
	statusInterval    = 100 * millisecond
	// viewerClockOffset makes the viewer's clock unrelated to the server's.
	viewerClockOffset = 77 * time.Hour
)

// conditions describes one simulated viewer and the driver that serves it.
type conditions struct {
	link     link.Profile
	seed     uint64
	joinTime time.Duration
	options  Options
	// driverTick, if not 0, is the period at which a busy driver runs at all.
	// ackReadTick is the same for reading the acknowledgements of a subscriber
	// that is caught up.
	driverTick, ackReadTick time.Duration
	// jitter is the upper bound of a uniform extra delay of each record, and
	// uplinkJitter that of each acknowledgement.
	jitter, uplinkJitter time.Duration
	// slowStart limits a new connection to 10 packets in its first round trip, and
	// doubles the limit with each one.
	slowStart bool
	// extraDelay is added to the path from extraDelayTime on.
	extraDelay, extraDelayTime time.Duration
	// disconnections end the connection; the viewer resumes at each one's end.
	// readPauses stop the viewer's process.
	disconnections, readPauses []interval
	// recoveryBytes of other traffic, such as the handshakes of a viewer that tries
	// other relays, enter the link at the end of each outage.
	recoveryBytes int
	// kernelFeedback replaces the viewer's acknowledgements with the count of
	// bytes that the link's queue has accepted, as TCP reports behind a proxy.
	kernelFeedback bool
	// bucket, if not nil, replaces the link's lossless queue. The rate must be constant.
	bucket *tokenBucket
	// uplinkStalls delay only the acknowledgements, and driverPauses stop the relay's process.
	uplinkStalls, driverPauses []interval
	// proxyLossTime, if not 0, is when TCP loses a packet on its way to a nearby proxy.
	proxyLossTime time.Duration
	// ackTick, if not 0, is the resolution of the viewer's acknowledgement timer.
	ackTick time.Duration
	// omitsLinkRate models a client that does not pass Delivery.LinkKbps to its next connection.
	omitsLinkRate bool
	// trace, if not nil, receives a line for each chunk, acknowledgement and frame.
	trace io.Writer
}

// receipt is a frame that the viewer received whole.
type receipt struct {
	protocol.FrameHeader
	arrivalTime time.Duration
	// beforeFirstAck is true if it was sent before an acknowledgement reached the server.
	beforeFirstAck bool
}

// outcome is what one simulated viewer and its driver observed.
type outcome struct {
	receipts []receipt
	// err is the first malformed, undecodable or reordered frame, or refused acknowledgement.
	err                 error
	sentBytes           int
	writeCount          int
	ackCount            int
	deliveryCount       int
	keyframeRequestTime time.Duration // of the first request, or 0
	strugglingTimes     []time.Duration
	status              Status // the last one
	drops               DropCounts
}

// event is a message in transit.
type event struct {
	sendTime, arrivalTime time.Duration
	message               []byte // a chunk, if not nil
	endOffset             int    // in a tailDropPath
	delivery              protocol.Delivery
	ack                   protocol.Ack
}

// simulation runs one Subscriber against one viewer on virtual time.
type simulation struct {
	conditions
	outcome
	stream      *recordedStream
	appendCount int
	path        link.Link
	tailDrop    tailDropPath
	random      *rand.Rand

	subscriber                     Subscriber
	downlink, uplink               []event
	wakeTime, statusTime           time.Duration
	lastOutputTime                 time.Duration
	connectionBytes                int
	firstSendTime                  time.Duration
	waitsForLink, wasInOutage      bool
	cursor                         protocol.Cursor
	linkKbps                       int
	chunkOffset                    uint32
	pendingAck                     protocol.Ack
	ackTime, lastAckTime           time.Duration
	firstAckTime, viewerAckSpacing time.Duration
}

func simulateViewer(stream *recordedStream, viewer conditions) *outcome {
	s := &simulation{conditions: viewer, stream: stream, path: link.Link{Profile: viewer.link}, random: rand.New(rand.NewPCG(viewer.seed, 1))}
	if viewer.bucket != nil {
		s.tailDrop = tailDropPath{
			tokenBucket: *viewer.bucket, byteRate: viewer.link.MinRateKbps() * ring.BytesPerKilobit, rtt: viewer.link.RTT, queueTime: viewer.link.Queue,
		}
	}
	start := viewer.joinTime
	for _, gap := range viewer.disconnections {
		s.runConnection(start, gap.start)
		// A handshake passes through the token bucket's queue.
		start = max(start, gap.end, s.tailDrop.drainTime)
	}
	s.runConnection(start, stream.duration+2*protocol.MaxFrameAge)
	return &s.outcome
}

func roundUp(instant, period time.Duration) time.Duration {
	if period == 0 || instant >= link.Never {
		return instant
	}
	return (instant + period - 1).Truncate(period)
}

func getArrivalTime(queue []event) time.Duration {
	if len(queue) == 0 {
		return Never
	}
	return queue[0].arrivalTime
}

func (s *simulation) runConnection(now, end time.Duration) {
	options := s.options
	options.Cursor, options.Drops = s.cursor, &s.drops
	options.HandshakeRoundTrip = cmp.Or(options.HandshakeRoundTrip, s.drawHandshakeRoundTrip(now))
	s.subscriber.Init(now, options)
	s.subscriber.SetPreviousRate(s.linkKbps)
	s.tailDrop.resetConnection()
	s.downlink, s.uplink, s.pendingAck = nil, nil, protocol.Ack{}
	s.connectionBytes, s.firstSendTime = 0, Never
	s.wakeTime, s.statusTime = now, now+statusInterval
	s.ackTime, s.firstAckTime, s.lastAckTime, s.viewerAckSpacing = Never, Never, distantPast, InitialAckInterval
	for s.err == nil {
		serverTime := min(s.getDriverWakeTime(), s.getAckReadTime())
		serverTime = deferPast(roundUp(max(serverTime, now), s.driverTick), s.driverPauses)
		receiveTime := deferPast(getArrivalTime(s.downlink), s.readPauses)
		now = max(now, min(serverTime, receiveTime, s.tailDrop.wakeTime, deferPast(roundUp(s.ackTime, s.ackTick), s.readPauses)))
		switch {
		case now >= end:
			return
		case now >= s.tailDrop.wakeTime:
			s.tailDrop.runSender(now, s.downlink)
		case now >= receiveTime:
			s.receiveMessage(now)
		case now >= serverTime:
			s.runDriver(now)
		default:
			s.sendAck(now)
		}
	}
}

// drawHandshakeRoundTrip includes the whole of any pause or outage that overlaps a handshake that ends at now.
func (s *simulation) drawHandshakeRoundTrip(now time.Duration) time.Duration {
	const responseBytes = 300
	roundTrip := s.link.RTT + time.Duration(rand.New(rand.NewPCG(s.seed, uint64(now))).Int64N(int64(s.jitter+s.uplinkJitter)+1))
	start := max(now-roundTrip, 0)
	for _, pause := range slices.Concat(s.readPauses, s.uplinkStalls, s.driverPauses) {
		if pause.start < now && pause.end > start {
			roundTrip += pause.end - pause.start
		}
	}
	if now >= s.extraDelayTime {
		roundTrip += s.extraDelay
	}
	return roundTrip + s.link.GetFinishTime(start, responseBytes) - start
}

// getDriverWakeTime returns when the driver runs if no acknowledgement arrives.
func (s *simulation) getDriverWakeTime() time.Duration {
	switch {
	case s.options.WriteInterval > 0 && s.lastOutputTime-s.subscriber.startTime > protocol.MaxFrameAge:
		return s.lastOutputTime + s.options.WriteInterval
	case s.appendCount < len(s.stream.appendTimes):
		return min(s.wakeTime, s.statusTime, s.stream.appendTimes[s.appendCount])
	}
	return min(s.wakeTime, s.statusTime)
}

func (s *simulation) getAckReadTime() time.Duration {
	if s.waitsForLink {
		return getArrivalTime(s.uplink)
	}
	return roundUp(getArrivalTime(s.uplink), s.ackReadTick)
}

func (s *simulation) runDriver(now time.Duration) {
	for s.appendCount < len(s.stream.appendTimes) && s.stream.appendTimes[s.appendCount] <= now {
		s.appendCount++
	}
	snapshot := s.stream.snapshots[s.appendCount]
	for s.getAckReadTime() <= now && s.err == nil {
		s.reportLoss(now)
		s.err, s.uplink = s.subscriber.HandleAck(now, s.uplink[0].ack), s.uplink[1:]
		s.traceAck(now)
	}
	previousBytes := s.sentBytes
	for {
		send, ok := s.subscriber.Next(now, snapshot)
		if !ok {
			break
		}
		s.traceSend(now, send)
		s.writeChunk(now, send.Data)
	}
	if s.sentBytes > previousBytes || now-s.lastOutputTime >= protocol.HeartbeatInterval {
		s.lastOutputTime = now
	}
	s.writeCount += min(s.sentBytes-previousBytes, 1)
	if s.wakeTime = s.subscriber.WakeTime(); s.wakeTime <= now {
		s.err = fmt.Errorf("WakeTime %v is not after now, %v", s.wakeTime, now)
	}
	s.waitsForLink = !s.subscriber.IsCaughtUp(snapshot)
	if now < s.stream.duration && s.keyframeRequestTime == 0 && s.subscriber.NeedsKeyframe(now, snapshot) {
		s.keyframeRequestTime = now
	}
	if now >= s.statusTime {
		s.pollStatus(now, snapshot)
	}
}

func (s *simulation) reportLoss(now time.Duration) {
	if s.tailDrop.hasUnreportedLoss {
		s.tailDrop.hasUnreportedLoss = false
		s.subscriber.HandleLoss(now, s.link.RTT)
	} else if s.proxyLossTime != 0 && now >= s.proxyLossTime {
		s.proxyLossTime = 0
		s.subscriber.HandleLoss(now, millisecond)
	}
}

func (s *simulation) pollStatus(now time.Duration, snapshot *ring.Snapshot) {
	if s.statusTime = now + statusInterval; s.statusTime > s.stream.duration {
		s.statusTime = Never
	}
	rateKbps, _ := s.link.GetRate(now)
	if s.wasInOutage && rateKbps > 0 && s.recoveryBytes > 0 {
		s.path.SendDown(now, s.recoveryBytes)
	}
	s.wasInOutage = rateKbps == 0
	s.status = s.subscriber.PollStatus(now, snapshot)
	if s.status.Struggling {
		s.strugglingTimes = append(s.strugglingTimes, now)
	}
	if s.status.DeliveryChanged {
		s.deliveryCount++
		s.writeRecord(now, 50, event{delivery: s.status.Delivery})
	}
}

func (s *simulation) writeChunk(now time.Duration, wire []byte) {
	const extendedLength = 126
	message := wire[2:]
	if wire[1] == extendedLength {
		message = wire[4:]
	}
	arrivalTime := s.writeRecord(now, len(wire), event{sendTime: now, message: message})
	s.sentBytes += len(wire)
	if s.kernelFeedback {
		acceptTime := s.link.GetFinishTime(now, max(s.path.GetBacklog(now)-s.link.QueueBytes(), 0))
		s.pendingAck = protocol.Ack{ByteCount: s.pendingAck.ByteCount + uint64(len(message)), ReceiveTime: acceptTime}
		s.uplink = append(s.uplink, event{arrivalTime: acceptTime + millisecond, ack: s.pendingAck})
		s.firstAckTime = min(s.firstAckTime, arrivalTime)
	}
}

// writeRecord returns the arrival time of record, or Never if that depends on later writes.
func (s *simulation) writeRecord(now time.Duration, size int, record event) time.Duration {
	if s.bucket != nil {
		record.arrivalTime, record.endOffset = Never, s.tailDrop.writeRecord(now, size+tlsRecordOverhead)
	} else {
		record.arrivalTime = s.transmitRecord(now, size)
	}
	s.downlink = append(s.downlink, record)
	return record.arrivalTime
}

func (s *simulation) transmitRecord(now time.Duration, size int) time.Duration {
	s.connectionBytes += size
	if s.slowStart {
		s.firstSendTime = min(s.firstSendTime, now)
		roundTripCount := bits.Len(uint(s.connectionBytes/tcpInitialWindow+1)) - 1
		now = max(now, s.firstSendTime+time.Duration(roundTripCount)*s.link.RTT)
	}
	arrivalTime := s.path.SendDown(now, size+tlsRecordOverhead) + time.Duration(s.random.Int64N(int64(s.jitter)+1))
	if now >= s.extraDelayTime {
		arrivalTime += s.extraDelay
	}
	return arrivalTime
}

func (s *simulation) receiveMessage(now time.Duration) {
	received := s.downlink[0]
	s.downlink = s.downlink[1:]
	if received.message == nil {
		s.viewerAckSpacing = time.Duration(received.delivery.AckIntervalMillis) * millisecond
		if !s.omitsLinkRate {
			s.linkKbps = received.delivery.LinkKbps
		}
		return
	}
	chunk, err := protocol.ParseChunk(received.message)
	switch {
	case err != nil:
		s.err = err
	case chunk.Offset != 0 && chunk.Offset != s.chunkOffset:
		s.err = fmt.Errorf("frame %d continues at offset %d; expected %d", chunk.Sequence, chunk.Offset, s.chunkOffset)
	case !chunk.IsLast():
	case !s.cursor.Precedes(&chunk.FrameHeader) || !s.options.Relay && !s.cursor.CanDecode(&chunk.FrameHeader):
		s.err = fmt.Errorf("frame %+v is out of order or undecodable at cursor %+v", chunk.FrameHeader, s.cursor)
	default:
		s.cursor.Advance(&chunk.FrameHeader)
		s.receipts = append(s.receipts, receipt{FrameHeader: chunk.FrameHeader, arrivalTime: now, beforeFirstAck: received.sendTime < s.firstAckTime})
		s.traceReceipt(now)
	}
	s.chunkOffset = chunk.Offset + uint32(len(chunk.Data))
	if s.kernelFeedback {
		return
	}
	s.pendingAck = protocol.Ack{ByteCount: s.pendingAck.ByteCount + uint64(len(received.message)), ReceiveTime: now + viewerClockOffset}
	if s.ackTime = s.lastAckTime + s.viewerAckSpacing; now >= s.ackTime {
		s.sendAck(now)
	}
}

func (s *simulation) sendAck(now time.Duration) {
	s.pendingAck.Delay = now + viewerClockOffset - s.pendingAck.ReceiveTime
	arrivalTime := s.path.SendUp(deferPast(now, s.uplinkStalls))
	if s.uplinkJitter > 0 {
		arrivalTime += time.Duration(s.random.Int64N(int64(s.uplinkJitter)))
	}
	s.uplink = append(s.uplink, event{arrivalTime: arrivalTime, ack: s.pendingAck})
	s.ackTime, s.lastAckTime, s.firstAckTime = Never, now, min(s.firstAckTime, arrivalTime)
	s.ackCount++
}
