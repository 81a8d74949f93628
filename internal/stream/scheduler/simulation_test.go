package scheduler

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

const (
	tlsRecordOverhead   = 22
	controlMessageSize  = 30
	deadlineMessageSize = 11
	// offloadBytes is what deploy/sysctl.conf lets the kernel send at once.
	offloadBytes = 64 << 10
	// handshakeTripCount is the one-way trips from a SYN to the arrival of Subscribe.
	handshakeTripCount = 7
	statusInterval     = 100 * millisecond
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
	// reducedDelay is how long a driver without spare CPU lets a viewer that loses frames wait for each run.
	reducedDelay time.Duration
	// isDriverBusy is the argument of SetDriverBusy.
	isDriverBusy bool
	// jitter is the upper bound of a uniform extra delay of each record, and
	// uplinkJitter that of each acknowledgement.
	jitter, uplinkJitter time.Duration
	// tcp, if not nil, is the TCP that crosses link, which replaces its Profile. With nil, a proxy hides the link.
	tcp *tcplink.Config
	// extraDelay is added to the path from extraDelayTime on.
	extraDelay, extraDelayTime time.Duration
	// disconnections end the connection; the viewer resumes at each one's end.
	// readPauses stop the viewer's process.
	disconnections, readPauses []interval
	// recoveryBytes of other traffic, such as the handshakes of a viewer that tries
	// other relays, enter the link at the end of each outage.
	recoveryBytes int
	// uplinkStalls delay only the acknowledgements, and driverPauses stop the relay's process.
	uplinkStalls, driverPauses []interval
	// ackTick, if not 0, is the resolution of the viewer's acknowledgement timer.
	ackTick time.Duration
	// omitsLinkRate models a client that does not pass Delivery.LinkKbps to its next connection.
	omitsLinkRate bool
	// hasStandby models a client that moves to its standby after a reset or a silence.
	hasStandby bool
	// obeysDeadlines models a client that knows protocol.Deadline. Without it, every wrong prediction is a late frame.
	obeysDeadlines bool
	// trace, if not nil, receives a line for each chunk, acknowledgement and frame.
	trace io.Writer
}

// receipt is a frame that the viewer received whole.
type receipt struct {
	protocol.FrameHeader
	arrivalTime time.Duration
	// beforeFirstAck is true if it was sent before an acknowledgement reached the server.
	beforeFirstAck bool
	// lossTime is that of the latest random loss in either direction.
	lossTime time.Duration
}

// outcome is what one simulated viewer and its driver observed.
type outcome struct {
	// receipts has the video frames, each with its number in recordedStream.videoNumbers as its sequence.
	receipts, audioReceipts []receipt
	// err is the first malformed, undecodable or reordered frame, or refused acknowledgement.
	err                 error
	sentBytes           int
	writeCount          int
	ackCount            int
	deliveryCount       int
	resetCount          int
	transportStateCount int
	restartCount        int
	keyframeRequestTime time.Duration // of the first request, or 0
	strugglingTimes     []time.Duration
	status              Status // the last one
	drops               DropCounts
}

// simulation runs one Subscriber against one viewer on virtual time.
type simulation struct {
	conditions
	outcome
	stream            *recordedStream
	appendCount       int
	path, reversePath *tcplink.Link
	random            *rand.Rand

	client                         standbyClient
	subscriber                     Subscriber
	downlink, uplink               pipe
	wakeTime, statusTime           time.Duration
	lastOutputTime                 time.Duration
	waitsForLink, wasInOutage      bool
	cursor                         protocol.Cursor
	linkKbps                       int
	chunkOffset                    uint32
	pendingAck                     protocol.Ack
	ackTime, lastAckTime           time.Duration
	firstAckTime, viewerAckSpacing time.Duration
	// The viewer closes its connection at closeTime, unless a frame is complete by then.
	closeTime time.Duration
}

