package fanout

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"syscall"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

// wire is the non-blocking byte stream beneath a session and its TLS, as rawsocket.Conn defines it.
type wire interface {
	io.ReadWriter
	SetReadBudget(byteCount int)
	CountReceivedBytes() int
	BeginBatch(buffer *[]byte)
	Flush() error
	CountQueuedBytes() int
}

// tcpControl is what a running session asks of the kernel.
type tcpControl interface {
	countUnsentBytes(now time.Duration) (int, error)
	readTransportState(now time.Duration) (scheduler.TransportState, error)
	// controlTransport must follow readTransportState.
	controlTransport(control scheduler.TransportControl)
}

// socket is a subscriber's TCP connection. The handshake uses it as a blocking net.Conn.
// After enablePolling nothing blocks, and each run's output leaves in one system call.
type socket struct {
	// workspace is set while the session runs.
	workspace *workspace
	plaintext io.ReadWriter // wire, or a tls.Conn over it
	// wire is raw and control is the socket itself, except in a VirtualEngine.
	wire       wire
	control    tcpControl
	raw        *rawsocket.Conn
	descriptor int
	congestion congestionSelector
	tcp        tcpState
	// writtenBytes counts the output that the kernel has accepted, and backlogBytes the
	// flushed output that it has not.
	writtenBytes int64
	backlogBytes int
	net.Conn
}

// configure sets the socket options. With a linger time of 0 the kernel discards
// unsent frames when the socket closes, even if the process is killed.
func (s *socket) configure(maxUnsentBytes int) (err error) {
	if s.raw, err = rawsocket.Wrap(s.Conn); err != nil {
		return err
	}
	s.Conn, s.wire, s.plaintext, s.control = s.raw, s.raw, s.raw, s
	return controlDescriptor(s.raw, func(descriptor int) error {
		s.descriptor = descriptor
		return errors.Join(s.raw.SetLinger(0), limitSendQueue(descriptor, maxUnsentBytes))
	})
}

// enablePolling ends the handshake's blocking mode. The session bounds the backlog.
func (s *socket) enablePolling() (err error) {
	s.raw.EnableWriteQueue(math.MaxInt)
	s.descriptor, err = s.raw.Detach()
	return err
}

// beginRun lends w to the socket.
func (s *socket) beginRun(w *workspace) {
	s.workspace = w
	s.wire.BeginBatch(&w.output)
}

// writePlaintext appends data to the workspace's output. A tls.Conn fails only after
// it has sent an alert, and then a read has failed too.
func (s *socket) writePlaintext(data []byte) { _, _ = s.plaintext.Write(data) }

func (s *socket) isBlocked() bool { return s.backlogBytes > 0 }

// getOutputOffset returns the value that writtenBytes has once all output is written.
func (s *socket) getOutputOffset() int64 {
	return s.writtenBytes + int64(s.backlogBytes+len(s.workspace.output))
}

// flushOutput gives the backlog and the workspace's output to the kernel. The rest is the new backlog.
func (s *socket) flushOutput() error {
	pendingBytes := s.backlogBytes + len(s.workspace.output)
	s.workspace.writeCount.Add(1)
	s.tcp = tcpState{}
	if err := s.wire.Flush(); err != nil {
		return err
	}
	s.backlogBytes = s.wire.CountQueuedBytes()
	s.writtenBytes += int64(pendingBytes - s.backlogBytes)
	s.workspace.byteCount.Add(uint64(pendingBytes - s.backlogBytes))
	return nil
}

// controlDescriptor calls operation with the descriptor of a connection or listener.
func controlDescriptor(owner syscall.Conn, operation func(descriptor int) error) error {
	raw, err := owner.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return cmp.Or(controlError, err)
}
