package admission

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/protocol"
)

const (
	// The accept loop yields after acceptBatchSize connections, whose resets cost as much as
	// three joins. On one core, a higher connection rate thus overflows the kernel's backlog.
	acceptBatchSize = 64
	// maxPeekSize holds a ClientHello with a post-quantum key share.
	maxPeekSize = 4 << 10
)

// ErrReset is the error of a TLS handshake that the queue refused.
var ErrReset = errors.New("the node is overloaded, so the connection was reset before the key exchange")

// WrapTLS returns a copy of config, which may be nil, whose key exchanges wait in the queue. They
// enter it once the whole ClientHello has arrived, so a slow or silent client occupies no entry.
// The connections must implement syscall.Conn.
func (q *Queue) WrapTLS(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	queued := config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		priority := PriorityHandshake
		if slices.Contains(hello.SupportedProtos, protocol.PriorityALPN) {
			priority = PriorityUrgent
		}
		var err error
		if !q.waitForTurn(priority, q.chargeHandshake) {
			q.resetConnection(hello.Conn) // or crypto/tls would send a misleading "internal error" alert
			err = ErrReset
		}
		if err != nil || config.GetConfigForClient == nil {
			return nil, err
		}
		return config.GetConfigForClient(hello)
	}
	return queued
}

func (q *Queue) chargeHandshake() bool { return !q.isRefusing() || q.refusalBudget.Allow() }

func (q *Queue) resetConnection(connection net.Conn) {
	if q.config.OnReset != nil {
		q.config.OnReset()
	}
	controlSocket(connection, func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}) // an orderly close refuses too
	})
	_ = connection.Close()
}

// controlSocket calls operation unless connection is closed.
func controlSocket(connection net.Conn, operation func(descriptor int)) {
	if raw, err := connection.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { operation(int(descriptor)) })
	}
}

// WrapListener returns a listener that resets the connections whose handshakes would be refused,
// before they get a goroutine and buffers. One goroutine may call its Accept.
func (q *Queue) WrapListener(tcpListener net.Listener) net.Listener {
	return &listener{Listener: tcpListener, queue: q}
}

type listener struct {
	net.Listener
	queue       *Queue
	acceptCount int
	peekBuffer  [maxPeekSize]byte
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		if l.acceptCount++; l.acceptCount%acceptBatchSize == 0 {
			runtime.Gosched()
		}
		connection, err := l.Listener.Accept()
		if err != nil || l.mayAdmit(connection) {
			return connection, err
		}
		l.queue.resetConnection(connection)
	}
}

func (l *listener) mayAdmit(connection net.Conn) bool {
	q := l.queue
	if q.isRefusing() && q.refusalBudget.Tokens() < 1 {
		return false
	}
	return q.hasRoom(PriorityHandshake) || q.hasRoom(PriorityUrgent) && l.mayBeUrgent(connection)
}

// mayBeUrgent returns false only if the whole first TLS record has arrived and lacks
// protocol.PriorityALPN. It neither waits nor consumes input.
func (l *listener) mayBeUrgent(connection net.Conn) bool {
	const lengthOffset, headerSize = 3, 5 // of a TLS record
	var size int
	controlSocket(connection, func(descriptor int) { // after an error, the handshake decides
		size, _, _ = unix.Recvfrom(descriptor, l.peekBuffer[:], unix.MSG_PEEK)
	})
	return size < headerSize+int(binary.BigEndian.Uint16(l.peekBuffer[lengthOffset:])) ||
		bytes.Contains(l.peekBuffer[:size], []byte(protocol.PriorityALPN))
}