func simulateViewer(stream *recordedStream, viewer conditions) *outcome {
	config := *cmp.Or(viewer.tcp, &tcplink.Config{Algorithm: tcplink.Proxy})
	config.Profile, config.Seed = viewer.link, viewer.seed
	s := &simulation{conditions: viewer, stream: stream, path: tcplink.New(config), random: rand.New(rand.NewPCG(viewer.seed, 1))}
	s.reversePath = s.path.NewReverse()
	now := viewer.joinTime
	for _, gap := range slices.Concat(viewer.disconnections, []interval{{start: stream.duration + 2*protocol.MaxFrameAge}}) {
		for now < gap.start && s.err == nil {
			if now = s.runConnection(now, gap.start); now < gap.start {
				s.resetCount++
				now = s.getResumeTime(now)
			}
		}
		if now = max(now, gap.end); viewer.tcp != nil {
			// The handshake passes through the queue.
			now = s.path.GetArrivalTime(now) - viewer.link.RTT/2
		}
	}
	return &s.outcome
}

// getResumeTime returns when the next relay starts the subscription of a connection that ended at now.
func (s *simulation) getResumeTime(now time.Duration) time.Duration {
	switch {
	case !s.hasStandby:
		return s.path.GetArrivalTime(now) + handshakeTripCount*s.link.RTT/2
	case now >= min(s.client.pongTime, s.closeTime):
		resumeTime := s.reversePath.GetArrivalTime(now)
		s.downlink.Advance(resumeTime) // the relay sends until the close arrives
		return resumeTime
	}
	return s.path.GetArrivalTime(now) + s.link.RTT/2
}

func roundUp(instant, period time.Duration) time.Duration {
	if period == 0 || instant >= link.Never {
		return instant
	}
	return (instant + period - 1).Truncate(period)
}

// runConnection returns end, or the earlier time at which the driver reset the connection.
func (s *simulation) runConnection(now, end time.Duration) time.Duration {
	options := s.options
	options.Parameters = &simulatedParameters
	options.Cursor, options.Drops, options.Audio = s.cursor, &s.drops, s.stream.audioKbps > 0
	options.HandshakeRoundTrip = cmp.Or(options.HandshakeRoundTrip, s.drawHandshakeRoundTrip(now))
	s.subscriber.Init(now, options)
	s.subscriber.SetDriverBusy(s.isDriverBusy)
	s.subscriber.SetPreviousRate(s.getResumeKbps())
	s.client.level, s.client.lastMessageTime = protocol.LevelFull, Never
	s.recordMessage(now + s.link.RTT/2)
	s.downlink, s.uplink, s.pendingAck = pipe{Connection: s.path.Connect(now)}, pipe{Connection: s.reversePath.Connect(now)}, protocol.Ack{}
	s.wakeTime, s.statusTime = now, now+statusInterval
	s.closeTime = Never
	s.traceConnection(now)
	s.ackTime, s.firstAckTime, s.lastAckTime, s.viewerAckSpacing = Never, Never, estimator.DistantPast, InitialAckInterval
	for s.err == nil {
		serverTime := min(s.getDriverWakeTime(), s.getAckReadTime())
		if serverTime < link.Never && s.status.Delivery.Level != protocol.LevelFull {
			serverTime += s.reducedDelay
		}
		serverTime = deferPast(roundUp(max(serverTime, now), s.driverTick), s.driverPauses)
		receiveTime, tcpTime := deferPast(s.downlink.getArrivalTime(), s.readPauses), min(s.downlink.WakeTime(), s.uplink.WakeTime())
		ackTime := deferPast(roundUp(s.ackTime, s.ackTick), s.readPauses)
		closeTime := deferPast(s.closeTime, s.readPauses)
		now = max(now, min(serverTime, receiveTime, tcpTime, ackTime, closeTime, s.client.pingTime, s.client.pongTime))
		switch {
		case now >= end:
			return end
		case now >= closeTime:
			return now
		case s.tcp != nil && s.downlink.holdsExpiredFrame(now):
			if s.hasStandby {
				s.receiveRemainder(now)
			}
			return now
		case now >= tcpTime:
			s.runTCP(now)
		case now >= receiveTime:
			s.receiveMessage(now)
		case now >= s.client.pongTime:
			return now
		case now >= s.client.pingTime:
			s.answerPing(now)
		case now < serverTime:
			s.sendAck(now)
		default:
			s.runDriver(now)
		}
	}
	return end
}

