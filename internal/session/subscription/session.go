// Package subscription is the subscriber's side of the protocol as a pure state
// machine: handshake, acknowledgements, clock translation and failover. Viewers,
// relays, the load generator and the simulation all run it.
//
// A session has one current connection, which alone carries frames, and at most one spare
// connection to each candidate. A viewer keeps one spare open as its standby, or two if it is distant. When the
// current connection has a fault, the session asks its standby and then the other
// candidates. The first that answers replaces the current connection and resumes from the
// cursor, so no frame is lost or received twice. If the current connection recovers first,
// the fault was on the subscriber's own link, and it stays.
package subscription

import (
	"cmp"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/node/stall"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// Handler receives a session's output. Its methods may call only the session's
// Send, RequestKeyframe, MarkConsumed and read-only methods.
type Handler interface {
	// HandleConnect announces the connection that carries frames from now on.
	HandleConnect(now time.Duration, endpoint protocol.Endpoint)
	// HandleChunk receives every chunk unfiltered, with CaptureTime on the local
	// clock. The chunk is valid during the call. An error fails the connection.
	HandleChunk(now time.Duration, chunk *protocol.Chunk) error
	// HandleControl receives the current connection's other messages.
	HandleControl(now time.Duration, message protocol.Message)
	// RequestTicket asks for fresh candidates and a fresh token, to be supplied
	// later through SetToken and SetTicket, or to be answered with SetTicketError.
	RequestTicket()
	// HandleFinish is the last call. err is nil if the match ended.
	HandleFinish(err error)
}

// Config configures a Session.
type Config struct {
	// Timing is ViewerTiming or RelayTiming.
	Timing        *Timing
	BaseLayerOnly bool
	// ExcludesT2 omits the LayerCount of protocol.Subscribe.
	ExcludesT2 bool
	// Audio and Events subscribe to those tracks too.
	Audio, Events bool
	// AcceptsReordering is that of protocol.Subscribe.
	AcceptsReordering bool
	// Undelayed is that of protocol.Subscribe.
	Undelayed bool
	// ResetDecoderOnReconnect models a decoder that does not survive a
	// reconnection, so that delivery continues at a keyframe.
	ResetDecoderOnReconnect bool
	// DefersAcks leaves chunks unacknowledged until MarkConsumed.
	DefersAcks bool
	// SourceIsOrigin is true if the servers may name frames that they do not hold.
	SourceIsOrigin bool
	// Waits keeps the session open while the match is interrupted.
	Waits bool
	// Seed seeds the jitter.
	Seed uint64
}

// Session is one subscription to one match. It implements transport.Machine, and
// ignores events for connections that are not its own.
type Session struct {
	config    Config
	transport transport.Transport
	// joiner is nil before Join.
	joiner  transport.Joiner
	handler Handler
	random  *rand.Rand

	match, route, token string
	identity
	cursor         protocol.Cursor
	newestKeyframe protocol.FrameID
	linkKbps       int  // of the latest Delivery
	isRelayBusy    bool // of the latest Delivery
	bitrateKbps    int  // of the latest StreamConfig
	feedLimit      int
	finished       bool

	current *connection // nil while disconnected
	// peakGap is the longest recent time between two messages of a current connection.
	peakGap  time.Duration
	stall    stall.Detector
	playback playback
	failover
	dialer
	tickets ticketSchedule

	chunk   protocol.Chunk // reused so that a chunk does not allocate
	ack     protocol.Ack   // reused likewise
	scratch []byte
}

// New returns a session that connects once it has a ticket.
func New(config Config, connector transport.Transport, handler Handler) *Session {
	return &Session{config: config, transport: connector, handler: handler, random: rand.New(rand.NewPCG(config.Seed, 0))}
}

// SetToken sets the token for later connections.
func (s *Session) SetToken(token string) { s.token = token }

// Resubscribe replaces every connection, so that servers check the current token. Frames continue after the cursor.
func (s *Session) Resubscribe(now time.Duration) {
	status := s.Status()
	s.closeConnections()
	if status.Connected {
		s.dial(now, status.Endpoint) // the server has no fault, so this counts in no backoff
	}
	s.Tick(now)
}

// SetFeedLimit sets protocol.Subscribe.FeedLimit for later connections.
func (s *Session) SetFeedLimit(limit int) { s.feedLimit = limit }

// SetTicket replaces the candidates. Open connections stay. A ticket for another
// incarnation of the match ends the session, unless it may still change its match.
func (s *Session) SetTicket(now time.Duration, ticket protocol.Ticket) {
	s.applyTicket(now, &ticket)
	s.Tick(now)
}

func (s *Session) applyTicket(now time.Duration, ticket *protocol.Ticket) {
	s.identifyTicket(now, ticket)
	s.match, s.route = ticket.Match, ticket.Route
	s.setCandidates(now, ticket)
}

// SetTicketError reports a ticket request that failed with err and may be repeated. A session
// without a working connection then calls RequestTicket again after a backoff.
func (s *Session) SetTicketError(now time.Duration, err error) {
	if !s.Status().Connected {
		s.tickets.recordFailure(now, s.random, protocol.AsError(err).Code)
	}
}

// SetCursor sets the position from which later connections resume.
func (s *Session) SetCursor(cursor protocol.Cursor) { s.cursor = cursor }

// Status describes a session's current connection.
type Status struct {
	// Connected is true while a server has accepted the subscription and is not silent.
	Connected bool
	// IsFull is true from a refusal for lack of capacity until a server answers a subscription.
	IsFull   bool
	Endpoint protocol.Endpoint
	State    protocol.SourceState
	// Level is that of the latest Delivery, unless the session finds its link too slow.
	Level  protocol.DeliveryLevel
	MinRTT time.Duration
	// LastError is why the latest connection failed.
	LastError error
}

// Status returns the state of the current connection.
func (s *Session) Status() Status {
	status := Status{IsFull: s.isFull, Level: protocol.LevelFull, LastError: s.lastError}
	if c := s.current; c != nil {
		status.Connected = c.accepted && !c.silent
		status.Endpoint, status.State, status.Level, status.MinRTT = c.endpoint, c.state, c.level, c.clock.MinRTT()
		if s.playback.isTooSlow {
			status.Level = protocol.LevelTooSlow
		}
	}
	return status
}

// Send sends message on the current connection, or drops it if there is none.
func (s *Session) Send(message protocol.Message) {
	if s.current != nil && s.current.accepted {
		s.sendOn(s.current, message)
	}
}

// RequestKeyframe asks for a keyframe later than the newest one received.
func (s *Session) RequestKeyframe() { s.Send(&protocol.KeyframeRequest{After: s.newestKeyframe}) }

// MarkConsumed lets the session acknowledge all chunk messages but the last unreadBytes.
func (s *Session) MarkConsumed(now time.Duration, unreadBytes uint64) {
	if c := s.current; c != nil && c.receivedBytes > c.consumedBytes+unreadBytes {
		c.consumedBytes, c.consumedAt = c.receivedBytes-unreadBytes, now
	}
}

// Close closes every connection without calling the handler.
func (s *Session) Close() {
	s.finished = true
	s.closeConnections()
}

func (s *Session) closeConnections() {
	s.closeSpares()
	if s.current != nil {
		s.closeConnection(s.current)
	}
}

func (s *Session) finish(err error) {
	s.Close()
	s.handler.HandleFinish(err)
}

// HandleOpen implements transport.Machine.
func (s *Session) HandleOpen(now time.Duration, id transport.ConnectionID) {
	c := s.findConnection(id)
	if c == nil {
		return
	}
	if c.isSubscribed {
		s.openSubscribed(now, c)
		return
	}
	subscribe := s.newSubscribe(now)
	switch {
	case s.current == nil:
		// A slow handshake is the first evidence of a slow link or a busy server.
		s.makeCurrent(now, c, max(s.config.Timing.HedgeDelay, now-c.dialedAt))
		subscribe.Cursor, subscribe.LinkKbps = s.getResumeCursor(), s.getResumeKbps()
	case s.fault == faultNone && c.isStandby:
		subscribe.Paused, subscribe.Standby, subscribe.Relay = true, true, s.current.endpoint.Node
		subscribe.SecondStandby = c.isSecond
	case s.fault == faultSilence && s.config.Timing.IsViewer && s.current.level == protocol.LevelFull:
		// The Accept would be followed by a Resume, so this saves a round trip.
		c.isStandby, c.isResumed, s.playback.hasQueued = false, true, true
		subscribe.Cursor, subscribe.LinkKbps = s.getResumeCursor(), s.getResumeKbps()
	default:
		subscribe.Paused, c.isStandby = true, false
	}
	s.sendOn(c, &subscribe)
}

func (s *Session) newSubscribe(now time.Duration) protocol.Subscribe {
	subscribe := protocol.Subscribe{
		Match: s.match, Token: s.token, Route: s.route, BaseLayerOnly: s.config.BaseLayerOnly,
		AcceptsReordering: s.config.AcceptsReordering, FeedLimit: s.feedLimit, Undelayed: s.config.Undelayed,
		Tracks: protocol.ListTracks(s.config.Audio, s.config.Events), ClientTime: protocol.ToMicroseconds(now),
		AcceptsRebalancing: s.config.Timing.IsViewer && !s.config.ResetDecoderOnReconnect,
	}
	if !s.config.ExcludesT2 {
		subscribe.LayerCount = protocol.MaxLayerCount
	}
	return subscribe
}

// HandleClose implements transport.Machine.
func (s *Session) HandleClose(now time.Duration, id transport.ConnectionID, err error) {
	if c := s.findConnection(id); c != nil {
		s.failConnection(now, c, err)
		s.Tick(now)
	}
}

// Tick implements transport.Machine.
func (s *Session) Tick(now time.Duration) {
	if s.finished {
		return
	}
	s.enforceDeadline(now)
	s.updateFault(now)
	s.resolveSpares(now)
	if s.current != nil {
		s.sendFeedback(now, s.current)
	}
	s.renewStaleTicket(now)
	s.dialIfDue(now)
}

// Deadline implements transport.Machine.
func (s *Session) Deadline() time.Duration {
	if s.finished {
		return transport.Never
	}
	deadline := min(s.getDialTime(), s.tickets.getRequestTime(), cmp.Or(s.getPreferenceEnd(), transport.Never))
	for _, spare := range s.spares {
		deadline = min(deadline, spare.answerDeadline)
	}
	if c := s.current; c != nil {
		deadline = min(deadline, c.getAckDeadline(), c.frameDeadline)
		if !c.silent {
			deadline = min(deadline, s.stall.ExtendDeadline(c.silenceDeadline))
		}
	}
	return deadline
}

func (s *Session) getResumeCursor() protocol.Cursor {
	cursor := s.cursor
	if s.config.ResetDecoderOnReconnect {
		cursor.BaseSequence = 0
	}
	return cursor
}

// getResumeKbps returns the link rate to tell the next relay. It withholds a high rate after an
// outage or a collapse, which a relay's Delivery could not report. A joiner or a distant viewer that has
// kept up claims the rate of a fast link, because a measurement would take the time of its frames.
// A lost retransmission silences a distant link for up to three round trips, which is no outage.
func (s *Session) getResumeKbps() int {
	linkKbps, roundTrip := s.linkKbps, s.current.clock.MinRTT()
	if linkKbps == 0 && s.playback.isKeepingUp() && (s.playback.isJoining() || roundTrip > distantRoundTrip) {
		linkKbps = s.bitrateKbps * 3 / 2
	}
	if linkKbps > s.bitrateKbps && (s.peakGap > max(outageGap, 3*roundTrip) || s.playback.isTooSlow) {
		return 0
	}
	return linkKbps
}

func (s *Session) sendOn(c *connection, message protocol.Message) {
	s.scratch = protocol.Append(s.scratch[:0], message)
	s.transport.Send(c.id, s.scratch)
}
