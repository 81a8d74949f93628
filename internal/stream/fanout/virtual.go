package fanout

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/stream/socket"
	"tuvalo.example/spectator/protocol"
)

// VirtualSocket is a model of a TCP connection that accepts every write.
type VirtualSocket interface {
	// Transmit takes whole WebSocket frames, and does not retain them.
	Transmit(wire []byte)
	GetTransportState() scheduler.TransportState
	ControlTransport(control scheduler.TransportControl)
	// Reset discards what is unsent.
	Reset()
}

// VirtualEngine is an Engine whose caller supplies time and I/O, so that the deterministic
// simulation runs real streams and sessions, and the real run queue and controller. It has no goroutine,
// and its work takes no CPU time.
type VirtualEngine struct {
	*Engine
	loop     *loop
	updateAt time.Duration
}

// NewVirtual returns an engine with the default configuration.
func NewVirtual(nodeID string, readClock func() time.Duration) *VirtualEngine {
	e := newEngine(Config{}, Environment{NodeID: nodeID, ReadCoreCount: func() float64 { return 1 }}, 1, readClock)
	return &VirtualEngine{Engine: e, loop: e.pool.loops[0]}
}

// Accept continues a handshake whose WebSocket upgrade was answered at upgradeTime. wire is the client's first
// WebSocket frame, unless the upgrade carried subscribe. receive takes its later frames, or nil for the end of its
// input. It ignores them after a refusal.
func (e *VirtualEngine) Accept(
	model VirtualSocket, config *ListenerConfig, upgradeTime time.Duration, subscribe *protocol.Subscribe, wire []byte,
) (receive func(wire []byte)) {
	connection := &virtualConnection{socket: model}
	connection.input.Write(wire)
	accepted, err := e.Listeners.AcceptUpgraded(socket.NewModel(connection, connection), new(e.convertListenerConfig(config)), upgradeTime, subscribe)
	if err != nil {
		return func([]byte) {}
	}
	s := accepted.(*session)
	index := e.loop.table.addSession(e.readClock(), s)
	return func(wire []byte) {
		connection.input.Write(wire)
		connection.isPeerClosed = wire == nil
		if s.phase != phaseClosed {
			e.loop.table.addSocketEvents(e.readClock(), index, rawsocket.Readable|rawsocket.MayBeClosed)
		}
	}
}

// RunSessions runs the sessions that are due, and returns when the next one is.
func (e *VirtualEngine) RunSessions() (wakeTime time.Duration) {
	now, table := e.readClock(), e.loop.table
	if now >= e.updateAt {
		e.updateAt = now + overload.UpdateInterval
		e.expireFrames()
		e.updateController(now, 0)
	}
	table.runTimers(now)
	for {
		table.runTasks(now) // a hook of one session may change the stream of another
		index, _, ok := table.queue.pop(now)
		if !ok {
			break
		}
		e.loop.runSlot(now, index)
	}
	wakeTime = now + overload.CPUInterval
	for index := range table.slots {
		wakeTime = min(wakeTime, table.slots[index].wakeTime)
	}
	return max(wakeTime, now+1)
}

// virtualConnection implements socket.Control, and the methods of socket.Wire that a session calls.
type virtualConnection struct {
	net.Conn
	socket        VirtualSocket
	input         bytes.Buffer
	isPeerClosed  bool
	receivedBytes int
	batch         *[]byte // nil outside a run
}

func (c *virtualConnection) Read(buffer []byte) (int, error) {
	count, err := c.input.Read(buffer)
	if c.receivedBytes += count; errors.Is(err, io.EOF) && !c.isPeerClosed {
		err = rawsocket.ErrWouldBlock
	}
	return count, err
}

func (c *virtualConnection) Write(data []byte) (int, error) {
	if c.batch == nil {
		c.socket.Transmit(data)
	} else {
		*c.batch = append(*c.batch, data...)
	}
	return len(data), nil
}

func (c *virtualConnection) Flush() error {
	c.socket.Transmit(*c.batch)
	c.BeginBatch(c.batch)
	return nil
}

func (c *virtualConnection) Close() error {
	c.socket.Reset()
	return nil
}

func (c *virtualConnection) CountUnsentBytes(time.Duration) (int, error) {
	return c.socket.GetTransportState().UnsentBytes, nil
}

func (c *virtualConnection) ReadTransportState(time.Duration) (scheduler.TransportState, error) {
	return c.socket.GetTransportState(), nil
}

func (c *virtualConnection) ControlTransport(control scheduler.TransportControl) {
	c.socket.ControlTransport(control)
}

func (c *virtualConnection) BeginBatch(buffer *[]byte) { *buffer, c.batch = (*buffer)[:0], buffer }
func (c *virtualConnection) EndBatch()                 { c.batch = nil }
func (c *virtualConnection) SetReadBudget(int)         { c.receivedBytes = 0 }
func (c *virtualConnection) CountReceivedBytes() int   { return c.receivedBytes }
func (*virtualConnection) CountQueuedBytes() int       { return 0 }
func (*virtualConnection) SetDeadline(time.Time) error { return nil }