// receiveRemainder delivers the records that are on the link when the driver resets the connection.
func (s *simulation) receiveRemainder(now time.Duration) {
	s.downlink.StopSending()
	for now < min(link.Never, s.closeTime) && s.err == nil {
		s.downlink.runTCP(now, func() time.Duration { return 0 })
		if s.downlink.getArrivalTime() <= now {
			s.receiveMessage(now)
		} else {
			now = min(s.downlink.WakeTime(), s.downlink.getArrivalTime())
		}
	}
	s.client.pongTime = Never
}

func (s *simulation) runTCP(now time.Duration) {
	s.downlink.runTCP(now, func() time.Duration {
		delay := time.Duration(s.random.Int64N(int64(s.jitter) + 1))
		if now >= s.extraDelayTime {
			delay += s.extraDelay
		}
		return delay
	})
	s.uplink.runTCP(now, func() time.Duration {
		return deferPast(now, s.uplinkStalls) - now + time.Duration(s.random.Int64N(int64(s.uplinkJitter)+1))
	})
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
	case !s.subscriber.WaitsForAck():
		return min(s.wakeTime, s.statusTime, s.stream.findVideoAppendTime(s.appendCount))
	}
	return min(s.wakeTime, s.statusTime)
}

func (s *simulation) getAckReadTime() time.Duration {
	if s.waitsForLink {
		return s.uplink.getArrivalTime()
	}
	return roundUp(s.uplink.getArrivalTime(), s.ackReadTick)
}

func (s *simulation) runDriver(now time.Duration) {
	for s.appendCount < len(s.stream.appendTimes) && s.stream.appendTimes[s.appendCount] <= now {
		s.appendCount++
	}
	snapshot := s.stream.snapshots[s.appendCount]
	for s.getAckReadTime() <= now && s.err == nil {
		s.firstAckTime = min(s.firstAckTime, s.uplink.getArrivalTime())
		s.err = s.subscriber.HandleAck(now, s.uplink.readRecord().ack)
		s.traceAck(now)
	}
	if s.tcp != nil && s.subscriber.NeedsTransportState(now) {
		s.reportTransportState(now)
	}
	previousBytes := s.sentBytes
	for {
		send, ok := s.subscriber.Next(now, snapshot)
		if !ok {
			break
		}
		s.traceSend(now, send)
		s.writeChunk(now, send)
	}
	if s.sentBytes > previousBytes {
		s.lastOutputTime = now
	} else if now-s.lastOutputTime >= protocol.HeartbeatInterval {
		s.lastOutputTime = now
		s.downlink.writeRecord(now, controlMessageSize, record{})
	}
	s.writeCount += min(s.sentBytes-previousBytes, 1)
	if s.wakeTime = s.subscriber.WakeTime(); s.wakeTime <= now {
		s.err = fmt.Errorf("WakeTime %v is not after now, %v", s.wakeTime, now)
	}
	s.waitsForLink = !s.subscriber.IsCaughtUp(snapshot) || s.subscriber.WaitsForAck()
	if now < s.stream.duration && s.keyframeRequestTime == 0 && s.subscriber.NeedsKeyframe(now, snapshot) {
		s.keyframeRequestTime = now
	}
	if now >= s.statusTime {
		s.pollStatus(now, snapshot)
	}
}

func (s *simulation) reportTransportState(now time.Duration) {
	tcp := &s.downlink
	packetCount, lossCount := tcp.CountPackets()
	pendingBytes, heldBytes := tcp.CountUnacknowledgedBytes()
	control := s.subscriber.SetTransportState(now, TransportState{
		PendingBytes: pendingBytes, HeldBytes: heldBytes, UnsentBytes: int(tcp.writtenBytes - tcp.CountTransmittedBytes()),
		PacketCount: uint32(packetCount), LossCount: uint32(lossCount), WindowBytes: tcp.GetWindowBytes(),
		RoundTrip: tcp.GetRoundTrip(), MinRoundTrip: s.link.RTT,
	})
	s.transportStateCount++
	s.traceTransport(now, control)
	tcp.hasShortQueue, tcp.pathDelay = control.HasShortQueue, control.PathDelay
	tcp.SetMaxPacingRate(control.MaxPacingRate, control.BurstTime)
	if control.ShouldRestart && s.tcp.Algorithm == tcplink.BBR {
		s.restartCount++
		tcp.SetAlgorithm(now, tcplink.BBR)
	}
}

