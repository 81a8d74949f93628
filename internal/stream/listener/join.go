package listener

import (
	"errors"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

// errSentElsewhere ends a handshake whose client got a ticket for other relays.
var errSentElsewhere = errors.New("the ticket names another relay first")

// answerTicketRequest sends the ticket that subscribe asks for. Unless it returns an error, subscribe has its route.
func (h *handshake) answerTicketRequest(subscribe *protocol.Subscribe) error {
	if h.config.IssueTicket == nil {
		return protocol.Errorf(protocol.CodeBadRequest, "this listener issues no tickets, so Subscribe needs a route")
	}
	ticket, err := h.config.IssueTicket(subscribe)
	if err != nil {
		return protocol.AsError(err)
	}
	answer := &protocol.JoinAnswer{Ticket: ticket, IsServing: !ticket.Full && ticket.Relays[0].Node == h.server.environment.NodeID}
	if h.output = wsframe.AppendMessage(h.output, answer); !answer.IsServing {
		h.output = wsframe.AppendClose(h.output, ws.StatusNormalClosure)
		return errSentElsewhere
	}
	subscribe.Route = ticket.Route
	return nil
}
