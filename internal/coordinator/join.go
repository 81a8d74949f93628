package coordinator

import (
	"net/http"
	"time"

	"github.com/gobwas/ws"

	"tuvalo.example/spectator/internal/joins"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/protocol"
)

// joinWriteTimeout bounds the write of a ticket, which fits into an empty send buffer.
const joinWriteTimeout = time.Second

// handleJoin answers a viewer's WebSocket handshake with its ticket, because a client does not know the role of a server.
func (s *server) handleJoin(w http.ResponseWriter, request *http.Request) {
	subscribe, err := protocol.ParseJoinSubprotocols(request.Header.Get("Sec-WebSocket-Protocol"))
	if err == nil && (subscribe == nil || subscribe.Ticket == nil) {
		err = protocol.Errorf(protocol.CodeBadRequest, "a coordinator serves no video; subscribe at a relay of a ticket")
	}
	if err != nil {
		httpapi.WriteError(w, err)
		return
	}
	var answer protocol.JoinAnswer
	ticketRequest, err := joins.AuthorizeJoin(s.security, subscribe)
	if err == nil {
		answer.Ticket, err = s.issueTicket(request.Context(), ticketRequest)
	}
	output := wsframe.AppendClose(wsframe.AppendMessage(nil, &answer), ws.StatusNormalClosure)
	if err != nil {
		output = wsframe.AppendRefusal(nil, protocol.AsError(err))
	}
	upgrader := ws.HTTPUpgrader{Protocol: func(name string) bool { return name == protocol.JoinSubprotocol }}
	connection, _, _, err := upgrader.Upgrade(request, w)
	if connection == nil {
		return // Upgrade has written the response
	}
	defer connection.Close()
	if err == nil {
		_ = connection.SetWriteDeadline(time.Now().Add(joinWriteTimeout))
		_, _ = connection.Write(output) // the viewer repeats its request over HTTP
	}
}
