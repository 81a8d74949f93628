package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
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
	// maxHandshakesPerCore take about 300 ms together with their first requests.
	maxHandshakesPerCore = 512
)

// PublicServer serves HTTP on the public listener, behind an admission queue.
type PublicServer struct {
	runtime         *Runtime
	queue           *admission.Queue
	refusedRequests prometheus.Counter
}

// NewPublicServer may be called once. Clients wait for work, which may be the zero value.
func (rt *Runtime) NewPublicServer(work admission.RunningWork) *PublicServer {
	coreCount := GetLimits().CoreCount
	refusals := promauto.With(rt.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_http_overload_refusals_total", Help: "Connections reset and requests refused for lack of CPU.",
	}, []string{"kind"})
	return &PublicServer{runtime: rt, refusedRequests: refusals.WithLabelValues("request"), queue: admission.NewQueue(admission.Config{
		CoreCount: coreCount, MaxWait: maxQueueDelay, RunningWork: work, OnReset: refusals.WithLabelValues("connection").Inc,
		// With a longer queue, the connection limit would close each handshake before its turn.
		MaxLength: min(coreCount*maxHandshakesPerCore, capConnectionCount(maxPublicConnections)/2),
	})}
}

// Serve serves handler until ctx is cancelled. It adds TLS, limits, the Host and Origin
// checks and CORS; handler checks tokens.
func (s *PublicServer) Serve(ctx context.Context, handler http.Handler) error {
	// Each listener gets an accept loop, so resets can use up to half of the cores.
	listeners := make([]net.Listener, (GetLimits().CoreCount+1)/2)
	for index := range listeners {
		listeners[index] = rawsocket.Listener{Listener: s.queue.WrapListener(s.runtime.PublicListener)}
	}
	return s.runtime.ServePublicHTTP(ctx, handler, s.queue.WrapTLS(s.runtime.Security.PublicServerTLS()), listeners...)
}

// Deprioritize returns a handler that calls next in its turn, or answers CodeOverloaded.
func (s *PublicServer) Deprioritize(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if s.queue.WaitForTurn(admission.PriorityRequest) {
			next.ServeHTTP(w, request)
			return
		}
		s.refusedRequests.Inc()
		w.Header().Set("Connection", "close") // a new connection is cheaper to refuse than a request
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeOverloaded,
			"%s has no CPU for the request within %v; retry with backoff", s.runtime.Self.ID, maxQueueDelay))
	})
}

// capConnectionCount lowers maxConnections to half of the process's file
// descriptor limit, which leaves the rest for other nodes and for storage.
func capConnectionCount(maxConnections int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		maxConnections = int(min(uint64(maxConnections), limit.Cur/2))
	}
	return maxConnections
}

// limitConnections returns an http.Server's ConnState hook. Hijacked connections are not counted.
func limitConnections(maxConnections int) func(net.Conn, http.ConnState) {
	var connections admission.ConnectionSet
	maxConnections = capConnectionCount(maxConnections)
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
