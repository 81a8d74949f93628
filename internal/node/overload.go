package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/protocol"
)

// Limits of a LoadShedder. docs/coordinator.md lists them.
const (
	// maxQueueDelay is how long a handshake or a request may wait for the CPU. The sum of
	// both is below the clients' timeouts, so that the client is still there for the answer.
	maxQueueDelay = time.Second
	// maxHandshakesPerCore take about 300 ms together with their first requests.
	maxHandshakesPerCore = 512
	// maxYieldCount is how often one handshake yields to a backlog. It
	// exceeds the requests of a page on one connection, so no handshake is wasted, and is
	// finite, so that open connections cannot lock out new ones.
	maxYieldCount = 32
	// The accept loop yields after acceptBatchSize connections, whose resets cost as much as
	// three joins. On one core, a higher connection rate thus overflows the kernel's backlog.
	acceptBatchSize = 64
	// maxPeekSize holds a ClientHello with a post-quantum key share.
	maxPeekSize = 4 << 10
)

// LoadShedder keeps a public listener's clients from starving the rest of the process, and
// refuses what it cannot serve in time. It is safe for concurrent use. See
// journal/coordinator-overload.md.
type LoadShedder struct {
	// HasBacklog reports whether other work should precede a handshake. The default is true
	// while requests wait. It may be replaced before ServePublicHTTP.
	HasBacklog func() bool

	runtime                                  *Runtime
	handshakes, priorityHandshakes, requests cpuQueue
	maxHandshakeCount                        int64
	resetConnections, refusedRequests        prometheus.Counter
}

// NewLoadShedder returns the shedder of PublicListener. It may be called once.
func (rt *Runtime) NewLoadShedder() *LoadShedder {
	coreCount := runtime.GOMAXPROCS(0)
	refusals := promauto.With(rt.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "tuvalo_http_overload_refusals_total", Help: "Connections reset and requests refused for lack of CPU.",
	}, []string{"kind"})
	s := &LoadShedder{
		runtime:            rt,
		handshakes:         cpuQueue{tokens: make(chan struct{}, coreCount)},
		priorityHandshakes: cpuQueue{tokens: make(chan struct{}, coreCount)},
		requests:           cpuQueue{tokens: make(chan struct{}, coreCount)},
		// With a longer queue, the connection limit would close each handshake before its turn.
		maxHandshakeCount: int64(min(coreCount*maxHandshakesPerCore, capConnectionCount(maxPublicConnections)/2)),
		resetConnections:  refusals.WithLabelValues("connection"),
		refusedRequests:   refusals.WithLabelValues("request"),
	}
	s.HasBacklog = func() bool { return s.requests.length.Load() > 0 }
	return s
}

// ServePublicHTTP serves handler on PublicListener until ctx is cancelled. It adds
// TLS, limits, the Host and Origin checks and CORS; handler checks tokens.
func (s *LoadShedder) ServePublicHTTP(ctx context.Context, handler http.Handler) error {
	tlsConfig := s.runtime.Security.PublicServerTLS()
	if tlsConfig != nil {
		tlsConfig.GetConfigForClient = s.admitHandshake
	}
	// Each listener gets an accept loop, so resets can use up to half of the cores.
	listeners := make([]net.Listener, (runtime.GOMAXPROCS(0)+1)/2)
	for index := range listeners {
		listeners[index] = rawsocket.Listener{Listener: &sheddingListener{Listener: s.runtime.PublicListener, shedder: s}}
	}
	return s.runtime.servePublicHTTP(ctx, handler, tlsConfig, listeners...)
}

// Deprioritize returns a handler that calls next when the CPU has no other work, or
// answers CodeOverloaded after maxQueueDelay.
func (s *LoadShedder) Deprioritize(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if s.requests.waitForCPU(runtime.Gosched) {
			next.ServeHTTP(w, request)
			return
		}
		s.refusedRequests.Inc()
		w.Header().Set("Connection", "close") // a new connection is cheaper to refuse than a request
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeOverloaded,
			"the request waited %v for the CPU of %s; retry with backoff", maxQueueDelay, s.runtime.Self.ID))
	})
}

// admitHandshake runs after the whole ClientHello has arrived, so a slow or silent
// client occupies no queue entry.
func (s *LoadShedder) admitHandshake(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
	hasPriority, yield := slices.Contains(hello.SupportedProtos, protocol.PriorityALPN), s.yieldToBacklog
	if hasPriority {
		yield = runtime.Gosched
	}
	if queue := s.selectHandshakeQueue(hasPriority); queue == nil || !queue.waitForCPU(yield) {
		s.resetConnection(hello.Conn.(*rawsocket.Conn).Conn)
		err = net.ErrClosed
	}
	return nil, err
}

func (s *LoadShedder) yieldToBacklog() {
	for range maxYieldCount {
		if runtime.Gosched(); !s.HasBacklog() {
			return
		}
	}
}

func (s *LoadShedder) resetConnection(connection net.Conn) {
	s.resetConnections.Inc()
	_ = connection.(*net.TCPConn).SetLinger(0) // fails only if the connection is closed already
	_ = connection.Close()
}

// selectHandshakeQueue returns nil if the queue for such a client is full.
func (s *LoadShedder) selectHandshakeQueue(hasPriority bool) *cpuQueue {
	queue := &s.handshakes
	if hasPriority {
		queue = &s.priorityHandshakes
	}
	if queue.length.Load() >= s.maxHandshakeCount {
		return nil
	}
	return queue
}

// sheddingListener resets the connections that admitHandshake would refuse, before they
// get a goroutine and buffers. One goroutine calls Accept.
type sheddingListener struct {
	net.Listener
	shedder     *LoadShedder
	acceptCount int
	peekBuffer  [maxPeekSize]byte
}

func (l *sheddingListener) Accept() (net.Conn, error) {
	for {
		if l.acceptCount++; l.acceptCount%acceptBatchSize == 0 {
			runtime.Gosched()
		}
		connection, err := l.Listener.Accept()
		if err != nil || l.shedder.selectHandshakeQueue(false) != nil || l.shedder.selectHandshakeQueue(l.mayHavePriority(connection)) != nil {
			return connection, err
		}
		l.shedder.resetConnection(connection)
	}
}

// mayHavePriority returns false only if the whole first TLS record has arrived and lacks
// protocol.PriorityALPN. It neither waits nor consumes input.
func (l *sheddingListener) mayHavePriority(connection net.Conn) bool {
	const lengthOffset, headerSize = 3, 5 // of a TLS record
	var size int
	if raw, err := connection.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // after an error, admitHandshake decides
			size, _, _ = unix.Recvfrom(int(descriptor), l.peekBuffer[:], unix.MSG_PEEK)
		})
	}
	return size < headerSize+int(binary.BigEndian.Uint16(l.peekBuffer[lengthOffset:])) ||
		bytes.Contains(l.peekBuffer[:size], []byte(protocol.PriorityALPN))
}

// cpuQueue gives goroutines a low priority, which the Go scheduler lacks. Only the holders
// of its tokens are runnable, so other goroutines wait for that many and not for all.
type cpuQueue struct {
	tokens chan struct{}
	length atomic.Int64
}

// waitForCPU returns false if no token became free within maxQueueDelay. Otherwise it calls
// yield with the token held. The caller's work holds none, so it may block.
func (q *cpuQueue) waitForCPU(yield func()) bool {
	q.length.Add(1)
	defer q.length.Add(-1)
	select {
	case q.tokens <- struct{}{}:
		yield()
		<-q.tokens
		return true
	case <-time.After(maxQueueDelay):
		return false
	}
}
