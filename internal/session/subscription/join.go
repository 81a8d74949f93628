package subscription

import (
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// Join starts a viewer that has no ticket. Its first connection, to the relay or coordinator at serverURL, asks
// for the ticket and the frames in its handshake. If that fails or is slow, the session calls RequestTicket.
// joiner must open the connections of the session's transport.
func (s *Session) Join(now time.Duration, joiner transport.Joiner, serverURL, match, site string) {
	s.joiner, s.match = joiner, match
	s.tickets.requestAt(now + s.config.Timing.HedgeDelay)
	server := protocol.NewEndpoint("", serverURL, protocol.SubscribePath)
	s.dialSubscribed(now, server, &protocol.TicketOptions{Site: site, CanWait: s.config.Waits})
	s.Tick(now)
}

// dialSubscribed opens a spare whose handshake carries its Subscribe.
func (s *Session) dialSubscribed(now time.Duration, endpoint protocol.Endpoint, options *protocol.TicketOptions) {
	subscribe := s.newSubscribe(now)
	subscribe.Ticket = options
	spare := s.addSpare(now, s.joiner.DialSubscribed(endpoint, &subscribe), endpoint)
	spare.isSubscribed, spare.awaitsTicket = true, options != nil
}

// openSubscribed makes a connection of dialSubscribed current, because its frames are on their way.
func (s *Session) openSubscribed(now time.Duration, c *connection) {
	if s.current != nil {
		s.closeConnection(c)
		return
	}
	s.makeCurrent(now, c, max(s.config.Timing.HedgeDelay, now-c.dialedAt))
}

func (s *Session) receiveJoinAnswer(now time.Duration, c *connection, answer *protocol.JoinAnswer) error {
	ticket := &answer.Ticket
	if !c.awaitsTicket || c != s.current || len(ticket.Relays) == 0 {
		return protocol.Errorf(protocol.CodeBadRequest, "the JoinAnswer is unexpected or has no relay")
	}
	s.handler.HandleControl(now, answer)
	if c.awaitsTicket, s.tickets = false, (ticketSchedule{}); answer.IsServing {
		c.endpoint = ticket.Relays[0]
	} else {
		s.closeConnection(c)
	}
	if s.applyTicket(now, ticket); !answer.IsServing && !ticket.Full && !s.finished && len(s.spares) == 0 {
		s.dialSubscribed(now, ticket.Relays[0], nil)
		s.faultBackoff.count++
	}
	return nil
}
