package audience

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
)

// poller is an edge-triggered epoll instance that is never waited on.
type poller struct{ *rawsocket.Poller }

func newPoller() (*poller, error) {
	p, err := rawsocket.NewPoller()
	return &poller{p}, err
}

// addSocket also enables the timestamps that receiveBytes returns.
func (p *poller) addSocket(descriptor int) error {
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return err
	}
	return p.AddSocket(descriptor, unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLET, int32(descriptor))
}

// removeSocket does nothing for a socket that was already removed.
func (p *poller) removeSocket(descriptor int) { p.RemoveSocket(descriptor) }

// pollSockets calls handle once for each of the socketCount sockets that has
// received something since the last poll.
func (p *poller) pollSockets(socketCount int, handle func(descriptor int, hungUp bool)) {
	for _, event := range p.PollEvents(socketCount) {
		handle(int(event.Fd), event.Events&^unix.EPOLLIN != 0)
	}
}

func (p *poller) close() { p.Close() }

// receiver holds the arguments of recvmsg, which unix.Recvmsg and
// unix.ParseSocketControlMessage would allocate for each call.
type receiver struct {
	message unix.Msghdr
	vector  unix.Iovec
	control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
}

// receiveBytes reads without blocking. It also returns the wall time at which the
// kernel received the last of the bytes, or zero if the packet has no timestamp.
func (r *receiver) receiveBytes(descriptor int, buffer []byte) (count int, receivedAt time.Time, err error) {
	r.vector.Base = &buffer[0]
	r.vector.SetLen(len(buffer))
	r.message = unix.Msghdr{Iov: &r.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
	r.message.SetControllen(int(unsafe.Sizeof(r.control)))
	result, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(descriptor), uintptr(unsafe.Pointer(&r.message)), unix.MSG_DONTWAIT)
	if errno != 0 {
		return 0, receivedAt, errno
	}
	if r.message.Controllen > 0 && r.control.header.Type == unix.SCM_TIMESTAMPNS {
		receivedAt = time.Unix(r.control.timestamp.Unix())
	}
	return int(result), receivedAt, nil
}

// countUnreadBytes returns the number of bytes in a socket's receive buffer.
func countUnreadBytes(descriptor int) int {
	count, _ := rawsocket.GetQueueLength(descriptor, unix.SIOCINQ) // fails only for a listener
	return count
}
