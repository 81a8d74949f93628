package fanout

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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
	adaptAlgorithm(shouldRestart bool)
}

// socket is a subscriber's TCP connection. The handshake uses it as a blocking net.Conn.
// After enablePolling nothing blocks, and each run's output leaves in one system call.
type socket struct {
	// workspace is set while the session runs.
	workspace *workspace
	tls       *tls.Conn // nil on a plain listener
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
	s.Conn, s.wire, s.control = s.raw, s.raw, s
	return controlDescriptor(s.Conn, func(descriptor int) error {
		s.descriptor = descriptor
		return errors.Join(
			unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
			limitSendQueue(descriptor, maxUnsentBytes))
	})
}

// enablePolling ends the handshake's blocking mode, through rawsocket.Conn's EnablePolling
// or Detach. The session bounds the backlog.
func (s *socket) enablePolling(enable func(*rawsocket.Conn) (int, error)) (err error) {
	s.raw.EnableWriteQueue(math.MaxInt)
	s.descriptor, err = enable(s.raw)
	return err
}

// beginRun lends w to the socket.
func (s *socket) beginRun(w *workspace) {
	s.workspace = w
	s.wire.BeginBatch(&w.output)
}

// readPlaintext returns the next part of the input, which is valid until the next call.
// At the end of the input or of the read budget the error is rawsocket.ErrWouldBlock.
func (s *socket) readPlaintext() (data []byte, err error) {
	var source io.Reader = s.wire
	if s.tls != nil {
		source = s.tls
	}
	count, err := source.Read(s.workspace.inputBuffer[:])
	return s.workspace.inputBuffer[:count], err
}

// writePlaintext appends data to the workspace's output. A tls.Conn fails only after
// it has sent an alert, and then readPlaintext has failed too.
func (s *socket) writePlaintext(data []byte) {
	if s.tls != nil {
		_, _ = s.tls.Write(data)
	} else {
		_, _ = s.wire.Write(data)
	}
}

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
func controlDescriptor(owner any, operation func(descriptor int) error) error {
	source, ok := owner.(syscall.Conn)
	if !ok {
		return fmt.Errorf("%T has no file descriptor", owner)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return err
	}
	controlError := raw.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return cmp.Or(controlError, err)
}

// checkCongestionControl tries the algorithm on an unconnected socket.
func checkCongestionControl(name string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil {
		return fmt.Errorf("create a socket: %w", err)
	}
	defer unix.Close(descriptor)
	return setCongestionControl(descriptor, name)
}

func getDescriptorLimit() (int, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return int(min(limit.Cur, math.MaxInt32)), nil
}
