package audience

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
)

// poller is an edge-triggered epoll instance that is never waited on.
type poller struct {
	descriptor int
	events     []unix.EpollEvent
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create the viewers' epoll instance: %w", err)
	}
	return &poller{descriptor: descriptor}, nil
}

// addSocket also enables the timestamps that receiveBytes returns.
func (p *poller) addSocket(descriptor int) error {
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return err
	}
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor,
		&unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

// removeSocket does nothing for a socket that was already removed.
func (p *poller) removeSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// pollSockets calls handle once for each of the socketCount sockets that has
// received something since the last poll.
func (p *poller) pollSockets(socketCount int, handle func(descriptor int, hungUp bool)) {
	if socketCount >= len(p.events) {
		p.events = make([]unix.EpollEvent, 2*socketCount+1)
	}
	for _, event := range rawsocket.PollEvents(p.descriptor, p.events) {
		handle(int(event.Fd), event.Events&^unix.EPOLLIN != 0)
	}
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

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
