package fanout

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

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/protocol"
)

// journal/replay-capacity.md has the measurements behind these values.
const (
	// backgroundCPULimit is the CPU utilization up to which background work fills a node.
	backgroundCPULimit = 0.8
	// A connection's request is refused while every chunk waits this long. Those that have been served
	// continue down to 2.6 Mbit/s for each response, so that newcomers do not stall them.
	maxNewcomerDelay = 25 * time.Millisecond
	maxAdmittedDelay = 200 * time.Millisecond
	// initialChunkCost is the CPU time of a chunk until it has been measured. The mean spans costWindow chunks.
	initialChunkCost = 100 * time.Microsecond
	costWindow       = 1000
	// maxUnpacedSize holds a refusal, which must not wait behind the responses that caused it.
	maxUnpacedSize = 1 << 10
)

// errHandedOver ends a handshake whose connection now belongs to Background.
var errHandedOver = errors.New("the connection carries background requests")

// Background is a net.Listener for the connections on the viewers' listener whose first request
// is for protocol.RecordingPath. Their TLS handshakes are complete. They get only the CPU, uplink
// and file descriptors that subscribers leave. It is safe for concurrent use.
type Background struct {
	engine      *Engine
	address     net.Addr
	accepted    chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
	connections admission.ConnectionSet
	cpu, uplink *admission.Pacer
	sentBytes   atomic.Uint64
	// sendTime is measured, and chunkCost is its recent mean for a whole chunk. otherTime is estimated from that.
	sendTime, otherTime, chunkCost atomic.Int64
	spareRate                      atomic.Int64
	// lastingDelay is the least that a chunk waited in the previous interval, so no burst raises it.
	// leastDelay is that of the current interval, or 0 without a chunk.
	lastingDelay, leastDelay atomic.Int64

	// The monitor owns the following.
	updatedAt     time.Duration
	previousBytes uint64
	previousTime  int64
}

func newBackground(engine *Engine) *Background {
	b := &Background{engine: engine, closed: make(chan struct{}), cpu: admission.NewPacer(), uplink: admission.NewPacer()}
	b.chunkCost.Store(int64(initialChunkCost))
	return b
}

// ListenInBackground must precede Serve. address is that of the viewers' listener.
func (e *Engine) ListenInBackground(address net.Addr) *Background {
	e.background.address, e.background.accepted = address, make(chan net.Conn)
	return e.background
}

