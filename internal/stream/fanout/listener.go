package fanout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"tuvalo.example/spectator/internal/node/admission"
)

const (
	// maxPendingHandshakes is the size of the largest reconnection storm that one
	// relay is designed for. Beyond it the oldest handshake is closed, so silent
	// clients cannot keep others out.
	maxPendingHandshakes = 8192
	// maxKeyExchangeWait exceeds the wait in a burst of joins that fits.
	maxKeyExchangeWait = 1500 * time.Millisecond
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
	if config.Kind == Viewers { // a relay's failover must not wait behind viewers
		listener, config.TLS = e.keyExchanges.WrapListener(listener), e.keyExchanges.WrapTLS(config.TLS)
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
		e.handshakes.Add(tcpConnection)
		limit := min(maxPendingHandshakes, e.capacity.countSpareDescriptors(e.standbyStream.SubscriberCount()))
		if e.isClosed() {
			limit = 0
		}
		e.handshakes.EvictBeyond(limit)
		e.background.releaseDescriptors()
		e.tasks.Go(func() { e.runHandshake(tcpConnection, &config) })
	}
}

// selectCongestionControl sets the algorithm that accepted sockets inherit.
func (e *Engine) selectCongestionControl(listener net.Listener, kind Kind) error {
	configured := e.config.CongestionControl
	if configured == "" && (kind == Relays || viewerCongestionControl == "") {
		return nil
	}
	return controlDescriptor(listener, func(descriptor int) error {
		return setCongestionControl(descriptor, cmp.Or(configured, losslessCongestionControl))
	})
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

// newKeyExchangeQueue bounds the CPU that viewers' TLS handshakes take from the sessions.
func (e *Engine) newKeyExchangeQueue(coreCount int) *admission.Queue {
	return admission.NewQueue(admission.Config{
		CoreCount: coreCount, MaxLength: maxPendingHandshakes, MaxWait: maxKeyExchangeWait,
		RunningWork: admission.RunningWork{GetDelay: e.getQueueDelay, MaxDelay: maxQueueDelay},
		IsFull:      func() bool { return e.capacity.GetUtilization() >= 1 },
		OnReset: func() {
			resource, _ := e.capacity.FindExhausted(false) // resourceCPU if the queue itself is full
			e.capacity.refusals[resource].Add(1)
		},
	})
}
