package socket

import (
	"crypto/tls"

	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/prefetch"
)

// Memory has the addresses of a socket's state, so that Prefetch waits for none of it. It may outlive the socket.
type Memory struct {
	socket    *Socket
	raw       *rawsocket.Conn
	encrypted *tls.Conn
	flow      *ackfilter.Flow
}

// GetMemory must follow the handshake.
func (s *Socket) GetMemory() Memory {
	encrypted, _ := s.Plaintext.(*tls.Conn)
	return Memory{socket: s, raw: s.raw, encrypted: encrypted, flow: s.acks.flow}
}

// Prefetch starts to load the state that a write needs, and with willRead that of a read.
func (m *Memory) Prefetch(willRead bool) {
	prefetch.LoadValue(m.socket)
	prefetch.LoadValue(m.raw)
	prefetch.LoadValue(m.flow)
	if willRead {
		prefetch.LoadValue(m.encrypted)
	}
}
