package subscription

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// Timing holds the timeouts that differ between viewers and relays.
type Timing struct {
	// SilenceTimeout is the least silence after which the session looks for another server.
	SilenceTimeout time.Duration
	// HedgeDelay is how long an attempt runs before a second one starts beside it.
	HedgeDelay time.Duration
	// AttemptTimeout is how long an attempt may take to report StateHealthy.
	AttemptTimeout time.Duration
	// MaxBackoff is the longest delay between two attempts.
	MaxBackoff   time.Duration
	PingInterval time.Duration
	// LagMoveLimit is how many attempts in a row the session may start
	// because a fast connection has begun to lag.
	LagMoveLimit int
}

// ViewerTiming suits links from fibre to 3G. HedgeDelay exceeds the handshake
// queue of a reconnection storm, so that hedging does not double the storm.
var ViewerTiming = &Timing{
	SilenceTimeout: 300 * time.Millisecond,
	HedgeDelay:     1100 * time.Millisecond,
	AttemptTimeout: 8 * time.Second,
	MaxBackoff:     8 * time.Second,
	PingInterval:   5 * time.Second,
	LagMoveLimit:   2,
}

// RelayTiming suits links between nodes. A relay changes parent before its own
// subscribers notice, and pings often because pongs measure its lag.
var RelayTiming = &Timing{
	SilenceTimeout: 250 * time.Millisecond,
	HedgeDelay:     100 * time.Millisecond,
	AttemptTimeout: 1500 * time.Millisecond,
	MaxBackoff:     time.Second,
	PingInterval:   80 * time.Millisecond,
}

const (
	maxConcurrentAttempts = 2
	// immediateAttemptCount attempts in a row have only jitter; later ones back off.
	immediateAttemptCount = 4
	attemptJitter         = 10 * time.Millisecond
	initialBackoff        = 250 * time.Millisecond
	// stablePeriod without an attempt resets the backoff.
	stablePeriod = 3 * time.Second
	// failurePenalty is how long a candidate that failed ranks below the others.
	failurePenalty = 10 * time.Second
	// deadTimeout is the silence after which any server is better than the current
	// connection, a new connection to the same server included.
	deadTimeout = time.Second
	// The least time between ticket requests doubles until the next stable period.
	minTicketInterval = time.Second
	maxTicketInterval = 32 * time.Second
)

var errAttemptTimeout = errors.New("no healthy subscription within the attempt timeout")

type candidate struct {
	protocol.Endpoint
	penalizedUntil time.Duration
}

// failover is the part of a Session that replaces the current connection.
type failover struct {
	candidates     []candidate
	attempts       []*connection
	attemptCount   int // since the last stable period
	lastAttemptAt  time.Duration
	backoffUntil   time.Duration
	nextTicketAt   time.Duration
	ticketInterval time.Duration
	degraded       bool
	lagBudget
	lastError error
}

// SetDegraded says whether the caller finds the current connection too slow. The
// session then looks for another server as it does after silence.
func (s *Session) SetDegraded(now time.Duration, degraded bool) {
	s.degraded = degraded
	s.startAttempt(now)
}

// MoveToFirstCandidate moves to the ticket's first candidate if it is healthy and
// has not failed recently.
func (s *Session) MoveToFirstCandidate(now time.Duration) {
	if s.current == nil || len(s.attempts) > 0 || len(s.candidates) == 0 {
		return
	}
	if first := s.candidates[0]; first.Endpoint != s.current.endpoint && now >= first.penalizedUntil {
		s.dial(now, first.Endpoint).voluntary = true
	}
}

func (s *Session) setCandidates(endpoints []protocol.Endpoint) {
	candidates := make([]candidate, len(endpoints))
	for index, endpoint := range endpoints {
		candidates[index].Endpoint = endpoint
		if known := s.findCandidate(endpoint); known != nil {
			candidates[index] = *known
		}
	}
	s.candidates = candidates
}

func (s *Session) findCandidate(endpoint protocol.Endpoint) *candidate {
	for index := range s.candidates {
		if s.candidates[index].Endpoint == endpoint {
			return &s.candidates[index]
		}
	}
	return nil
}

func (s *Session) findConnection(id transport.ConnectionID) *connection {
	if s.current != nil && s.current.id == id {
		return s.current
	}
	for _, attempt := range s.attempts {
		if attempt.id == id {
			return attempt
		}
	}
	return nil
}

func (s *Session) needsReplacement() bool {
	c := s.current
	return c == nil || c.silent || c.state >= protocol.StateStarved || s.degraded || c.lag.isLagging
}

func (s *Session) isAttemptUseful(attempt *connection) bool {
	return attempt.voluntary || s.needsReplacement() || !s.current.accepted
}

// resolveAttempts promotes, closes or times out each attempt. One that is no
// longer useful still completes its handshake, because Chromium delays new
// WebSockets after aborted handshakes.
func (s *Session) resolveAttempts(now time.Duration) {
	for _, attempt := range slices.Clone(s.attempts) {
		switch {
		case attempt.accepted && !s.isAttemptUseful(attempt):
			s.closeConnection(attempt)
		case attempt.accepted && s.sharesBottleneck(attempt):
			s.endLagSearch()
			s.closeConnection(attempt)
		case attempt.accepted && (attempt.state == protocol.StateHealthy || now >= s.getDeadTime()):
			s.promoteAttempt(now, attempt)
		case attempt.state >= protocol.StateStarved:
			s.failConnection(now, attempt, fmt.Errorf("server is %v", attempt.state))
		case now >= attempt.dialedAt+s.config.Timing.AttemptTimeout:
			s.failConnection(now, attempt, errAttemptTimeout)
		}
	}
}

