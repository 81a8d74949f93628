package fanout

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

const (
	// maxPendingHandshakes is the size of the largest reconnection storm that one
	// relay is designed for. Beyond it the oldest handshake is closed, so silent
	// clients cannot keep others out.
	maxPendingHandshakes = 8192
	// acceptRetryDelay lets descriptors or memory become free after a failed accept.
	acceptRetryDelay = 100 * time.Millisecond
)

// Serve accepts subscribers from listener, which must yield *net.TCPConn values,
// and closes it on return. It returns nil once the engine or the listener is closed.
func (e *Engine) Serve(listener net.Listener, config ListenerConfig) error {
	defer listener.Close()
	if config.Admit == nil || config.Kind >= kindCount {
		return errors.New("ListenerConfig requires Admit, and a Kind of Viewers or Relays")
	}
	if err := e.selectCongestionControl(listener, config.Kind); err != nil {
		return err
	}
	if config.Kind == Viewers && config.TLS != nil {
		config.TLS = addGate(config.TLS)
	}
	if !e.addTask() {
		return nil
	}
	defer e.tasks.Done()
	defer context.AfterFunc(e.ctx, func() { _ = listener.Close() })()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			e.logger.Warn("accept failed", "listener", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		tcpConnection, ok := connection.(*net.TCPConn)
		if !ok {
			_ = connection.Close()
			return fmt.Errorf("listener returned a %T; expected a *net.TCPConn", connection)
		}
		if config.Kind == Viewers && e.gate.refuseEarly() {
			_ = tcpConnection.SetLinger(0)
			_ = tcpConnection.Close()
			continue
		}
		entry := e.handshakes.add(tcpConnection, min(maxPendingHandshakes, e.admission.countSpareDescriptors(e.standbyStream.SubscriberCount())))
		e.tasks.Go(func() { e.runHandshake(tcpConnection, entry, &config) })
	}
}

// selectCongestionControl sets the algorithm that accepted sockets inherit.
func (e *Engine) selectCongestionControl(listener net.Listener, kind Kind) error {
	configured := e.config.CongestionControl
	if configured == "" && (kind == Relays || viewerCongestionControl == "") {
		return nil
	}
	err := controlDescriptor(listener, func(descriptor int) error {
		err := setCongestionControl(descriptor, cmp.Or(configured, viewerCongestionControl))
		if err == nil && configured == "" {
			_ = setCongestionControl(descriptor, losslessCongestionControl) // if refused, every viewer uses bbr
		}
		return err
	})
	if err != nil && configured == "" {
		e.logger.Info("using the system's congestion control; viewers on lossy links get fewer frames", "error", err)
		return nil
	}
	return err
}

// addTask increments e.tasks and returns true, unless the engine is closed.
func (e *Engine) addTask() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed() {
		e.tasks.Add(1)
	}
	return !e.isClosed()
}

// handshakePool bounds the connections that are not sessions yet.
type handshakePool struct {
	mutex       sync.Mutex
	connections list.List // of net.Conn, oldest first
	closed      bool
}

// add registers connection and closes the oldest connections beyond limit.
func (p *handshakePool) add(connection net.Conn, limit int) *list.Element {
	p.mutex.Lock()
	entry := p.connections.PushBack(connection)
	p.mutex.Unlock()
	p.evictBeyond(limit)
	return entry
}

// remove unregisters entry. It returns false if the pool has closed its connection.
func (p *handshakePool) remove(entry *list.Element) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connections.Remove(entry) != nil
}

func (p *handshakePool) countPending() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.connections.Len()
}

func (p *handshakePool) close() {
	p.mutex.Lock()
	p.closed = true
	p.mutex.Unlock()
	p.evictBeyond(0)
}

func (p *handshakePool) evictBeyond(limit int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		limit = 0
	}
	for p.connections.Len() > limit {
		oldest := p.connections.Front()
		_ = p.connections.Remove(oldest).(net.Conn).Close()
		oldest.Value = nil
	}
}
