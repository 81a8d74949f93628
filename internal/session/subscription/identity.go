package subscription

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/protocol"
)

// staleTicketTimeout is how long a stale ticket may yield no frame. It exceeds the usual wait for a keyframe.
const staleTicketTimeout = 3 * time.Second

// identity is the part of a Session that knows which match its ID names. A cursor must never continue in another.
type identity struct {
	incarnation string
	broadcast   string // see protocol.StreamConfig
	// hasStaleTicket is true if the latest ticket, which came at ticketAt, has protocol.Ticket.Stale.
	hasStaleTicket bool
	ticketAt       time.Duration
	// hasRenewedAfterEnd is true if the previous ticket led to an end.
	hasRenewedAfterEnd bool
}

func (s *Session) hasFrame() bool { return s.cursor.GetNewest().Epoch > 0 }

// waitsForFirstFrame reports whether the viewer has asked for whichever match has its ID next.
func (s *Session) waitsForFirstFrame() bool {
	return s.config.Waits && s.config.Timing.IsViewer && !s.hasFrame()
}

func (s *Session) identifyTicket(now time.Duration, ticket *protocol.Ticket) {
	mayChangeMatch := s.waitsForFirstFrame() || s.hasStaleTicket && !s.hasFrame()
	if mayChangeMatch && s.incarnation != "" && cmp.Or(ticket.Incarnation, s.incarnation) != s.incarnation {
		s.leaveMatch()
	}
	s.checkIdentity(&s.incarnation, ticket.Incarnation)
	s.hasStaleTicket, s.ticketAt = ticket.Stale, now
}

// checkIdentity keeps the first value that is not empty in known, and ends the session at any other.
func (s *Session) checkIdentity(known *string, received string) {
	if *known = cmp.Or(*known, received); !s.finished && cmp.Or(received, *known) != *known {
		s.finish(protocol.Errorf(protocol.CodeMatchEnded, "the ID %s now names another match", s.match))
	}
}

// leaveMatch returns the session to its state before the first ticket.
func (s *Session) leaveMatch() {
	s.closeConnections()
	s.identity, s.candidates = identity{}, nil
}

// renewAfterEnd takes an end from a relay, and reports whether it requests a new ticket instead of finishing. The
// relay may hold an earlier broadcast of the schedule, so only the refusal of a ticket ends a wait without a frame.
// A stale ticket is renewed once, because no issuer may learn of the end while the coordinators are down.
func (s *Session) renewAfterEnd() bool {
	if !s.waitsForFirstFrame() && (!s.hasStaleTicket || s.hasFrame() || s.hasRenewedAfterEnd) {
		return false
	}
	s.leaveMatch()
	s.hasRenewedAfterEnd = true
	s.tickets.requestAfterEnd()
	return true
}

func (s *Session) renewStaleTicket(now time.Duration) {
	if s.hasStaleTicket && !s.hasFrame() && now >= s.ticketAt+staleTicketTimeout {
		s.tickets.requestIfDue(now)
	}
}
