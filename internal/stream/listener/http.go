package listener

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/protocol"
)

// journal/decisions/replay-capacity.md has the measurements behind these values.
const (
	// A connection's request is refused while chunks wait this long. Those that have been served
	// continue down to 2.6 Mbit/s for each response, so that newcomers do not stall them.
	maxAdmissionDelay = 25 * time.Millisecond
	maxAdmittedDelay  = 200 * time.Millisecond
	// chunkDelaySampleCount makes that wait a median over half a second, which a burst does not raise.
	chunkDelaySampleCount = int(500 * time.Millisecond / overload.UpdateInterval)
	// maxReplayQueueDelay is maxQueueDelay for replays. Up to it, no planned write is late.
	maxReplayQueueDelay = 75 * time.Millisecond
	// requestsPerHandshake requests cost as much CPU time as one TLS handshake.
	requestsPerHandshake = 4
	// replayChunkSize is the most that one response takes before the next has its turn.
	replayChunkSize = 64 << 10
	// minReplayRate lets responses in progress end on a node that has nothing to spare.
	minReplayRate = 4 * replayChunkSize
	// maxChunkDelay ends a response that only trickles, so that its client moves to another node.
	maxChunkDelay = 2 * time.Second
	// maxUnpacedSize holds a refusal, which must not wait behind the responses that caused it.
	maxUnpacedSize = 1 << 10
)

// errHandedOver ends a handshake whose connection now belongs to the HTTPListener.
var errHandedOver = errors.New("the connection carries HTTP requests")

// HTTPListener is a net.Listener for the connections on the viewers' listener whose first request is not
// for protocol.SubscribePath. Their TLS handshakes are complete. Each request begins with CheckCapacity,
// for a replay, or with Acquire. It is safe for concurrent use.
type HTTPListener struct {
	server                                *Server
	address                               net.Addr
	accepted                              chan net.Conn
	closed                                chan struct{}
	closeOnce                             sync.Once
	limiter                               *rate.Limiter
	requests, chunks                      *admission.Queue
	chunkDelay                            *utilization.DelayFilter
	sentBytes, grantedBytes, requestCount atomic.Uint64
}

func newHTTPListener(server *Server) *HTTPListener {
	return &HTTPListener{
		server: server, closed: make(chan struct{}),
		limiter: rate.NewLimiter(minReplayRate, replayChunkSize), chunkDelay: utilization.NewDelayFilter(chunkDelaySampleCount),
		requests: server.newQueue(requestsPerHandshake, maxQueueDelay), chunks: server.newQueue(1, maxReplayQueueDelay),
	}
}

// Open must precede Server.Serve, or the public listener serves only subscribers. address is that listener's.
func (l *HTTPListener) Open(address net.Addr) { l.address, l.accepted = address, make(chan net.Conn) }

