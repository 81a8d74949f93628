package audience

import (
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// peerSession is the session of a viewer of Config.PeerURL. It connects once,
// sends nothing, and presents every message.
type peerSession struct {
	viewer   *viewer
	endpoint protocol.Endpoint
}

func (s *peerSession) SetTicket(_ time.Duration, ticket protocol.Ticket) {
	s.endpoint = ticket.Relays[0]
	s.viewer.Dial(s.endpoint)
}

func (s *peerSession) HandleOpen(now time.Duration, _ transport.ConnectionID) {
	s.viewer.HandleConnect(now, s.endpoint)
}

func (s *peerSession) HandleMessage(time.Duration, transport.ConnectionID, []byte) {
	s.viewer.presented = true
}

func (*peerSession) HandleClose(time.Duration, transport.ConnectionID, error) {}
func (*peerSession) Tick(time.Duration)                                       {}
func (*peerSession) Deadline() time.Duration                                  { return transport.Never }
func (*peerSession) SetTicketError(time.Duration, error)                      {}
func (*peerSession) SetToken(string)                                          {}
func (*peerSession) RequestKeyframe()                                         {}
