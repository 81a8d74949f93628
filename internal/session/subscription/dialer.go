package subscription

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	maxSpareCount = 2
	// During a fault, immediateDialCount dials in a row have only jitter; later ones back off.
	immediateDialCount = 4
	dialJitter         = 10 * time.Millisecond
	initialBackoff     = 250 * time.Millisecond
	// stablePeriod without a fault resets that backoff.
	stablePeriod = 3 * time.Second
	// redialTimeout is the silence after which a new connection to the same server may
	// be faster than TCP's next retransmission.
	redialTimeout = time.Second
	// failurePenalty is how long a session does not return to a candidate voluntarily.
	failurePenalty = 10 * time.Second

	// A standby is dialed after a random 1/8 to 8/8 of standbyDelay, which keeps its handshake
	// out of the storm that a failover causes. The delay doubles while standbys fail.
	standbyDelay    = 9 * time.Second
	maxStandbyDelay = 72 * time.Second
	// Beyond distantRoundTrip, a failover without a standby loses frames.
	distantRoundTrip    = 150 * time.Millisecond
	distantStandbyDelay = 500 * time.Millisecond

	// The least time between ticket requests doubles until the next stable period.
	minTicketInterval = time.Second
	maxTicketInterval = 32 * time.Second
	// fullTicketInterval, less jitter, separates the ticket requests while the service is full.
	fullTicketInterval = 4 * time.Second
)

var errServiceFull = protocol.Errorf(protocol.CodeOverloaded, "every relay is full")

type candidate struct {
	protocol.Endpoint
	// penalizedUntil is 0 if the candidate has never failed.
	penalizedUntil time.Duration
}

// backoff allows the next dial at dueAt, after count dials without lasting success.
type backoff struct {
	count int
	dueAt time.Duration
}

// dialer is the part of a Session that opens spares and keeps the candidates fresh.
type dialer struct {
	candidates   []candidate
	faultBackoff backoff
	// standbyBackoff.dueAt is 0 while no standby is planned.
	standbyBackoff backoff

	needsTicket                  bool
	nextTicketAt, ticketInterval time.Duration
	isFull                       bool
	// fullUntil delays dials after a full ticket. It is finite, because failover needs no coordinator.
	fullUntil time.Duration
}

// MoveToFirstCandidate moves to the ticket's first candidate if it is healthy and
// has not failed recently.
func (s *Session) MoveToFirstCandidate(now time.Duration) {
	if s.current == nil || len(s.spares) > 0 || len(s.candidates) == 0 {
		return
	}
	if first := s.candidates[0]; first.Endpoint != s.current.endpoint && now >= first.penalizedUntil {
		s.dial(now, first.Endpoint).isVoluntary = true
	}
}

func (s *Session) setCandidates(now time.Duration, ticket *protocol.Ticket) {
	candidates := make([]candidate, len(ticket.Relays))
	for index, endpoint := range ticket.Relays {
		candidates[index].Endpoint = endpoint
		if known := s.findCandidate(endpoint); known != nil {
			candidates[index].penalizedUntil = known.penalizedUntil
		}
	}
	s.candidates, s.fullUntil = candidates, 0
	if ticket.Full && s.current == nil {
		s.isFull, s.lastError = true, errServiceFull
	}
	if ticket.Full && s.isWaiting(now) {
		s.fullUntil, s.needsTicket, s.ticketInterval = now+2*fullTicketInterval, true, 0
		s.nextTicketAt = now + transport.GetBackoff(s.random, fullTicketInterval, fullTicketInterval, 0)
	}
}

// isWaiting reports whether relays would treat the subscriber as a new viewer.
func (s *Session) isWaiting(now time.Duration) bool {
	return s.current == nil && !s.playback.isPlaying(now)
}

func (s *Session) findCandidate(endpoint protocol.Endpoint) *candidate {
	for index := range s.candidates {
		if s.candidates[index].Node == endpoint.Node {
			return &s.candidates[index]
		}
	}
	return nil
}

func (s *Session) recordFailure(now time.Duration, endpoint protocol.Endpoint) {
	if c := s.findCandidate(endpoint); c != nil {
		c.penalizedUntil = now + failurePenalty
	}
}

// delayDial follows a failed connection. A full relay resets most connections without
// an Error, so a viewer without a connection soon asks a coordinator.
func (s *Session) delayDial(now time.Duration) {
	s.faultBackoff.dueAt = max(s.faultBackoff.dueAt, now+transport.GetBackoff(s.random, dialJitter, dialJitter, 0))
	s.needsTicket = s.needsTicket || s.current == nil && (s.isFull && s.isWaiting(now) || s.faultBackoff.count >= 2)
}

