package fanout

import (
	"cmp"
	"context"
	"errors"
	"net"
	"time"

	"tuvalo.example/spectator/internal/node/admission"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/overload"
)

const (
	// maxPendingHandshakes is the size of the largest reconnection storm that one
	// relay is designed for. Beyond it the oldest handshake is closed, so silent
	// clients cannot keep others out.
	maxPendingHandshakes = 8192
	// maxTurnWait exceeds the wait of two batches of connections on a node that is short of CPU.
	maxTurnWait = 1500 * time.Millisecond
	// A join waits for two key exchanges before its first frame, which must take less than 2 s.
	maxJoinDelay = 300 * time.Millisecond
	// maxAcceptDelay leaves time for the handshake before the client's timeout.
	maxAcceptDelay = 2500 * time.Millisecond
	// acceptBatchSize connections per core are accepted in one turn.
	acceptBatchSize = 8
	// maxQueueDelay is the wait for a loop at which handshakes get about a twentieth of the CPU.
	maxQueueDelay = 150 * time.Millisecond
	// acceptRetryDelay lets descriptors or memory become free after a failed accept.
	acceptRetryDelay = 100 * time.Millisecond
)

// StartListener accepts subscribers from listener in the background. It must precede Close, which closes listener.
func (e *Engine) StartListener(listener *net.TCPListener, config ListenerConfig) error {
	if err := e.selectCongestionControl(listener, config.Kind); err != nil {
		return err
	}
	if config.Kind == Viewers { // a relay's failover must not wait behind viewers
		config.TLS = e.keyExchanges.WrapTLS(config.TLS, func() { _ = e.Controller.Refuse(overload.CPU) })
	}
	context.AfterFunc(e.ctx, func() { _ = listener.Close() })
	e.tasks.Go(func() { e.acceptConnections(listener, &config) })
	return nil
}

// acceptConnections runs until listener is closed, and then ends the pending handshakes.
func (e *Engine) acceptConnections(listener *net.TCPListener, config *ListenerConfig) {
	defer e.handshakes.EvictBeyond(0)
	for count := 1; ; count++ {
		// Connections wait in the kernel's backlog, where they cost no CPU time and their clients do not retry.
		if config.Kind == Viewers && count%(acceptBatchSize*len(e.workspaces)) == 0 {
			e.keyExchanges.WaitForTurn()
		}
		connection, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			e.logger.Warn("accept failed", "listener", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if config.Kind == Viewers && !e.checkAcceptDelay(connection) {
			continue
		}
		e.handshakes.Add(connection)
		e.handshakes.EvictBeyond(min(maxPendingHandshakes, e.countSpareDescriptors()))
		e.tasks.Go(func() { e.runHandshake(connection, config) })
	}
}

// selectCongestionControl sets the algorithm that accepted sockets inherit.
func (e *Engine) selectCongestionControl(listener *net.TCPListener, kind Kind) error {
	configured := e.config.CongestionControl
	if configured == "" && (kind == Relays || viewerCongestionControl == "") {
		return nil
	}
	return controlDescriptor(listener, func(descriptor int) error {
		return setCongestionControl(descriptor, cmp.Or(configured, losslessCongestionControl))
	})
}

// checkAcceptDelay closes connection and returns false if it has waited for longer than maxAcceptDelay.
func (e *Engine) checkAcceptDelay(connection *net.TCPConn) bool {
	delay := utilization.ReadAcceptDelay(connection)
	e.acceptDelay.Store(int64(delay))
	if delay > maxAcceptDelay {
		_ = e.Controller.Refuse(overload.CPU)
		_ = connection.Close()
	}
	return delay <= maxAcceptDelay
}

// HasJoinBacklog reports whether viewers arrive faster than the node exchanges keys.
func (e *Engine) HasJoinBacklog() bool { return e.getHandshakeDelay() >= maxJoinDelay }

// getHandshakeDelay returns how long a new connection now waits for its key exchange.
func (e *Engine) getHandshakeDelay() time.Duration {
	if e.keyExchanges.IsIdle() {
		return 0
	}
	return time.Duration(e.acceptDelay.Load()) + e.keyExchanges.GetDelay()
}

// newQueue returns a queue whose work nearly stops when live viewers wait maxDelay for their loop.
func (e *Engine) newQueue(turnsPerCore int, maxDelay time.Duration) *admission.Queue {
	return admission.NewQueue(admission.Config{
		TurnCount: turnsPerCore * len(e.workspaces), MaxLength: maxPendingHandshakes, MaxWait: maxTurnWait,
		RunningWork: admission.RunningWork{GetDelay: e.getQueueDelay, MaxDelay: maxDelay},
	})
}