// getDeadTime returns when the current connection counts as lost.
func (s *Session) getDeadTime() time.Duration {
	switch {
	case s.current == nil:
		return -transport.Never
	case s.current.silent:
		return s.current.heardAt + deadTimeout
	}
	return transport.Never
}

func (s *Session) promoteAttempt(now time.Duration, attempt *connection) {
	if previous := s.current; previous != nil {
		if !attempt.voluntary {
			s.penalizeCandidate(now, previous.endpoint)
		}
		s.closeConnection(previous)
	}
	s.removeAttempt(attempt)
	s.current, s.degraded = attempt, false
	attempt.recordMessage(now, s.config.Timing.SilenceTimeout+attempt.clock.MinRTT())
	s.sendOn(attempt, &protocol.Resume{Cursor: s.getResumeCursor(), LinkKbps: s.linkKbps})
	s.handler.HandleConnect(now, attempt.endpoint)
	if attempt.config != nil {
		s.handler.HandleControl(now, attempt.config)
	}
}

// getAttemptTime returns when the next attempt may start.
func (s *Session) getAttemptTime() time.Duration {
	if s.finished || !s.needsReplacement() || len(s.attempts) >= maxConcurrentAttempts {
		return transport.Never
	}
	earliest := transport.Never
	for index := range s.candidates {
		earliest = min(earliest, s.getAvailableTime(s.candidates[index].Endpoint))
	}
	if len(s.attempts) > 0 {
		earliest = max(earliest, s.getHedgeStart()+s.config.Timing.HedgeDelay)
	}
	return max(earliest, s.backoffUntil)
}

// getHedgeStart lets messages from a healthy server postpone a second attempt. On a
// slow link, the first attempt's handshake would otherwise cause the silence that starts it.
func (s *Session) getHedgeStart() time.Duration {
	if c := s.current; c != nil && c.state < protocol.StateStarved && !s.degraded {
		return max(s.lastAttemptAt, c.heardAt)
	}
	return s.lastAttemptAt
}

// getAvailableTime returns when endpoint may be dialed.
func (s *Session) getAvailableTime(endpoint protocol.Endpoint) time.Duration {
	switch {
	case slices.ContainsFunc(s.attempts, func(attempt *connection) bool { return attempt.endpoint == endpoint }):
		return transport.Never
	case s.current != nil && s.current.endpoint == endpoint:
		return s.getDeadTime()
	}
	return -transport.Never
}

func (s *Session) startAttempt(now time.Duration) {
	if !s.needsReplacement() && s.current.accepted && now >= s.lastAttemptAt+stablePeriod {
		s.attemptCount, s.backoffUntil = 0, min(s.backoffUntil, now)
		s.ticketInterval, s.nextTicketAt = 0, min(s.nextTicketAt, now)
	}
	if now < s.getAttemptTime() {
		return
	}
	var best *candidate
	for index := range s.candidates {
		c := &s.candidates[index]
		if now >= s.getAvailableTime(c.Endpoint) && (best == nil || max(c.penalizedUntil, now) < best.penalizedUntil) {
			best = c
		}
	}
	if now < best.penalizedUntil {
		s.requestTicket(now) // every candidate has failed recently
	}
	s.dial(now, best.Endpoint)
	s.attemptCount++
	s.countLagAttempt()
	if exponent := s.attemptCount - immediateAttemptCount; exponent >= 0 {
		s.backoffUntil = now + transport.GetBackoff(s.random, initialBackoff, s.config.Timing.MaxBackoff, exponent)
	}
}

func (s *Session) dial(now time.Duration, endpoint protocol.Endpoint) *connection {
	attempt := &connection{id: s.transport.Dial(endpoint), endpoint: endpoint, dialedAt: now}
	s.attempts, s.lastAttemptAt = append(s.attempts, attempt), now
	return attempt
}

func (s *Session) getFailoverDeadline() time.Duration {
	deadline := s.getAttemptTime()
	for _, attempt := range s.attempts {
		deadline = min(deadline, attempt.dialedAt+s.config.Timing.AttemptTimeout)
		if attempt.accepted {
			deadline = min(deadline, s.getDeadTime())
		}
	}
	return deadline
}

func (s *Session) requestTicket(now time.Duration) {
	if now >= s.nextTicketAt {
		s.ticketInterval = min(max(2*s.ticketInterval, minTicketInterval), maxTicketInterval)
		s.nextTicketAt = now + s.ticketInterval
		s.handler.RequestTicket()
	}
}

func (s *Session) failConnection(now time.Duration, c *connection, err error) {
	s.lastError = fmt.Errorf("%s: %w", c.endpoint.Node, err)
	s.penalizeCandidate(now, c.endpoint)
	s.closeConnection(c)
	s.backoffUntil = max(s.backoffUntil, now+transport.GetBackoff(s.random, attemptJitter, attemptJitter, 0))
}

func (s *Session) penalizeCandidate(now time.Duration, endpoint protocol.Endpoint) {
	if c := s.findCandidate(endpoint); c != nil {
		c.penalizedUntil = now + failurePenalty
	}
}

func (s *Session) closeConnection(c *connection) {
	s.transport.Close(c.id)
	s.removeAttempt(c)
	if c == s.current {
		s.current, s.degraded = nil, false
	}
}

func (s *Session) removeAttempt(c *connection) {
	s.attempts = slices.DeleteFunc(s.attempts, func(attempt *connection) bool { return attempt == c })
}
