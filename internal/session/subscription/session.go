// Package subscription is the subscriber's side of the protocol as a pure state
// machine: handshake, acknowledgements, clock translation, stall detection and
// failover. Viewers, relays, the load generator and the simulation all run it.
//
// Only the current connection carries frames. To replace it, the session
// subscribes to another candidate with Paused set, and once that server reports
// StateHealthy it closes the current connection and resumes from the cursor. No
// frame is lost or received twice.
package subscription

import (
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// Handler receives a session's output. Its methods may call only the session's
// Send, RequestKeyframe and read-only methods.
type Handler interface {
	// HandleConnect announces the connection that carries frames from now on.
	HandleConnect(now time.Duration, endpoint protocol.Endpoint)
	// HandleChunk receives every chunk unfiltered, with CaptureTime on the local
	// clock. The chunk is valid during the call. An error fails the connection.
	HandleChunk(now time.Duration, chunk *protocol.Chunk) error
	// HandleControl receives the current connection's other messages.
	HandleControl(now time.Duration, message protocol.Message)
	// RequestTicket asks for fresh candidates and a fresh token, to be supplied
	// later through SetToken and SetTicket. It is called at most once a second.
	RequestTicket()
	// HandleFinish is the last call. err is nil if the match ended.
	HandleFinish(err error)
}

// Config configures a Session.
type Config struct {
	// Timing is ViewerTiming or RelayTiming.
	Timing        *Timing
	BaseLayerOnly bool
	// ResetDecoderOnReconnect models a decoder that does not survive a
	// reconnection, so that delivery continues at a keyframe.
	ResetDecoderOnReconnect bool
	// Seed seeds the jitter.
	Seed uint64
}

// Session is one subscription to one match. It implements transport.Machine, and
// ignores events for connections that are not its own.
type Session struct {
	config    Config
	transport transport.Transport
	handler   Handler
	random    *rand.Rand

	match, route, token string
	cursor              protocol.Cursor
	newestKeyframe      protocol.FrameID
	linkKbps            int // of the latest Delivery
	finished            bool

	current *connection // carries frames; nil while disconnected
	failover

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

// SetTicket replaces the candidates. The current connection stays.
func (s *Session) SetTicket(now time.Duration, ticket protocol.Ticket) {
	s.match, s.route = ticket.Match, ticket.Route
	s.setCandidates(ticket.Relays)
	s.Tick(now)
}

// SetCursor sets the position from which later connections resume.
func (s *Session) SetCursor(cursor protocol.Cursor) { s.cursor = cursor }

// Status describes a session's current connection.
type Status struct {
	// Connected is true while a server has accepted the subscription and is not silent.
	Connected bool
	Endpoint  protocol.Endpoint
	State     protocol.SourceState
	MinRTT    time.Duration
	// LastError is why the latest connection or attempt failed.
	LastError error
}

// Status returns the state of the current connection.
func (s *Session) Status() Status {
	c := s.current
	if c == nil {
		return Status{LastError: s.lastError}
	}
	return Status{
		Connected: c.accepted && !c.silent, Endpoint: c.endpoint, State: c.state,
		MinRTT: c.clock.MinRTT(), LastError: s.lastError,
	}
}

// Send sends message on the current connection, or drops it if there is none.
func (s *Session) Send(message protocol.Message) {
	if s.current != nil && s.current.accepted {
		s.sendOn(s.current, message)
	}
}

// RequestKeyframe asks for a keyframe later than the newest one received.
func (s *Session) RequestKeyframe() { s.Send(&protocol.KeyframeRequest{After: s.newestKeyframe}) }

// Close closes every connection without calling the handler.
func (s *Session) Close() {
	s.finished = true
	for len(s.attempts) > 0 {
		s.closeConnection(s.attempts[0])
	}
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
	// A slow handshake is the first evidence of a slow link or a busy server.
	c.peakGap, c.heardAt = (now-c.dialedAt)/2, now
	subscribe := protocol.Subscribe{
		Match: s.match, Token: s.token, Route: s.route, BaseLayerOnly: s.config.BaseLayerOnly,
		LinkKbps: s.linkKbps, ClientTime: protocol.ToMicroseconds(now),
	}
	switch {
	case s.current == nil:
		s.removeAttempt(c)
		s.current = c
		c.silenceDeadline = now + max(s.config.Timing.HedgeDelay, now-c.dialedAt)
		subscribe.Cursor = s.getResumeCursor()
	case s.isAttemptUseful(c):
		subscribe.Paused = true
	default:
		s.closeConnection(c)
		return
	}
	s.sendOn(c, &subscribe)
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
	if c := s.current; c != nil {
		c.checkSilence(now)
		s.sendFeedback(now, c)
	}
	s.resolveAttempts(now)
	if s.current != nil {
		s.checkLagProbe(now)
	}
	s.startAttempt(now)
}

// Deadline implements transport.Machine.
func (s *Session) Deadline() time.Duration {
	deadline := s.getFailoverDeadline()
	if c := s.current; c != nil {
		deadline = min(deadline, c.getAckDeadline())
		if !c.silent {
			deadline = min(deadline, c.silenceDeadline)
		}
	}
	return deadline
}

func (s *Session) getResumeCursor() protocol.Cursor {
	if s.config.ResetDecoderOnReconnect {
		s.cursor.BaseSequence = 0
	}
	return s.cursor
}

func (s *Session) sendOn(c *connection, message protocol.Message) {
	s.scratch = protocol.Append(s.scratch[:0], message)
	s.transport.Send(c.id, s.scratch)
}