func (s *simulation) pollStatus(now time.Duration, snapshot *ring.Snapshot) {
	if s.statusTime = now + statusInterval; s.statusTime > s.stream.duration {
		s.statusTime = Never
	}
	rateKbps, _ := s.link.GetRate(now)
	if s.wasInOutage && rateKbps > 0 && s.recoveryBytes > 0 {
		s.path.Connect(now).Write(now, s.recoveryBytes)
	}
	s.wasInOutage = rateKbps == 0
	s.status = s.subscriber.PollStatus(now, snapshot)
	if s.status.Struggling {
		s.strugglingTimes = append(s.strugglingTimes, now)
	}
	if s.status.DeliveryChanged {
		s.deliveryCount++
		s.downlink.writeRecord(now, controlMessageSize, record{delivery: new(s.status.Delivery)})
	}
}

func (s *simulation) writeChunk(now time.Duration, send Send) {
	const extendedLength = 126
	written := record{chunk: send.Data[2:]}
	if send.Data[1] == extendedLength {
		written.chunk = send.Data[4:]
	}
	if send.Complete {
		written.deadline = send.Frame.Deadline()
	}
	if send.NeedsDeadline {
		s.downlink.announceDeadline(written.deadline)
	}
	s.downlink.writeRecord(now, len(send.Data), written)
	s.sentBytes += len(send.Data)
}

func (s *simulation) receiveMessage(now time.Duration) {
	received := s.downlink.readRecord()
	if delivery := received.delivery; delivery != nil {
		s.client.level = delivery.Level
		s.viewerAckSpacing = time.Duration(delivery.AckIntervalMillis) * millisecond
		if s.ackTime != Never {
			s.ackTime = s.lastAckTime + s.viewerAckSpacing
		}
		if !s.omitsLinkRate {
			s.linkKbps = delivery.LinkKbps
		}
	}
	if deadline := received.announcement; deadline != nil && s.obeysDeadlines {
		s.closeTime = deadline.Time - s.link.RTT/2 // the viewer counts the uplink's delay as age
	}
	s.recordMessage(now)
	if received.chunk == nil {
		return
	}
	chunk, err := protocol.ParseChunk(received.chunk)
	switch {
	case err != nil:
		s.err = err
	case chunk.Offset != 0 && chunk.Offset != s.chunkOffset:
		s.err = fmt.Errorf("frame %d continues at offset %d; expected %d", chunk.Sequence, chunk.Offset, s.chunkOffset)
	case !chunk.IsLast():
	case !s.cursor.Precedes(&chunk.FrameHeader) || !s.options.Relay && !s.cursor.CanDecode(&chunk.FrameHeader):
		s.err = fmt.Errorf("frame %+v is out of order or undecodable at cursor %+v", chunk.FrameHeader, s.cursor)
	default:
		s.closeTime = Never
		s.cursor.Advance(&chunk.FrameHeader)
		s.recordReceipt(now, receipt{
			FrameHeader: chunk.FrameHeader, arrivalTime: now, beforeFirstAck: received.sendTime < s.firstAckTime,
			lossTime: max(s.path.GetLossTime(), s.reversePath.GetLossTime()),
		})
	}
	if chunk.Kind.IsVideo() {
		s.chunkOffset = chunk.Offset + uint32(len(chunk.Data))
	}
	s.pendingAck = protocol.Ack{ByteCount: s.pendingAck.ByteCount + uint64(len(received.chunk)), ReceiveTime: now + viewerClockOffset}
	if s.ackTime = s.lastAckTime + s.viewerAckSpacing; now >= s.ackTime {
		s.sendAck(now)
	}
}

func (s *simulation) recordReceipt(now time.Duration, frame receipt) {
	if s.traceReceipt(now, &frame); !frame.Kind.IsVideo() {
		s.audioReceipts = append(s.audioReceipts, frame)
		return
	}
	frame.Sequence = s.stream.videoNumbers[frame.Sequence]
	s.receipts = append(s.receipts, frame)
}

func (s *simulation) sendAck(now time.Duration) {
	s.pendingAck.Delay = now + viewerClockOffset - s.pendingAck.ReceiveTime
	s.uplink.writeRecord(now, controlMessageSize, record{ack: s.pendingAck})
	s.ackTime, s.lastAckTime = Never, now
	s.ackCount++
}
