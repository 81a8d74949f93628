package wsconn

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/clock"
	"tuvalo.example/spectator/internal/rawsocket"
)

const (
	// minPassInterval is the least time between the starts of two passes. A busy loop
	// thus wakes once for many messages, while an idle one answers at once.
	minPassInterval = time.Millisecond
	// readBudget is the most that one connection is read in one pass, so that its backlog
	// delays the others by a fraction of a millisecond.
	readBudget = 128 << 10
)

// Loop reads and writes many connections in passes. Each pass visits the connections
// that have input or output, with one read and one write for a typical visit. See
// journal/origin-cost.md.
type Loop struct {
	poller *poller
	wake   chan struct{}

	mutex   sync.Mutex      // guards the fields below; taken after a Conn's mutex
	members map[int]*member // by descriptor
	// requests are the members that need a visit whether or not they are readable.
	requests []*member
	isClosed bool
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

	// The current pass owns these fields.
	isInPass, isReadable, isRemoved bool
}

// NewLoop starts a Loop. The caller must close it.
func NewLoop() (_ *Loop, err error) {
	l := &Loop{wake: make(chan struct{}, 1), members: map[int]*member{}}
	if l.poller, err = newPoller(l.signalWork); err != nil {
		return nil, err
	}
	go l.run()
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
	// The TLS layer or the decoder may already hold input, so the first visit reads.
	m := &member{conn: c, handle: handle, idleTimeout: idleTimeout, result: make(chan error, 1), isReadable: true}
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
	if err := l.poller.addSocket(m.descriptor); err != nil {
		return err
	}
	c.readBuffer, c.requestFlush = nil, func() { l.requestVisit(m) }
	l.members[m.descriptor], l.requests = m, append(l.requests, m)
	l.signalWork()
	return nil
}

// removeMember returns the connection to direct writes. It requires the connection's mutex.
func (l *Loop) removeMember(m *member, cause error) {
	l.poller.removeSocket(m.descriptor)
	l.mutex.Lock()
	delete(l.members, m.descriptor)
	l.mutex.Unlock()
	if m.isRemoved, m.conn.requestFlush = true, nil; m.conn.isClosed {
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

func (l *Loop) run() {
	defer l.poller.close()
	current := pass{visit: l.visitMember}
	for {
		startedAt := clock.Now()
		switch isFinished := l.collectMembers(&current); {
		case isFinished:
			return
		case len(current.members) == 0:
			l.poller.requestNotification()
			<-l.wake
		default:
			current.visitAll()
			time.Sleep(startedAt + minPassInterval - clock.Now())
		}
	}
}

// collectMembers adds the members that need a visit to next.
func (l *Loop) collectMembers(next *pass) (isFinished bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, event := range l.poller.pollSockets(len(l.members)) {
		m := l.members[int(event.Fd)]
		m.isReadable = true
		next.addMember(m)
	}
	for _, m := range l.requests {
		next.addMember(m)
	}
	clear(l.requests)
	l.requests = l.requests[:0]
	return l.isClosed && len(l.members) == 0
}

// visitMember reads before it writes, so that an answer leaves in the same visit.
func (l *Loop) visitMember(now time.Duration, m *member, buffer []byte) {
	var err error
	if m.isReadable || int64(now) >= m.idleDeadline.Load() {
		err = m.readMessages(now, buffer)
	}
	m.isInPass, m.isReadable = false, false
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
	m.conn.socket.SetReadBudget(readBudget)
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
