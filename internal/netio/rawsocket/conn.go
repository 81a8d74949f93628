// Package rawsocket transfers bytes on TCP sockets with system calls that the Go
// scheduler is not told about, which is safe because they cannot block.
//
// An ordinary system call in an otherwise idle process wakes the runtime's sysmon
// thread, which then polls every 20 µs. That costs a lightly loaded node more than the
// call itself. See journal/decisions/origin-cost.md.
package rawsocket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// maxTransferSize bounds one system call, during which the goroutine cannot be preempted.
const maxTransferSize = 256 << 10

// ErrWouldBlock is a temporary net.Error, which is the only kind of read error after
// which a tls.Conn remains usable.
var ErrWouldBlock error = syscall.EAGAIN

// Conn is a TCP connection that can lie beneath a tls.Conn. It starts as an ordinary
// blocking net.Conn, as handshakes require. EnableWriteQueue makes Write non-blocking, and
// Detach then makes Read non-blocking too.
type Conn struct {
	// descriptor is the socket of a polled connection, and -1 otherwise.
	descriptor int
	// The reading goroutine owns readBudget and receivedBytes.
	readBudget, receivedBytes int
	blockingBytes             atomic.Int64
	queue                     writeQueue
	cork                      *cork // set by EnableCorking

	net.Conn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of one direction's system call, so that
// passing the call to a syscall.RawConn does not allocate.
type transfer struct {
	mutex   sync.Mutex
	attempt func(descriptor uintptr) (done bool)
	data    []byte
	count   int
	err     error
}

func (t *transfer) bindSystemCall(systemCall func(int, []byte) (int, error)) {
	t.attempt = func(descriptor uintptr) bool {
		t.count, t.err = systemCall(int(descriptor), t.data)
		return !errors.Is(t.err, ErrWouldBlock)
	}
}

// transferBytes makes the system call through access, which decides whether to wait and repeat it.
func (t *transfer) transferBytes(access func(attempt func(uintptr) bool) error, data []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data, t.count, t.err = data[:min(len(data), maxTransferSize)], 0, nil
	err := access(t.attempt)
	t.data = nil
	return t.count, cmp.Or(err, t.err)
}

// Wrap takes ownership of a TCP connection. It closes connection on error.
func Wrap(connection net.Conn) (*Conn, error) {
	tcp, ok := connection.(*net.TCPConn)
	if !ok {
		return nil, errors.Join(fmt.Errorf("connection is a %T; expected a *net.TCPConn", connection), connection.Close())
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	c := &Conn{Conn: tcp, raw: raw, descriptor: -1}
	c.reader.bindSystemCall(Receive)
	c.writer.bindSystemCall(Send)
	return c, nil
}

// Dialer is a net.Dialer whose DialContext returns a *Conn.
type Dialer net.Dialer

// DialContext connects to a TCP address.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return wrapResult((*net.Dialer)(d).DialContext(ctx, network, address))
}

// Listener is a TCP listener whose Accept returns a *Conn.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) { return wrapResult(l.Listener.Accept()) }

func wrapResult(connection net.Conn, err error) (net.Conn, error) {
	if err == nil {
		connection, err = Wrap(connection)
	}
	if err != nil {
		return nil, err
	}
	return connection, nil
}

// SyscallConn implements syscall.Conn, until Detach.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return c.raw, nil }

// Detach leaves all waiting for the socket to the caller, and returns its descriptor, which is valid until
// Close. It removes the socket from the Go runtime's poller, so that input wakes no thread. It must follow
// EnableWriteQueue. No other call may overlap it, and afterwards Read must not overlap Close.
func (c *Conn) Detach() (descriptor int, err error) {
	controlError := c.raw.Control(func(original uintptr) { descriptor, err = duplicateDescriptor(original) })
	if err = cmp.Or(controlError, err); err != nil {
		return 0, fmt.Errorf("detach the socket from the runtime: %w", err)
	}
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	c.descriptor = descriptor
	return descriptor, c.Conn.Close()
}

func (c *Conn) isPolled() bool { return c.descriptor >= 0 }

// SetReadBudget lets Read on a polled connection take up to byteCount bytes from
// the kernel. After them, or after it has emptied the socket, it returns ErrWouldBlock
// without a system call.
func (c *Conn) SetReadBudget(byteCount int) { c.readBudget, c.receivedBytes = byteCount, 0 }

// CountReceivedBytes returns how much of the latest read budget was used.
func (c *Conn) CountReceivedBytes() int { return c.receivedBytes }

func (c *Conn) Read(buffer []byte) (count int, err error) {
	switch {
	case len(buffer) == 0 || !hasNonBlockingCalls:
		return c.Conn.Read(buffer)
	case c.isPolled():
		count, err = c.receiveWithinBudget(buffer)
	default:
		count, err = c.reader.transferBytes(c.raw.Read, buffer)
	}
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, c.describeError("read", err)
}

func (c *Conn) receiveWithinBudget(buffer []byte) (int, error) {
	size := min(len(buffer), c.readBudget)
	if size == 0 {
		return 0, ErrWouldBlock
	}
	count, err := Receive(c.descriptor, buffer[:size])
	c.receivedBytes += count
	if c.readBudget -= count; count < size {
		c.readBudget = 0
	}
	return count, err
}

func (c *Conn) Write(data []byte) (int, error) {
	if batch := c.queue.batch; batch != nil {
		*batch = append(*batch, data...)
		return len(data), nil
	}
	if c.queue.limit > 0 {
		return c.writeOrQueue(data)
	}
	if c.cork != nil {
		return c.writeCorked(data)
	}
	return c.writeBlocking(data)
}

func (c *Conn) writeBlocking(data []byte) (total int, err error) {
	if !hasNonBlockingCalls {
		return c.Conn.Write(data)
	}
	for total < len(data) && err == nil {
		var count int
		count, err = c.writer.transferBytes(c.raw.Write, data[total:])
		total += count
	}
	c.blockingBytes.Add(int64(total))
	return total, c.describeError("write", err)
}

// CountBlockingBytes returns the output before EnableWriteQueue, on Linux.
func (c *Conn) CountBlockingBytes() int64 { return c.blockingBytes.Load() }

// CloseWrite lets net/http deliver an error response before it closes a connection with unread input.
func (c *Conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// SetLinger is that of a net.TCPConn, until Detach. With 0, Close resets the connection.
func (c *Conn) SetLinger(seconds int) error { return c.Conn.(*net.TCPConn).SetLinger(seconds) }

// describeError adds the addresses to an error number, as package net does.
func (c *Conn) describeError(operation string, err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.EAGAIN {
		return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: errno}
	}
	return err
}
