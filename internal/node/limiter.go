package node

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"syscall"
)

// connectionLimiter bounds an HTTP server's connections. Above the limit it closes
// the one that has been longest without a complete request, so idle connections
// cannot lock out a new client. Hijacked connections are not counted.
type connectionLimiter struct {
	maxConnections int

	mutex    sync.Mutex
	elements map[net.Conn]*list.Element // nil while a handler runs
	idle     list.List                  // of net.Conn, oldest first
}

func newConnectionLimiter(maxConnections int) *connectionLimiter {
	return &connectionLimiter{maxConnections: capConnectionCount(maxConnections), elements: map[net.Conn]*list.Element{}}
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

// trackState is an http.Server's ConnState hook.
func (l *connectionLimiter) trackState(conn net.Conn, state http.ConnState) {
	evicted := l.updateState(conn, state)
	if tlsConn, ok := evicted.(*tls.Conn); ok {
		evicted = tlsConn.NetConn() // closing the TLS layer writes, which may block the accept loop
	}
	if evicted != nil {
		evicted.Close()
	}
}

func (l *connectionLimiter) updateState(conn net.Conn, state http.ConnState) (evicted net.Conn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	element, isTracked := l.elements[conn]
	if !isTracked && state != http.StateNew {
		return nil
	}
	if element != nil {
		l.idle.Remove(element)
	}
	switch state {
	case http.StateNew, http.StateIdle:
		l.elements[conn] = l.idle.PushBack(conn)
	case http.StateActive:
		l.elements[conn] = nil
	default:
		delete(l.elements, conn)
	}
	if len(l.elements) > l.maxConnections {
		evicted = l.idle.Remove(l.idle.Front()).(net.Conn)
		delete(l.elements, evicted)
	}
	return evicted
}
