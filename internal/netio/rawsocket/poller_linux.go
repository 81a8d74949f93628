package rawsocket

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Poller is an epoll instance on which no thread waits, so that input costs its sender
// and this process no wake-up. One goroutine at a time may call PollEvents.
type Poller struct {
	descriptor int
	events     []unix.EpollEvent
}

// NewPoller returns a Poller without sockets. The caller must close it.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return &Poller{descriptor: descriptor}, nil
}

// AddSocket registers a socket until it is removed or closed. Its events carry key in their Fd field.
func (p *Poller) AddSocket(descriptor int, events uint32, key int32) error {
	err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: key})
	return os.NewSyscallError("epoll_ctl", err)
}

// WatchSocket reports each change of a socket's Readiness, until it is closed.
func (p *Poller) WatchSocket(descriptor int, key int32) error {
	return p.AddSocket(descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET, key)
}

// RemoveSocket does nothing for a socket that is not registered.
func (p *Poller) RemoveSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// PollEvents returns the pending events of all socketCount sockets without waiting.
// The result is valid until the next call.
func (p *Poller) PollEvents(socketCount int) []unix.EpollEvent {
	if socketCount >= len(p.events) {
		p.events = make([]unix.EpollEvent, 2*socketCount+1)
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(p.events))), uintptr(len(p.events)), 0, 0, 0)
	if errno != 0 {
		return nil // a call that does not wait fails only for invalid arguments
	}
	return p.events[:count]
}

// Close releases the epoll instance.
func (p *Poller) Close() { _ = unix.Close(p.descriptor) }

// Notifier wakes the idle owner of a Poller. The Poller is the one-shot member of a
// second epoll instance, for which a goroutine waits in the Go runtime's poller.
type Notifier struct {
	source, outer *Poller
	file          *os.File // owns outer's descriptor
}

// NewNotifier returns a Notifier that calls notify once after each RequestNotification,
// as soon as source has an event. The caller must close it.
func NewNotifier(source *Poller, notify func()) (*Notifier, error) {
	outer, err := NewPoller()
	if err != nil {
		return nil, err
	}
	// os.NewFile adds only a non-blocking descriptor to the runtime's poller.
	setupError := errors.Join(unix.SetNonblock(outer.descriptor, true), outer.AddSocket(source.descriptor, unix.EPOLLONESHOT, 0))
	n := &Notifier{source: source, outer: outer, file: os.NewFile(uintptr(outer.descriptor), "epoll")}
	raw, err := n.file.SyscallConn()
	if err = errors.Join(setupError, err); err != nil {
		n.Close()
		return nil, fmt.Errorf("watch an epoll instance: %w", err)
	}
	go func() {
		_ = raw.Read(func(uintptr) (done bool) { // returns when the file is closed
			if len(outer.PollEvents(1)) > 0 {
				notify()
			}
			return false
		})
	}()
	return n, nil
}

// RequestNotification enables one call of notify.
func (n *Notifier) RequestNotification() {
	// Modifying an existing member fails only for invalid arguments.
	_ = unix.EpollCtl(n.outer.descriptor, unix.EPOLL_CTL_MOD, n.source.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

// Close ends the notifications. It does not close the source.
func (n *Notifier) Close() { _ = n.file.Close() }