// Accept implements net.Listener.
func (b *Background) Accept() (net.Conn, error) {
	select {
	case connection := <-b.accepted:
		return connection, nil
	case <-b.closed:
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (b *Background) Close() error {
	b.closeOnce.Do(func() { close(b.closed) })
	return nil
}

// Addr implements net.Listener.
func (b *Background) Addr() net.Addr { return b.address }

// CheckCapacity returns a CodeOverloaded error if the responses in progress use all that is spare.
// ctx is that of a request on one of the connections.
func (b *Background) CheckCapacity(ctx context.Context) error {
	connection, maxDelay := node.GetConnection(ctx).(*backgroundConn), maxNewcomerDelay
	if connection.isAdmitted {
		maxDelay = maxAdmittedDelay
	}
	if connection.isAdmitted = b.spareRate.Load() >= 0 && time.Duration(b.lastingDelay.Load()) <= maxDelay; !connection.isAdmitted {
		return protocol.Errorf(protocol.CodeOverloaded, "node %s has no capacity left for replays; try another", b.engine.nodeID)
	}
	return nil
}

// WaitForCPU returns when the CPU time that sending byteCount bytes would take is spare.
func (b *Background) WaitForCPU(ctx context.Context, byteCount int) error {
	b.otherTime.Add(b.chunkCost.Load() * int64(byteCount) / admission.PacerChunkSize)
	return b.waitForTurn(ctx, byteCount)
}

func (b *Background) waitForTurn(ctx context.Context, byteCount int) error {
	if err := b.cpu.Wait(ctx, byteCount); err != nil {
		return err
	}
	if !b.engine.keyExchanges.WaitForTurn(admission.PriorityBackground) {
		return admission.ErrNothingSpare
	}
	return nil
}

func (b *Background) waitToSend(ctx context.Context, byteCount int) error {
	start := clock.Now()
	err := errors.Join(b.uplink.Wait(ctx, byteCount), b.waitForTurn(ctx, byteCount))
	if delay, least := max(int64(clock.Now()-start), 1), b.leastDelay.Load(); least == 0 || delay < least {
		b.leastDelay.CompareAndSwap(least, delay) // a concurrent sample is as good
	}
	return err
}

// updateRates follows the subscribers' reservations. spareRate is negative if they leave nothing.
func (b *Background) updateRates(now time.Duration) {
	const unlimitedRate = 1e12
	c := b.engine.capacity
	spareCores := (backgroundCPULimit - c.Meter[resourceCPU].GetUtilization()) * float64(len(b.engine.workspaces))
	cpuRate, uplinkRate := spareCores*admission.PacerChunkSize/time.Duration(b.chunkCost.Load()).Seconds(), unlimitedRate
	for _, limit := range []float64{utilization.UplinkShare * c.getUplinkRate(), float64(c.config.MaxEgressMbps) * bytesPerMegabit} {
		if limit > 0 {
			uplinkRate = min(uplinkRate, limit-float64(c.getReservedRate()))
		}
	}
	b.cpu.SetRate(cpuRate)
	b.uplink.SetRate(uplinkRate)
	if totalRate, elapsed := min(cpuRate, uplinkRate), now-b.updatedAt; totalRate <= 0 {
		b.spareRate.Store(-1)
	} else if sentBytes := b.sentBytes.Load(); elapsed >= utilization.CPUSampleInterval {
		if b.lastingDelay.Store(b.leastDelay.Swap(0)); time.Duration(b.lastingDelay.Load()) > maxNewcomerDelay {
			totalRate = 0 // the machine is slower than estimated
		}
		b.spareRate.Store(int64(max(totalRate-float64(sentBytes-b.previousBytes)/elapsed.Seconds(), 0)))
		sendTime, chunkCount := b.sendTime.Load(), float64(sentBytes-b.previousBytes)/admission.PacerChunkSize
		if chunkCount >= 1 { // or refusals alone would raise the cost
			b.chunkCost.Store(int64(float64(costWindow*b.chunkCost.Load()+sendTime-b.previousTime) / (costWindow + chunkCount)))
		}
		b.updatedAt, b.previousBytes, b.previousTime = now, sentBytes, sendTime
	}
}

// releaseDescriptors closes the oldest connections beyond what subscribers and their handshakes leave.
func (b *Background) releaseDescriptors() {
	e := b.engine
	usedCount := int(e.capacity.countSessions()) + e.standbyStream.SubscriberCount() + e.handshakes.Len()
	b.connections.EvictBeyond(int(viewerDescriptorShare*e.capacity.descriptorLimit) - usedCount)
}

// handOverBackground reads the start of the request. Unless it returns an error, the handshake reads that again.
func (h *handshake) handOverBackground(connection *net.TCPConn) error {
	b, socket := h.engine.background, &h.session.socket
	if h.config.Kind != Viewers || b.accepted == nil {
		return nil
	}
	start := make([]byte, len("OPTIONS "+protocol.RecordingPath)) // any valid request is longer
	count, err := io.ReadFull(h.R, start)
	h.R = io.MultiReader(bytes.NewReader(start[:count]), h.R)
	if _, target, _ := bytes.Cut(start, []byte(" ")); err != nil || !bytes.HasPrefix(target, []byte(protocol.RecordingPath)) {
		return err
	}
	handedOver := &backgroundConn{Conn: socket.raw, background: b, raw: socket.raw, input: h.R, output: h.Writer}
	handedOver.ctx, handedOver.cancel = context.WithCancel(context.Background())
	socket.raw.EnableCorking()
	_ = connection.SetLinger(-1) // a response must outlive its connection; if this fails, so does the next read
	h.engine.handshakes.Remove(connection)
	b.connections.Add(socket.raw)
	select {
	case b.accepted <- handedOver:
	case <-b.closed:
		_ = handedOver.Close()
	}
	return errHandedOver
}

// backgroundConn carries plaintext, and paces its output.
type backgroundConn struct {
	net.Conn
	background *Background
	raw        *rawsocket.Conn
	input      io.Reader
	output     io.Writer
	ctx        context.Context // cancelled by Close
	cancel     context.CancelFunc
	// isAdmitted is true if the latest request was served. Requests do not overlap.
	isAdmitted bool
}

func (c *backgroundConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

func (c *backgroundConn) Write(data []byte) (count int, err error) {
	b := c.background
	for chunk := range slices.Chunk(data, admission.PacerChunkSize) {
		if len(chunk) > maxUnpacedSize {
			err = b.waitToSend(c.ctx, len(chunk))
		}
		if err == nil {
			var busyTime time.Duration
			busyTime, err = c.raw.WriteTogether(func() error {
				_, err := c.output.Write(chunk)
				return err
			})
			b.sendTime.Add(int64(busyTime))
		}
		if err != nil {
			break
		}
		count += len(chunk)
		b.sentBytes.Add(uint64(len(chunk)))
	}
	return count, err
}

func (c *backgroundConn) Close() error {
	c.cancel()
	c.background.connections.Remove(c.raw)
	return c.raw.Close()
}
