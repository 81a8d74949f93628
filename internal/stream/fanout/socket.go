package fanout

import (
	"bytes"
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
)

// errWouldBlock is a temporary net.Error, which is the only kind of read error
// after which a tls.Conn remains usable.
var errWouldBlock error = unix.EAGAIN

// socket is a subscriber's TCP connection, and the net.Conn beneath its tls.Conn.
//
// During the handshake, Read and Write block on the embedded connection. While a
// session runs they only move bytes to and from its workspace, and receiveInput and
// flushOutput make one non-blocking system call each. Write never fails then,
// because a tls.Conn does not survive a write error.
type socket struct {
	// workspace is set while the session runs.
	workspace  *workspace
	tls        *tls.Conn // nil on a plain listener
	descriptor int
	congestion congestionSelector
	tcp        tcpState
	// writtenBytes counts the bytes that flushOutput has given to the kernel.
	writtenBytes int64
	// backlog is a copy of the output that the kernel did not accept.
	backlog []byte
	// Conn is nil once the socket is detached from the Go runtime's poller.
	net.Conn
}

// configure sets the socket options. With a linger time of 0 the kernel discards
// unsent frames when the socket closes, even if the process is killed.
func (s *socket) configure(maxUnsentBytes int) error {
	return controlDescriptor(s.Conn, func(descriptor int) error {
		s.descriptor = descriptor
		return errors.Join(
			unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
			limitSendQueue(descriptor, maxUnsentBytes))
	})
}

// detachFromRuntime replaces the connection with a bare descriptor, so that input
// no longer wakes the Go runtime's poller.
func (s *socket) detachFromRuntime() error {
	err := controlDescriptor(s.Conn, func(descriptor int) (err error) {
		s.descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return fmt.Errorf("duplicate the socket descriptor: %w", err)
	}
	_ = s.Conn.Close()
	s.Conn = nil
	return nil
}

// Close resets the connection. It must be called once.
func (s *socket) Close() error {
	if s.Conn != nil {
		return s.Conn.Close()
	}
	return unix.Close(s.descriptor)
}

func (s *socket) Read(buffer []byte) (int, error) {
	w := s.workspace
	switch {
	case w == nil:
		return s.Conn.Read(buffer)
	case len(w.input) == 0:
		return 0, errWouldBlock
	}
	count := copy(buffer, w.input)
	w.input = w.input[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if s.workspace == nil {
		return s.Conn.Write(data)
	}
	s.workspace.output = append(s.workspace.output, data...)
	return len(data), nil
}

// receiveInput reads from the kernel into the workspace. It returns 0 and no error
// if there is no input.
func (s *socket) receiveInput() (int, error) {
	w := s.workspace
	w.readCount.Add(1)
	count, err := rawsocket.Receive(s.descriptor, w.inputBuffer[:])
	switch {
	case errors.Is(err, errWouldBlock):
		count = 0
	case err != nil:
		return 0, err
	case count == 0:
		return 0, io.EOF
	}
	w.input = w.inputBuffer[:count]
	return count, nil
}

// readPlaintext returns the next part of the received input, which is valid until
// the next call. At the end of the input the error is errWouldBlock.
func (s *socket) readPlaintext() (data []byte, err error) {
	var source io.Reader = s
	if s.tls != nil {
		source = s.tls
	}
	count, err := source.Read(s.workspace.plaintextBuffer[:])
	return s.workspace.plaintextBuffer[:count], err
}

// writePlaintext appends data to the workspace's output. A tls.Conn fails only after
// it has sent an alert, and then readPlaintext has failed too.
func (s *socket) writePlaintext(data []byte) {
	if s.tls != nil {
		_, _ = s.tls.Write(data)
	} else {
		_, _ = s.Write(data)
	}
}

func (s *socket) isBlocked() bool { return len(s.backlog) > 0 }

// getOutputOffset returns the value that writtenBytes has once all output is written.
func (s *socket) getOutputOffset() int64 {
	return s.writtenBytes + int64(len(s.backlog)+len(s.workspace.output))
}

// flushOutput gives the workspace's output to the kernel, and the rest to the backlog.
func (s *socket) flushOutput() error {
	output := s.workspace.output
	if s.isBlocked() {
		s.backlog = append(s.backlog, output...)
		return nil
	}
	rest, err := s.sendBytes(output)
	s.backlog = bytes.Clone(rest)
	return err
}

func (s *socket) flushBacklog() (err error) {
	s.backlog, err = s.sendBytes(s.backlog)
	return err
}

// sendBytes returns the part of data that the kernel did not accept, or nil.
func (s *socket) sendBytes(data []byte) ([]byte, error) {
	s.workspace.writeCount.Add(1)
	s.tcp = tcpState{}
	count, err := rawsocket.Send(s.descriptor, data)
	if errors.Is(err, errWouldBlock) {
		return data, nil
	} else if err != nil {
		return nil, err
	}
	s.writtenBytes += int64(count)
	s.workspace.byteCount.Add(uint64(count))
	if count == len(data) {
		return nil, nil
	}
	return data[count:], nil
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

func getProcessCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
