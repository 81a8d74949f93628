package fanout

import (
	"net"

	"tuvalo.example/spectator/internal/netio/tlsrecord"
	"tuvalo.example/spectator/internal/stream/listener"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/protocol"
)

// StartListener accepts subscribers from tcp in the background. It must precede Close, which closes tcp.
func (e *Engine) StartListener(tcp *net.TCPListener, config ListenerConfig) error {
	if config.Kind == Viewers && config.TLS != nil {
		if err := tlsrecord.CheckSupport(); err != nil {
			e.logger.Info("viewers' TLS records use the standard library, which costs about a tenth more CPU", "reason", err)
		}
	}
	return e.Listeners.Serve(e.ctx, tcp, e.convertListenerConfig(&config))
}

func (e *Engine) convertListenerConfig(config *ListenerConfig) listener.Config {
	limits := &limitsByKind[config.Kind]
	return listener.Config{
		IsPublic: config.Kind == Viewers, TLS: config.TLS, CheckRequest: config.CheckRequest,
		MaxMessageSize: limits.maxMessageSize, IssueTicket: config.IssueTicket,
		Socket: socket.Options{
			MaxUnsentBytes: limits.maxUnsentBytes, CongestionControl: e.config.CongestionControl,
			AdaptsCongestionControl: e.adaptsCongestionControl(config.Kind), AckFilter: config.AckFilter,
		},
		Subscribe: func(request *listener.Request, accept *protocol.Accept) (listener.Session, error) {
			s := newSession(e, config.Kind, request)
			if err := s.join(config, request, accept); err != nil {
				return nil, err
			}
			accept.State, accept.Standby = s.sentState, s.standby != nil
			accept.AckIntervalMillis = int(scheduler.InitialAckInterval.Milliseconds())
			accept.StandbyDelayMillis = int(s.getStandbyDelay().Milliseconds())
			return s, nil
		},
	}
}

func (e *Engine) adaptsCongestionControl(kind Kind) bool {
	return kind == Viewers && e.config.CongestionControl == ""
}

// join authorizes a new session, and admits it as a subscriber or as a standby.
func (s *session) join(config *ListenerConfig, request *listener.Request, accept *protocol.Accept) (err error) {
	e := s.engine
	if e.isDraining() {
		return protocol.Errorf(protocol.CodeUnavailable, "node %s is draining", e.nodeID)
	}
	if config.Authorize != nil {
		if s.subject, err = config.Authorize(request.Subscribe); err != nil {
			return err
		}
		if request.Standby && request.Paused {
			return s.startStandby(e.readClock(),
				&standby{subscribe: request.Subscribe, listener: config, handshakeRoundTrip: request.RoundTrip})
		}
	}
	if err = s.subscribe(e.readClock(), config, request.Subscribe, accept, request.RoundTrip); err == nil && request.IsEarly {
		s.subscriber.AwaitPing()
	}
	return err
}

// CarriesMatch reports whether the stream of that name is open and has a healthy source.
func (e *Engine) CarriesMatch(name string) bool {
	stream := e.findStream(name)
	return stream != nil && stream.status.Load().state == protocol.StateHealthy
}

// Start implements listener.Session.
func (s *session) Start() error {
	if s.socket.IsSealing() {
		s.engine.counters.sealedConnections.Add(1)
	}
	return s.engine.pool.addSession(s)
}

// Abort implements listener.Session.
func (s *session) Abort() {
	s.closeSocket(closedByPeer)
	s.finish()
}
