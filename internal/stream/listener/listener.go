// Package listener takes connections from accept to their first request. It orders their TLS handshakes behind
// the node's running work (listener.go), upgrades subscribers to WebSocket and reads their Subscribe (handshake.go),
// and hands other requests to net/http (http.go). Config.Subscribe receives each subscriber.
package listener

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxPendingHandshakes is the size of the largest reconnection storm that one
	// relay is designed for. Beyond it the oldest handshake is closed, so silent
	// clients cannot keep others out.
	maxPendingHandshakes = 8192
	// maxTurnWait exceeds the wait of two batches of connections on a node that is short of CPU.
	maxTurnWait = 1500 * time.Millisecond
	// MaxAcceptDelay in the kernel's backlog leaves time for the handshake before the client's timeout.
	MaxAcceptDelay = 2500 * time.Millisecond
	// acceptBatchSize connections per core are accepted in one turn.
	acceptBatchSize = 8
	// maxQueueDelay is the wait for a loop at which handshakes get about a twentieth of the CPU.
	maxQueueDelay = 150 * time.Millisecond
	// acceptRetryDelay lets descriptors or memory become free after a failed accept.
	acceptRetryDelay = 100 * time.Millisecond
)

// Environment is what a Server uses of its node. Its functions must be safe for concurrent use.
type Environment struct {
	NodeID     string
	Logger     *slog.Logger
	Controller *overload.Controller
	CoreCount  int
	ReadClock  func() time.Duration
	// GetQueueDelay returns how long live viewers now wait for the CPU.
	GetQueueDelay func() time.Duration
	// CountSpareDescriptors returns how many handshakes may be pending.
	CountSpareDescriptors func() int
}

// Config configures one call of Server.Serve.
type Config struct {
	// IsPublic makes connections wait for spare CPU time, and permits HTTP requests. A relay's failover
	// must not wait behind viewers.
	IsPublic bool
	// TLS is nil for a plain listener.
	TLS            *tls.Config
	Socket         socket.Options
	MaxMessageSize int
	// CheckRequest judges the Host and Origin headers.
	CheckRequest func(host, origin string) error
	// IssueTicket, if not nil, answers a Subscribe with protocol.TicketOptions. A ticket has at least one relay.
	IssueTicket func(*protocol.Subscribe) (protocol.Ticket, error)
	// Subscribe admits a subscriber, and completes accept. Its error is sent to the client through protocol.AsError.
	Subscribe func(request *Request, accept *protocol.Accept) (Session, error)
}

// Request is a connection whose Subscribe message has arrived.
type Request struct {
	*protocol.Subscribe
	Socket *socket.Socket
	// Decoder holds the input that followed the message.
	Decoder wsframe.Decoder
	// RoundTrip is the time from the WebSocket upgrade to the message.
	RoundTrip time.Duration
	// IsEarly is true if the upgrade carried the message, so that RoundTrip is unknown.
	IsEarly bool
}

// Session is an admitted subscriber. It must not use its socket before Start.
type Session interface {
	// Start follows the Accept message.
	Start() error
	// Abort replaces Start, or follows its error. It closes the socket.
	Abort()
}

// Server serves any number of listeners. It is safe for concurrent use.
type Server struct {
	// HTTP receives the connections of public listeners that are not subscribers.
	HTTP *HTTPListener

	environment Environment
	handshakes  admission.ConnectionSet
	// keyExchanges holds the handshakes that wait for the CPU.
	keyExchanges *admission.Queue
	// acceptDelay is how long the latest viewer's connection waited in the kernel's backlog.
	acceptDelay atomic.Int64
	// tasks counts listeners and handshakes.
	tasks sync.WaitGroup

	keyExchangeCount, acceptedCount, refusedCount, failedCount atomic.Uint64
}

