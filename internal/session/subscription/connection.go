package subscription

import (
	"time"

	"tuvalo.example/spectator/internal/session/clocksync"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxSilenceTimeout exceeds the time of one chunk on a 64 kbit/s link.
	maxSilenceTimeout = 3 * time.Second
	// gapDecayDivisor makes the remembered gap shrink by 1 s in every 8 s.
	gapDecayDivisor = 8
	// firstPingInterval doubles up to Timing.PingInterval.
	firstPingInterval = 250 * time.Millisecond
)

// connection is the current connection or an attempt to replace it.
type connection struct {
	id       transport.ConnectionID
	endpoint protocol.Endpoint
	dialedAt time.Duration
	// voluntary marks an attempt that replaces even a healthy connection.
	voluntary bool

	accepted bool
	state    protocol.SourceState
	clock    clocksync.Estimator
	// config is a StreamConfig that arrived while the connection was an attempt.
	config *protocol.StreamConfig

	heardAt         time.Duration
	peakGap         time.Duration // longest recent time between two messages
	silenceDeadline time.Duration
	deadlineMoved   bool
	silent          bool
	lag             lagDetector

	captureTime   time.Duration // of the frame in progress, so that all its chunks agree
	receivedBytes uint64
	ackedBytes    uint64
	chunkAt       time.Duration
	ackedAt       time.Duration
	ackInterval   time.Duration
	pingAt        time.Duration
	pingInterval  time.Duration
}

// recordMessage restarts the silence timer, which adapts to the link's recent gaps.
func (c *connection) recordMessage(now, minTimeout time.Duration) {
	gap := now - c.heardAt
	c.peakGap = min(max(gap, c.peakGap-gap/gapDecayDivisor), maxSilenceTimeout/2)
	c.heardAt, c.silent, c.deadlineMoved = now, false, false
	c.silenceDeadline = now + max(minTimeout, 2*c.peakGap)
}

// checkSilence marks the connection silent at its deadline. A check that is
// itself late means that this process was not running, so unread messages get
// one more heartbeat interval to arrive.
func (c *connection) checkSilence(now time.Duration) {
	switch {
	case c.silent || now < c.silenceDeadline:
	case now-c.silenceDeadline > protocol.HeartbeatInterval && !c.deadlineMoved:
		c.silenceDeadline, c.deadlineMoved = now+protocol.HeartbeatInterval, true
	default:
		c.silent = true
	}
}

func (c *connection) getAckDeadline() time.Duration {
	switch {
	case c.receivedBytes == c.ackedBytes:
		return transport.Never
	case c.ackedBytes == 0:
		return c.chunkAt
	}
	return c.ackedAt + c.ackInterval
}

// HandleMessage implements transport.Machine.
func (s *Session) HandleMessage(now time.Duration, id transport.ConnectionID, message []byte) {
	c := s.findConnection(id)
	if c == nil {
		return
	}
	c.recordMessage(now, s.config.Timing.SilenceTimeout)
	var err error
	if protocol.GetType(message) == protocol.TypeChunk {
		err = s.receiveChunk(now, c, message)
	} else {
		err = s.receiveControl(now, c, message)
	}
	if err != nil {
		s.failConnection(now, c, err)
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
	if chunk.Offset == 0 {
		c.captureTime = c.clock.ToLocal(now, chunk.CaptureTime)
	}
	chunk.CaptureTime = c.captureTime
	c.receivedBytes += uint64(len(message))
	c.chunkAt = now
	s.checkChunkLag(now, chunk)
	if err := s.handler.HandleChunk(now, chunk); err != nil {
		return err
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
	switch message := message.(type) {
	case *protocol.Accept:
		c.accepted, c.state = true, message.State
		c.ackInterval = time.Duration(message.AckIntervalMillis) * time.Millisecond
		c.clock.AddSample(message.ClientTime.Duration(), message.ServerTime.Duration(), now)
		if c == s.current {
			s.handler.HandleConnect(now, c.endpoint)
		}
	case *protocol.Heartbeat:
		c.state = message.State
		c.lag.recordHeartbeat()
	case *protocol.Pong:
		c.clock.AddSample(message.ClientTime, message.ServerTime, now)
		c.lag.recordPong(now, message.ClientTime)
	case *protocol.Delivery:
		s.recordDeliveryLevel(c, message.Level)
		s.linkKbps = message.LinkKbps
		c.ackInterval = time.Duration(message.AckIntervalMillis) * time.Millisecond
	case *protocol.StreamConfig:
		c.config = message
	case *protocol.End:
		if message.Last.Epoch < s.cursor.Epoch {
			return protocol.Errorf(protocol.CodeUnavailable, "end of replaced epoch %d", message.Last.Epoch)
		}
	case *protocol.Error:
		return s.receiveError(now, message)
	}
	if c == s.current {
		s.handler.HandleControl(now, message)
		if _, ended := message.(*protocol.End); ended {
			s.finish(nil)
		}
	}
	return nil
}

// receiveError finishes the session if no server would answer differently, and
// otherwise returns refusal so that only its connection fails.
func (s *Session) receiveError(now time.Duration, refusal *protocol.Error) error {
	if refusal.Code == protocol.CodeUnauthorized {
		s.requestTicket(now)
	} else if !refusal.IsRetryable() {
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
		c.ackedBytes, c.ackedAt = c.receivedBytes, now
		s.ack = protocol.Ack{ByteCount: c.receivedBytes, ReceiveTime: c.chunkAt, Delay: now - c.chunkAt}
		s.sendOn(c, &s.ack)
	}
	if c.accepted && !c.silent && now >= c.pingAt {
		c.pingInterval = min(max(2*c.pingInterval, firstPingInterval), s.config.Timing.PingInterval)
		c.pingAt = now + c.pingInterval
		s.sendOn(c, &protocol.Ping{ClientTime: now})
	}
}
