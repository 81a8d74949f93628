package node

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/protocol"
)

// Limits of a PublicServer. docs/limits.md lists them.
const (
	// maxQueueDelay is how long a handshake or a request may wait for the CPU. The sum of
	// both is below the clients' timeouts, so that the client is still there for the answer.
	maxQueueDelay = time.Second
	// maxAPIQueueDelay is below the 1 s after which a client of the API starts a handshake with a second server.
	maxAPIQueueDelay = 700 * time.Millisecond
	// maxHandshakesPerCore take about 300 ms together with their first requests.
	maxHandshakesPerCore = 512
)

// PublicServer serves HTTP on the public listener, behind admission queues.
type PublicServer struct {
	runtime                           *Runtime
	handshakes, requests              *admission.Queue
	resetConnections, refusedRequests prometheus.Counter
}

// NewPublicServer may be called once. Clients wait for work, which may be the zero value.
func (rt *Runtime) NewPublicServer(work admission.RunningWork) *PublicServer {
	return rt.newPublicServer(work, maxQueueDelay)
}

// NewAPIServer replaces NewPublicServer on a coordinator.
func (rt *Runtime) NewAPIServer() *PublicServer {
	return rt.newPublicServer(admission.RunningWork{}, maxAPIQueueDelay)
}

func (rt *Runtime) newPublicServer(work admission.RunningWork, maxWait time.Duration) *PublicServer {
	coreCount := runtime.GOMAXPROCS(0)
	refusals := promauto.With(rt.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_http_overload_refusals_total", Help: "Connections reset and requests refused for lack of CPU.",
	}, []string{"kind"})
	config := admission.Config{
		TurnCount: coreCount, MaxWait: maxWait, RunningWork: work,
		// With a longer queue, the connection limit would close each handshake before its turn.
		MaxLength: min(coreCount*maxHandshakesPerCore, maxPublicConnections/2, GetDescriptorLimit()/4),
	}
	return &PublicServer{
		runtime: rt, handshakes: admission.NewQueue(config), requests: admission.NewQueue(config),
		resetConnections: refusals.WithLabelValues("connection"), refusedRequests: refusals.WithLabelValues("request"),
	}
}

// Serve serves handler until ctx is cancelled. It adds TLS, limits, the Host and Origin
// checks and CORS; handler checks tokens.
func (s *PublicServer) Serve(ctx context.Context, handler http.Handler) error {
	config := s.handshakes.WrapTLS(s.runtime.Security.PublicServerTLS(), s.resetConnections.Inc)
	return s.runtime.ServePublicHTTP(ctx, handler, config, rawsocket.Listener{Listener: s.runtime.PublicListener})
}

// Deprioritize returns a handler that calls next in its turn, or answers CodeOverloaded.
// The connection stays open, so that the retry needs no handshake.
func (s *PublicServer) Deprioritize(next http.Handler) http.Handler {
	return httpapi.GuardHandler(next, func(request *http.Request) error {
		if takeHandshakeTurn(request) || s.requests.Acquire() {
			return nil
		}
		s.refusedRequests.Inc()
		return protocol.Errorf(protocol.CodeOverloaded, "%s has no CPU for the request; retry with backoff", s.runtime.Self.ID)
	})
}

// takeHandshakeTurn is true for one request of each public TLS connection. That request has already
// waited with its handshake, which costs several times as much and which a refusal would waste.
func takeHandshakeTurn(request *http.Request) bool {
	connection, isPublic := request.Context().Value(connectionKey{}).(*clientConnection)
	return isPublic && request.TLS != nil && !connection.hasUsedHandshakeTurn.Swap(true)
}

// GetDescriptorLimit returns RLIMIT_NOFILE.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for invalid arguments
	return int(min(limit.Cur, math.MaxInt32))
}

// limitConnections returns an http.Server's ConnState hook. Hijacked connections are not counted.
func limitConnections(maxConnections int) func(net.Conn, http.ConnState) {
	var connections admission.ConnectionSet
	maxConnections = min(maxConnections, GetDescriptorLimit()/2) // the rest is for other nodes and for storage
	return func(connection net.Conn, state http.ConnState) {
		if tlsConnection, ok := connection.(*tls.Conn); ok {
			connection = tlsConnection.NetConn() // closing the TLS layer writes, which may block
		}
		switch state {
		case http.StateNew:
			connections.Add(connection)
			connections.EvictBeyond(maxConnections)
		case http.StateActive, http.StateIdle:
			connections.SetIdle(connection, state == http.StateIdle)
		default:
			connections.Remove(connection)
		}
	}
}