// getAvailableTime returns when endpoint may be dialed.
func (s *Session) getAvailableTime(endpoint protocol.Endpoint) time.Duration {
	switch c := s.current; {
	case slices.ContainsFunc(s.spares, func(spare *connection) bool { return spare.endpoint.Node == endpoint.Node }):
		return transport.Never
	case c == nil || c.endpoint.Node != endpoint.Node:
		return 0
	case c.silent:
		return c.heardAt + redialTimeout
	}
	return transport.Never
}

// getDialTime returns when the next spare is due.
func (s *Session) getDialTime() time.Duration {
	dueAt := max(s.faultBackoff.dueAt, s.fullUntil)
	switch {
	case s.fault == faultNone && s.standbyBackoff.dueAt != 0:
		dueAt = s.standbyBackoff.dueAt
	case s.fault == faultNone, len(s.spares) == maxSpareCount:
		return transport.Never
	case len(s.spares) == 0:
	case s.fault == faultLag:
		return transport.Never // a second handshake would wait in the same queue
	case s.spares[0].isStandby:
		dueAt = max(dueAt, s.faultAt+s.config.Timing.HedgeDelay)
	default:
		dueAt = max(dueAt, s.spares[0].dialedAt+s.config.Timing.HedgeDelay)
	}
	availableAt := transport.Never
	for index := range s.candidates {
		availableAt = min(availableAt, s.getAvailableTime(s.candidates[index].Endpoint))
	}
	return max(dueAt, availableAt)
}

func (s *Session) getTicketTime() time.Duration {
	if s.needsTicket {
		return s.nextTicketAt
	}
	return transport.Never
}

func (s *Session) dialIfDue(now time.Duration) {
	isSettled := s.fault == faultNone && s.current.accepted
	if isSettled && now >= s.faultAt+stablePeriod && s.faultBackoff.count > 0 {
		s.faultBackoff, s.ticketInterval, s.nextTicketAt = backoff{}, 0, min(s.nextTicketAt, now+minTicketInterval)
	}
	if !isSettled || len(s.spares) > 0 || !s.config.Timing.IsViewer {
		s.standbyBackoff.dueAt = 0
	} else if s.standbyBackoff.dueAt == 0 {
		s.standbyBackoff.dueAt = now + s.drawStandbyDelay()
	}
	if now >= s.getDialTime() {
		s.dialBestCandidate(now)
	}
	if now >= s.getTicketTime() {
		s.ticketInterval = min(max(2*s.ticketInterval, minTicketInterval), maxTicketInterval)
		s.needsTicket, s.nextTicketAt = false, now+s.ticketInterval
		s.handler.RequestTicket()
	}
}

func (s *Session) drawStandbyDelay() time.Duration {
	const maxExponent = 8
	delay := standbyDelay
	if s.current.clock.MinRTT() > distantRoundTrip {
		delay = distantStandbyDelay
	}
	delay = min(delay<<min(s.standbyBackoff.count, maxExponent), maxStandbyDelay)
	return delay - time.Duration(s.random.Int64N(int64(delay-delay/8)))
}

// dialBestCandidate prefers the ticket's order, and then the candidate that failed longest ago.
func (s *Session) dialBestCandidate(now time.Duration) {
	var best *candidate
	for index := range s.candidates {
		if c := &s.candidates[index]; now >= s.getAvailableTime(c.Endpoint) && (best == nil || c.penalizedUntil < best.penalizedUntil) {
			best = c
		}
	}
	s.dial(now, best.Endpoint)
	retry := &s.faultBackoff
	if s.fault == faultNone {
		retry = &s.standbyBackoff
	} else if exponent := retry.count + 1 - immediateDialCount; exponent >= 0 {
		retry.dueAt = now + transport.GetBackoff(s.random, initialBackoff, s.config.Timing.MaxBackoff, exponent)
	}
	hasTriedAll := retry.count > 0 && retry.count%len(s.candidates) == 0
	s.needsTicket, s.standbyBackoff.dueAt = s.needsTicket || hasTriedAll, 0
	retry.count++
}

func (s *Session) dial(now time.Duration, endpoint protocol.Endpoint) *connection {
	spare := &connection{id: s.transport.Dial(endpoint), endpoint: endpoint, dialedAt: now, level: protocol.LevelFull}
	spare.answerDeadline = now + s.config.Timing.AnswerTimeout
	s.spares = append(s.spares, spare)
	return spare
}