// Accept implements net.Listener.
func (l *HTTPListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *HTTPListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

// Addr implements net.Listener.
func (l *HTTPListener) Addr() net.Addr { return l.address }

// CheckCapacity reserves capacity until ctx ends, or returns a CodeOverloaded error. ctx is that of a
// request on one of the connections, which is closed if subscribers need the capacity.
func (l *HTTPListener) CheckCapacity(ctx context.Context) error {
	connection, maxDelay := node.GetConnection(ctx).(*httpConn), maxAdmissionDelay
	if connection.isAdmitted {
		maxDelay = maxAdmittedDelay
	}
	controller, request := l.server.environment.Controller, &overload.Reservation{OnRevoke: connection.reservation.OnRevoke}
	connection.isReplay, connection.hasHadTurn = true, true
	connection.isAdmitted = l.chunkDelay.GetMedian() <= maxDelay && controller.AdmitReplay(&connection.reservation, request) == nil
	if !connection.isAdmitted {
		return overload.ErrNoReplayCapacity
	}
	l.server.handshakes.Remove(connection.tcp)
	context.AfterFunc(ctx, func() { controller.Release(request) })
	return nil
}

// Acquire returns when the request that has ctx, which is not a replay, may use the CPU. Unlike a replay
// it needs no spare capacity, so a full node can say that it is full. The first uses the turn of the key exchange.
func (l *HTTPListener) Acquire(ctx context.Context) error {
	connection := node.GetConnection(ctx).(*httpConn)
	mustWait := connection.hasHadTurn
	connection.isReplay, connection.hasHadTurn = false, true
	l.requestCount.Add(1)
	if mustWait && !l.requests.Acquire() {
		return protocol.Errorf(protocol.CodeOverloaded, "node %s has no CPU for the request; retry with backoff", l.server.environment.NodeID)
	}
	return nil
}

// AbortRequest resets the connection of the request that has ctx, and discards its unsent bytes.
func (l *HTTPListener) AbortRequest(ctx context.Context) { node.GetConnection(ctx).(*httpConn).abort() }

// WaitForCPU returns when the CPU time that sending byteCount bytes would take is spare.
func (l *HTTPListener) WaitForCPU(ctx context.Context, byteCount int) error {
	for ; byteCount > 0; byteCount -= replayChunkSize {
		size := min(byteCount, replayChunkSize)
		if l.chunkDelay.GetMedian() > maxChunkDelay || l.limiter.WaitN(ctx, size) != nil || !l.chunks.Acquire() {
			return overload.ErrNoReplayCapacity
		}
		l.grantedBytes.Add(uint64(size))
	}
	return nil
}

// SetRate sets the bytes per second of all replays. Its calls must not overlap.
// New requests also yield to the handshakes that wait.
func (l *HTTPListener) SetRate(byteRate float64) {
	const burstSeconds = 0.01
	byteRate = max(byteRate, minReplayRate)
	l.limiter.SetLimit(rate.Limit(byteRate))
	l.limiter.SetBurst(max(int(byteRate*burstSeconds), replayChunkSize))
	backlog := time.Duration(max(-l.limiter.Tokens(), 0) / byteRate * float64(time.Second))
	l.chunkDelay.AddSample(backlog + l.chunks.GetDelay() + min(l.server.keyExchanges.GetDelay(), maxAdmittedDelay/2))
}

// GetSpareRate returns the bytes per second that a new replay could share.
func (l *HTTPListener) GetSpareRate() int64 {
	return int64(float64(l.limiter.Limit()) * max(1-utilization.GetRatio(l.chunkDelay.GetMedian(), maxAdmissionDelay), 0))
}

// handOverHTTP reads the start of the request. Unless it returns an error, the handshake reads that again.
// The connection counts as a handshake until it closes or a replay is admitted.
func (h *handshake) handOverHTTP(connection *net.TCPConn) error {
	l, raw := h.server.HTTP, h.socket.GetRawConn()
	if !h.config.IsPublic || l.accepted == nil {
		return nil
	}
	const subscribeStart = "GET " + protocol.SubscribePath // any valid request is longer
	start := make([]byte, len(subscribeStart))
	count, err := io.ReadFull(h.R, start)
	h.R = io.MultiReader(bytes.NewReader(start[:count]), h.R)
	if err != nil || string(start) == subscribeStart {
		return err
	}
	if err := h.socket.SetPeerTimeout(node.WriteStallTimeout); err != nil { // a download may pause for that long
		return err
	}
	handedOver := &httpConn{Conn: raw, listener: l, tcp: connection, raw: raw, input: h.R, output: h.Writer}
	handedOver.ctx, handedOver.cancel = context.WithCancel(context.Background())
	handedOver.reservation.OnRevoke = func() { go handedOver.abort() }
	raw.EnableCorking()
	_ = connection.SetLinger(-1) // a response must outlive its connection; if this fails, so does the next read
	select {
	case l.accepted <- handedOver:
	case <-l.closed:
		_ = handedOver.Close()
	}
	return errHandedOver
}

// httpConn carries plaintext, and paces the output of replays.
type httpConn struct {
	net.Conn
	listener    *HTTPListener
	tcp         *net.TCPConn
	raw         *rawsocket.Conn
	input       io.Reader
	output      io.Writer
	ctx         context.Context // cancelled by Close
	cancel      context.CancelFunc
	reservation overload.Reservation
	// isReplay describes the latest request, and isAdmitted the latest replay. Requests do not overlap.
	isReplay, isAdmitted, hasHadTurn bool
}

func (c *httpConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c *httpConn) Write(data []byte) (count int, err error) {
	for chunk := range slices.Chunk(data, replayChunkSize) {
		if c.isReplay && len(chunk) > maxUnpacedSize {
			err = c.listener.WaitForCPU(c.ctx, len(chunk))
		}
		if err == nil {
			err = c.raw.WriteTogether(func() error {
				_, err := c.output.Write(chunk)
				return err
			})
		}
		if err != nil {
			break
		}
		count += len(chunk)
		c.listener.sentBytes.Add(uint64(len(chunk)))
	}
	return count, err
}

// abort also frees the socket's memory at once.
func (c *httpConn) abort() {
	_ = c.tcp.SetLinger(0) // fails only if the connection is closed
	_ = c.Close()
}

func (c *httpConn) Close() error {
	c.cancel()
	c.listener.server.handshakes.Remove(c.tcp)
	c.listener.server.environment.Controller.Release(&c.reservation)
	return c.raw.Close()
}
