package admission

import (
	"crypto/tls"
	"errors"
	"slices"

	"tuvalo.example/spectator/protocol"
)

// ErrReset is the error of a TLS handshake that the queue refused.
var ErrReset = errors.New("the node is overloaded, so the connection was reset before the key exchange")

type lingerSetter interface{ SetLinger(seconds int) error }

// WrapTLS returns a copy of config, which may be nil, whose key exchanges wait in the queue. They enter it once the
// whole ClientHello has arrived, so a slow or silent client occupies no entry. Clients that offer
// protocol.PriorityALPN have a second queue, which cannot starve the first. The connections must have
// the method SetLinger. onReset is called for each that gets no turn.
func (q *Queue) WrapTLS(config *tls.Config, onReset func()) *tls.Config {
	if config == nil {
		return nil
	}
	queued, priorityQueue := config.Clone(), NewQueue(q.config)
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		queue := q
		if slices.Contains(hello.SupportedProtos, protocol.PriorityALPN) {
			queue = priorityQueue
		}
		if !queue.Acquire() {
			onReset()
			// Otherwise crypto/tls would send a misleading "internal error" alert.
			return nil, errors.Join(ErrReset, hello.Conn.(lingerSetter).SetLinger(0), hello.Conn.Close())
		}
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return queued
}
