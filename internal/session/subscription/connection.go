package subscription

import (
	"time"

	"tuvalo.example/spectator/internal/session/clocksync"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// journal/decisions/standby.md has the measurements behind these values.
const (
	// A link that loses packets gets a silence timeout of silenceGapRatio times its peak
	// gap, which covers the loss of a retransmission too.
	silenceGapRatio = 3
	// maxGap exceeds the usual outage of a phone, and the time of one chunk on a 64 kbit/s link.
	// It bounds the peak gap and the silence timeout.
	maxGap = 3 * time.Second
	// outageGap exceeds the gaps that packet loss causes on a fast link.
	outageGap = 750 * time.Millisecond
	// An idle link delays a Pong by at most maxIdleDelay.
	maxIdleDelay = 30 * time.Millisecond
	// gapDecayDivisor makes the peak gap shrink by 100 ms in every 3.2 s.
	gapDecayDivisor = 32
	// After a longer silence than maxFastTimeout, a distant viewer's failover would lose frames.
	maxFastTimeout = 500 * time.Millisecond
	// Beyond veryDistantRoundTrip, a viewer whose frames are old must move even sooner. It leaves the next
	// relay resumeMargin for their transfer. See journal/bugs/bp78-failover-beyond-300-ms.md.
	veryDistantRoundTrip = 300 * time.Millisecond
	resumeMargin         = 250 * time.Millisecond
	// maxUnackedBytes are acknowledged at once. A very large keyframe exceeds the server's window,
	// and would otherwise wait for the acknowledgement interval on each hop.
	maxUnackedBytes = 256 << 10
	// firstPingInterval doubles up to Timing.PingInterval.
	firstPingInterval = 250 * time.Millisecond
)

// connection is the current connection or a spare.
type connection struct {
	id             transport.ConnectionID
	endpoint       protocol.Endpoint
	dialedAt       time.Duration
	accepted       bool
	state          protocol.SourceState
	lastReceivedAt time.Duration
	pingedAt       time.Duration
	clock          clocksync.Estimator
	// roundTrip is that of the latest Accept or Pong.
	roundTrip time.Duration
	spareState

	// The remaining fields apply to the current connection.
	silenceDeadline time.Duration
	silent          bool
	level           protocol.DeliveryLevel
	lag             lagMeter
	pingInterval    time.Duration
	standbyDelay    time.Duration
	// frameDeadline is transport.Never, except from a Deadline message until the chunk that follows it.
	frameDeadline time.Duration
	// hasVideoFrame is true once the connection has completed one.
	hasVideoFrame bool

	captureTime                              time.Duration // of the latest video chunk
	receivedBytes, consumedBytes, ackedBytes uint64
	consumedAt, ackedAt, ackInterval         time.Duration
}

func (c *connection) addClockSample(now, sentAt, serverTime time.Duration) {
	c.clock.AddSample(sentAt, serverTime, now)
	c.roundTrip = now - sentAt
}

func (c *connection) getAckDeadline() time.Duration {
	switch {
	case c.consumedBytes == c.ackedBytes:
		return transport.Never
	case c.ackedBytes == 0, c.consumedBytes-c.ackedBytes >= maxUnackedBytes:
		return c.consumedAt
	}
	return c.ackedAt + c.ackInterval
}

// getSilenceTimeout adapts to the recent gaps of a viewer's link, but only as far as a viewer
// that gets every frame can wait without losing one.
func (s *Session) getSilenceTimeout(c *connection) time.Duration {
	if !s.config.Timing.IsViewer {
		return s.config.Timing.SilenceTimeout
	}
	// While bbr probes the round-trip time, one chunk takes up to three round trips. The
	// third passes while the standby answers.
	timeout := max(min(silenceGapRatio*s.peakGap, maxGap), 2*c.clock.MinRTT())
	if c.level == protocol.LevelFull {
		timeout = min(timeout, maxFastTimeout)
		if roundTrip := c.clock.MinRTT(); roundTrip > veryDistantRoundTrip && c.hasVideoFrame {
			// The standby's Ping and the Resume each take a round trip of the next frame's remaining time.
			timeout = min(timeout, c.captureTime+protocol.MaxFrameAge-2*roundTrip-resumeMargin-c.lastReceivedAt)
		}
	}
	return max(timeout, s.config.Timing.SilenceTimeout)
}

// HandleMessage implements transport.Machine.
func (s *Session) HandleMessage(now time.Duration, id transport.ConnectionID, message []byte) {
	c := s.findConnection(id)
	if c == nil {
		return
	} else if protocol.GetType(message) == protocol.TypePadding {
		s.receivePadding(now, c, len(message))
		return
	}
	if gap := now - c.lastReceivedAt; c == s.current {
		s.peakGap = min(max(gap, s.peakGap-gap/gapDecayDivisor), maxGap)
	}
	c.lastReceivedAt, c.silent = now, false
	var err error
	if protocol.GetType(message) == protocol.TypeChunk {
		err = s.receiveChunk(now, c, message)
	} else {
		err = s.receiveControl(now, c, message)
	}
	switch {
	case err != nil:
		s.failConnection(now, c, err)
	case c == s.current:
		s.isFull, c.silenceDeadline = false, now+s.getSilenceTimeout(c)
	case c.state == protocol.StateHealthy:
		c.answerDeadline = transport.Never
	}
	s.Tick(now)
}

func (s *Session) receiveChunk(now time.Duration, c *connection, message []byte) (err error) {
	if c != s.current || !c.accepted {
		return protocol.Errorf(protocol.CodeBadFrame, "chunk on a connection that is paused or not accepted")
	}
	chunk := &s.chunk
	if *chunk, err = protocol.ParseChunk(message); err != nil {
		return err
	}
	c.frameDeadline = transport.Never
	if chunk.CaptureTime = c.clock.ToLocal(now, chunk.CaptureTime); chunk.Kind.IsVideo() {
		c.captureTime, c.hasVideoFrame = chunk.CaptureTime, c.hasVideoFrame || chunk.IsLast()
	}
	if c.receivedBytes += uint64(len(message)); !s.config.DefersAcks {
		s.MarkConsumed(now, 0)
	}
	if err := s.handler.HandleChunk(now, chunk); err != nil {
		return err
	}
	switch {
	case !s.config.Timing.IsViewer:
		c.lag.recordChunk(now, chunk, s.bitrateKbps)
	case chunk.Kind.IsVideo():
		s.playback.recordChunk(now, chunk)
	default:
		s.playback.recordHeartbeat(now, chunk.FrameID, c.level) // audio replaces the heartbeats
	}
	if chunk.IsLast() && s.cursor.Precedes(&chunk.FrameHeader) {
		s.cursor.Advance(&chunk.FrameHeader)
		if chunk.Kind == protocol.Keyframe {
			s.newestKeyframe = chunk.FrameID
		}
	}
	return nil
}

func (s *Session) receiveControl(now time.Duration, c *connection, data []byte) error {
	message, err := protocol.Parse(data)
	if err != nil {
		return err
	}
	if answer, isAnswer := message.(*protocol.JoinAnswer); isAnswer {
		return s.receiveJoinAnswer(now, c, answer)
	} else if c.awaitsTicket {
		return protocol.Errorf(protocol.CodeUnavailable, "the first message is no JoinAnswer")
	}
	switch message := message.(type) {
	case *protocol.Accept:
		c.accepted, c.state, c.pingedAt, c.needsWarmUp = true, message.State, now, message.Standby
		c.ackInterval = time.Duration(message.AckIntervalMillis) * time.Millisecond
		c.standbyDelay = time.Duration(message.StandbyDelayMillis) * time.Millisecond
		c.addClockSample(now, message.ClientTime.Duration(), message.ServerTime.Duration())
		if c == s.current {
			s.announceConnection(now, c)
		} else {
			s.playback.hasQueued = s.fault == faultSilence // a joiner's standby is this late only behind a queue
		}
	case *protocol.Deadline:
		if c == s.current {
			c.frameDeadline = c.clock.ToLocal(now, message.Time)
		}
	case *protocol.Heartbeat:
		if c.state = message.State; c == s.current {
			s.playback.isRelayStarved = c.state == protocol.StateStarved
			s.playback.recordHeartbeat(now, message.Newest, c.level)
		}
	case *protocol.Pong:
		s.receivePong(now, c, message)
	case *protocol.Delivery:
		c.level, s.linkKbps, s.isRelayBusy = message.Level, message.LinkKbps, message.Busy
		c.ackInterval = time.Duration(message.AckIntervalMillis) * time.Millisecond
		if c.level == protocol.LevelTooSlow {
			s.playback.markTooSlow()
		}
	case *protocol.PeerAvailable:
		s.recordAvailablePeer(now)
	case *protocol.StreamConfig:
		c.config, s.bitrateKbps = message, message.GetTotalBitrateKbps()
		if s.config.Timing.IsViewer {
			s.checkIdentity(&s.broadcast, message.Broadcast)
		}
	case *protocol.End:
		if message.Last.Epoch < s.cursor.GetNewest().Epoch {
			return protocol.Errorf(protocol.CodeUnavailable, "end of replaced epoch %d", message.Last.Epoch)
		} else if c == s.current && !message.Interrupted && s.renewAfterEnd() {
			return nil
		}
	case *protocol.Error:
		return s.receiveError(c, message)
	}
	if c == s.current {
		s.handler.HandleControl(now, message)
		if end, isEnd := message.(*protocol.End); isEnd && (!end.Interrupted || !s.config.Waits) {
			s.finish(nil)
		}
	}
	return nil
}

func (s *Session) receivePong(now time.Duration, c *connection, pong *protocol.Pong) {
	c.addClockSample(now, pong.ClientTime, pong.ServerTime)
	if c.isStandby {
		if s.standbyBackoff.count = 0; c != s.spares[0] {
			s.secondStandbyBackoff.count = 0
		}
		// After a WarmUp, a Pong may also wait behind its own padding. The time until a stalled
		// relay answered is no queue, so only the delay from then on counts.
		s.playback.hasQueued = s.fault == faultSilence && c.needsWarmUp &&
			now-c.clock.ToLocal(now, pong.ServerTime) > s.current.clock.MinRTT()+maxIdleDelay
	} else if c.state == protocol.StateHealthy || c.state == protocol.StateDraining {
		c.lag.recordPong(*pong, s.config.SourceIsOrigin)
	}
}

func (s *Session) announceConnection(now time.Duration, c *connection) {
	c.lag = newLagMeter(now)
	s.handler.HandleConnect(now, c.endpoint)
}

// receiveError finishes the session if no server would answer differently, and
// otherwise returns refusal so that only its connection fails. A spare's refusal never
// interrupts a current connection.
func (s *Session) receiveError(c *connection, refusal *protocol.Error) error {
	switch {
	case refusal.Code == protocol.CodeUnauthorized:
		s.tickets.isNeeded = true
	case s.current != nil && s.current != c:
		if refusal.Code == protocol.CodeOverloaded {
			s.standbyBackoff.count = max(s.standbyBackoff.count, overloadFailureCount)
		}
	case refusal.Code == protocol.CodeOverloaded:
		s.isFull = true
	case refusal.Code == protocol.CodeMatchEnded && s.renewAfterEnd():
		return nil
	case !refusal.IsRetryable():
		s.finish(refusal)
		return nil
	}
	return refusal
}

// sendFeedback sends the acknowledgement and the ping if they are due. Pings have
// no timer of their own: a server that is not silent provides a call at least
// every heartbeat interval.
func (s *Session) sendFeedback(now time.Duration, c *connection) {
	if now >= c.getAckDeadline() {
		c.ackedBytes, c.ackedAt = c.consumedBytes, now
		s.ack = protocol.Ack{ByteCount: c.consumedBytes, ReceiveTime: c.consumedAt, Delay: now - c.consumedAt}
		s.sendOn(c, &s.ack)
	}
	if c.accepted && !c.silent && now >= c.pingedAt+c.pingInterval {
		c.pingInterval = min(max(2*c.pingInterval, firstPingInterval), s.config.Timing.PingInterval)
		s.sendPing(now, c)
	}
}

func (s *Session) sendPing(now time.Duration, c *connection) {
	c.pingedAt = now
	s.sendOn(c, &protocol.Ping{ClientTime: now})
}
