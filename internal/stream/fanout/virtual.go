package fanout

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/netio/wsframe"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/protocol"
)

// VirtualSocket is a model of a TCP connection that accepts every write.
type VirtualSocket interface {
	// Transmit takes whole WebSocket frames, and does not retain them.
	Transmit(wire []byte)
	GetTransportState() scheduler.TransportState
	RestartCongestionControl()
	// Reset discards what is unsent.
	Reset()
}

// VirtualEngine is an Engine whose caller supplies time and I/O, so that the deterministic
// simulation runs real streams and sessions. It has no goroutine, and measures no load.
type VirtualEngine struct {
	*Engine
	sessions []*VirtualSession
	expiryAt time.Duration
}

// NewVirtual returns an engine with the default configuration.
func NewVirtual(nodeID string, readClock func() time.Duration) (*VirtualEngine, error) {
	e, err := newEngine(Config{}, Environment{NodeID: nodeID}, 1, readClock)
	return &VirtualEngine{Engine: e}, err
}

// VirtualSession is a subscriber's connection to a VirtualEngine.
type VirtualSession struct {
	session    *session
	connection *virtualConnection
	wakeTime   time.Duration
}

// Accept continues a handshake whose WebSocket upgrade was answered at upgradeTime. wire is the
// client's first WebSocket frame. After a refusal, the session ignores its input.
func (e *VirtualEngine) Accept(socket VirtualSocket, listener *ListenerConfig, upgradeTime time.Duration, wire []byte) *VirtualSession {
	connection := &virtualConnection{socket: socket}
	s := newSession(e.Engine, listener.Kind, connection)
	s.socket.wire, s.socket.control, s.socket.descriptor = connection, connection, -1
	added := &VirtualSession{session: s, connection: connection}
	added.Receive(wire)
	h := &handshake{engine: e.Engine, config: listener, session: s, upgradeTime: upgradeTime, Writer: connection}
	h.R, h.N = connection, maxHandshakeBytes
	if refusal, ok := errors.AsType[*protocol.Error](h.acceptSubscription()); ok {
		socket.Transmit(wsframe.AppendRefusal(nil, refusal))
	} else {
		s.stream.addWatcher(added)
		e.sessions = append(e.sessions, added)
	}
	return added
}

// RunSessions runs the sessions that are due, and returns when the next one is.
func (e *VirtualEngine) RunSessions() (wakeTime time.Duration) {
	now := e.readClock()
	if now >= e.expiryAt {
		e.expiryAt = now + ringExpiryInterval
		e.expireFrames()
	}
	for isDue := true; isDue; { // a hook of one session may change the stream of another
		isDue = false
		for _, v := range e.sessions {
			if now >= v.wakeTime {
				v.run(now, e.workspaces[0])
				isDue = true
			}
		}
		e.sessions = slices.DeleteFunc(e.sessions, func(v *VirtualSession) bool { return v.session.phase == phaseClosed })
	}
	wakeTime = e.expiryAt
	for _, v := range e.sessions {
		wakeTime = min(wakeTime, v.wakeTime)
	}
	return wakeTime
}

// Receive takes the client's WebSocket frames.
func (v *VirtualSession) Receive(wire []byte) {
	v.connection.input.Write(wire)
	v.wakeTime = 0
}

// HandleClose takes the end of the client's input.
func (v *VirtualSession) HandleClose() { v.connection.isPeerClosed, v.wakeTime = true, 0 }

func (v *VirtualSession) notifyChange(streamChange) { v.wakeTime = 0 }

func (v *VirtualSession) run(now time.Duration, w *workspace) {
	s, stream := v.session, v.session.stream
	s.run(now, w, readable|mayBeClosed)
	if s.stream != stream {
		stream.removeWatcher(v)
		s.stream.addWatcher(v)
	}
	if v.wakeTime = max(s.getWakeTime(), now+1); s.hasPendingWork() {
		v.wakeTime = now
	}
	if s.phase == phaseClosed {
		s.stream.removeWatcher(v)
		s.finish()
	}
}

// virtualConnection implements wire, tcpControl and the methods of net.Conn that a session calls.
type virtualConnection struct {
	net.Conn
	socket        VirtualSocket
	input         bytes.Buffer
	isPeerClosed  bool
	receivedBytes int
	batch         *[]byte // nil during the handshake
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

func (c *virtualConnection) countUnsentBytes(time.Duration) (int, error) {
	return c.socket.GetTransportState().UnsentBytes, nil
}

func (c *virtualConnection) readTransportState(time.Duration) (scheduler.TransportState, error) {
	return c.socket.GetTransportState(), nil
}

func (c *virtualConnection) adaptAlgorithm(shouldRestart bool) {
	if shouldRestart {
		c.socket.RestartCongestionControl()
	}
}

func (c *virtualConnection) BeginBatch(buffer *[]byte) { *buffer, c.batch = (*buffer)[:0], buffer }
func (c *virtualConnection) SetReadBudget(int)         { c.receivedBytes = 0 }
func (c *virtualConnection) CountReceivedBytes() int   { return c.receivedBytes }
func (*virtualConnection) CountQueuedBytes() int       { return 0 }
func (*virtualConnection) SetDeadline(time.Time) error { return nil }