// Statistics are a Server's totals since its start, except PendingCount.
type Statistics struct {
	// A refused client was sent an error. In a failed handshake, TLS or the connection failed.
	AcceptedCount, RefusedCount, FailedCount uint64
	KeyExchangeCount                         uint64
	// PendingCount connections have not been accepted or closed yet.
	PendingCount int
	// GrantedBytes also counts the work of replays that sends nothing.
	RequestCount, SentBytes, GrantedBytes uint64
}

// NewServer returns a server without goroutines.
func NewServer(environment Environment) *Server {
	s := &Server{environment: environment}
	s.keyExchanges, s.HTTP = s.newQueue(1, maxQueueDelay), newHTTPListener(s)
	return s
}

// Serve accepts connections in the background until ctx ends, and then closes listener.
func (s *Server) Serve(ctx context.Context, listener *net.TCPListener, config Config) error {
	if err := socket.ConfigureListener(listener, config.Socket); err != nil {
		return err
	}
	if config.IsPublic {
		config.TLS = s.keyExchanges.WrapTLS(config.TLS, func() { _ = s.environment.Controller.Refuse(overload.CPU) })
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	s.tasks.Go(func() { s.acceptConnections(listener, &config) })
	return nil
}

// Wait returns once every listener is closed and every handshake has ended.
func (s *Server) Wait() { s.tasks.Wait() }

// GetStatistics takes no snapshot, so its fields may be from different instants.
func (s *Server) GetStatistics() Statistics {
	return Statistics{
		AcceptedCount: s.acceptedCount.Load(), RefusedCount: s.refusedCount.Load(), FailedCount: s.failedCount.Load(),
		KeyExchangeCount: s.keyExchangeCount.Load(), PendingCount: s.handshakes.Len(),
		RequestCount: s.HTTP.requestCount.Load(), SentBytes: s.HTTP.sentBytes.Load(), GrantedBytes: s.HTTP.grantedBytes.Load(),
	}
}

// acceptConnections runs until listener is closed, and then ends the pending handshakes.
func (s *Server) acceptConnections(listener *net.TCPListener, config *Config) {
	defer s.handshakes.EvictBeyond(0)
	for count := 1; ; count++ {
		// Connections wait in the kernel's backlog, where they cost no CPU time and their clients do not retry.
		if config.IsPublic && count%(acceptBatchSize*s.environment.CoreCount) == 0 {
			s.keyExchanges.Acquire()
		}
		connection, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			s.environment.Logger.Warn("accept failed", "listener", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if config.IsPublic && !s.checkAcceptDelay(connection) {
			continue
		}
		s.handshakes.Add(connection)
		s.handshakes.EvictBeyond(min(maxPendingHandshakes, s.environment.CountSpareDescriptors()))
		s.tasks.Go(func() { s.runHandshake(connection, config) })
	}
}

// checkAcceptDelay closes connection and returns false if it has waited for longer than MaxAcceptDelay.
func (s *Server) checkAcceptDelay(connection *net.TCPConn) bool {
	delay := utilization.ReadAcceptDelay(connection)
	s.acceptDelay.Store(int64(delay))
	if delay > MaxAcceptDelay {
		_ = s.environment.Controller.Refuse(overload.CPU)
		_ = connection.Close()
	}
	return delay <= MaxAcceptDelay
}

// GetHandshakeDelay returns how long a new connection now waits for its key exchange.
func (s *Server) GetHandshakeDelay() time.Duration {
	if s.keyExchanges.IsIdle() {
		return 0
	}
	return time.Duration(s.acceptDelay.Load()) + s.keyExchanges.GetDelay()
}

// newQueue returns a queue whose work nearly stops when live viewers wait maxDelay for the CPU.
func (s *Server) newQueue(turnsPerCore int, maxDelay time.Duration) *admission.Queue {
	return admission.NewQueue(admission.Config{
		TurnCount: turnsPerCore * s.environment.CoreCount, MaxLength: maxPendingHandshakes, MaxWait: maxTurnWait,
		RunningWork: admission.RunningWork{GetDelay: s.environment.GetQueueDelay, MaxDelay: maxDelay},
	})
}
