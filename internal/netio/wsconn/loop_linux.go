package wsconn

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
)

// Loop reads and writes many connections in passes. Each pass visits the connections
// that have input or output, with one read and one write for a typical visit. See
// journal/decisions/origin-cost.md.
type Loop struct {
	poller   *rawsocket.Poller // level-triggered
	notifier *rawsocket.Notifier
	wake     chan struct{}

	mutex    sync.Mutex      // guards the fields below; taken after a Conn's mutex
	members  map[int]*member // by descriptor
	isClosed bool
	schedule
}

// member is a connection while a Loop serves it.
type member struct {
	conn        *Conn
	descriptor  int
	handle      MessageHandler
	idleTimeout time.Duration
	// idleDeadline is the clock reading by which the next message must arrive.
	idleDeadline atomic.Int64
	result       chan error

	// The loop's mutex guards these fields.
	passNumber uint64 // of the latest visit
	hasVisit   bool   // that visit has not ended
	isRemoved  bool
}

// NewLoop starts a Loop. The caller must close it.
func NewLoop() (_ *Loop, err error) {
	l := &Loop{wake: make(chan struct{}, 1), members: map[int]*member{}}
	if l.poller, err = rawsocket.NewPoller(); err != nil {
		return nil, err
	}
	if l.notifier, err = rawsocket.NewNotifier(l.poller, l.signalWork); err != nil {
		l.poller.Close()
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.startWorker()
	return l, nil
}

// Close makes later calls of Serve fail. The loop ends when the current ones have returned.
func (l *Loop) Close() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	l.signalWork()
}

// Serve passes the messages of c to handle, in order, until that fails, c is closed or
// fails, or no message arrives for idleTimeout. Afterwards c cannot be read, and the
// caller must close it.
func (l *Loop) Serve(c *Conn, idleTimeout time.Duration, handle MessageHandler) error {
	m := &member{conn: c, handle: handle, idleTimeout: idleTimeout, result: make(chan error, 1)}
	m.idleDeadline.Store(int64(clock.Now() + idleTimeout))
	if err := l.addMember(m); err != nil {
		return err
	}
	for {
		select {
		case err := <-m.result:
			return err
		case <-time.After(max(time.Duration(m.idleDeadline.Load())-clock.Now(), minPassInterval)):
			l.requestVisit(m)
		}
	}
}

func (l *Loop) addMember(m *member) (err error) {
	c := m.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	if m.descriptor, err = c.socket.Detach(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	if err := l.poller.AddSocket(m.descriptor, unix.EPOLLIN, int32(m.descriptor)); err != nil {
		return err
	}
	c.readBuffer, c.requestFlush = nil, func() { l.requestVisit(m) }
	l.members[m.descriptor], l.requests = m, append(l.requests, m)
	l.signalWork()
	return nil
}

// removeMember returns the connection to direct writes. It requires the connection's mutex.
func (l *Loop) removeMember(m *member, cause error) {
	l.poller.RemoveSocket(m.descriptor)
	l.mutex.Lock()
	delete(l.members, m.descriptor)
	m.isRemoved = true
	l.mutex.Unlock()
	l.signalWork() // a closed loop ends with its last member
	if m.conn.requestFlush = nil; m.conn.isClosed {
		_ = m.conn.stream.Close()
	}
	m.result <- cause
}

func (l *Loop) requestVisit(m *member) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.requests = append(l.requests, m); len(l.requests) == 1 {
		l.signalWork()
	}
}

func (l *Loop) signalWork() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// visitMember reads before it writes, so that an answer leaves in the same visit.
func (l *Loop) visitMember(now time.Duration, current visit, buffer []byte) {
	m := current.member
	var err error
	if current.isReadable || int64(now) >= m.idleDeadline.Load() {
		m.conn.socket.SetReadBudget(current.readBudget)
		err = m.readMessages(now, buffer)
	}
	c := m.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flushOutput(&c.pendingOutput); c.isClosed && err == nil {
		err = net.ErrClosed
	}
	if err != nil {
		l.removeMember(m, err)
	}
}

func (m *member) readMessages(now time.Duration, buffer []byte) error {
	for {
		message, err := m.conn.readMessageInto(buffer)
		if errors.Is(err, rawsocket.ErrWouldBlock) {
			break
		}
		if err == nil {
			err = m.handle(message)
		}
		if err != nil {
			return err
		}
		m.idleDeadline.Store(int64(now + m.idleTimeout))
	}
	if int64(now) >= m.idleDeadline.Load() {
		return os.ErrDeadlineExceeded
	}
	return nil
}
