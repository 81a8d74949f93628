package audience

import (
	"fmt"

	"golang.org/x/sys/unix"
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

func (p *poller) addSocket(descriptor int) error {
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
	count, _ := unix.EpollWait(p.descriptor, p.events, 0) // fails only for invalid arguments
	for index := range count {
		handle(int(p.events[index].Fd), p.events[index].Events&^unix.EPOLLIN != 0)
	}
}

func (p *poller) close() { _ = unix.Close(p.descriptor) }

// countUnreadBytes returns the number of bytes in a socket's receive buffer.
func countUnreadBytes(descriptor int) int {
	count, _ := unix.IoctlGetUint32(descriptor, unix.SIOCINQ) // fails only for a listener
	return int(count)
}
