package wsconn

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
)

// poller is a level-triggered epoll instance on which no thread waits, so that input
// costs its sender and this process no wake-up.
//
// An idle loop must still be woken. So the instance is the one-shot member of a second
// instance, the notifier, for which a goroutine waits in the Go runtime's poller.
type poller struct {
	descriptor         int
	notifierDescriptor int
	notifier           *os.File
	events             []unix.EpollEvent // owned by the caller of pollSockets
}

// newPoller returns a poller that calls notify once after each requestNotification, as soon as a socket is readable.
func newPoller(notify func()) (_ *poller, err error) {
	p := new(poller)
	if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create the sockets' epoll instance: %w", err)
	}
	if p.notifierDescriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		err = p.startNotifier(notify)
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create the notifier's epoll instance: %w", err)
	}
	return p, nil
}

func (p *poller) startNotifier(notify func()) error {
	// os.NewFile adds only a non-blocking descriptor to the runtime's poller.
	setupError := errors.Join(unix.SetNonblock(p.notifierDescriptor, true),
		unix.EpollCtl(p.notifierDescriptor, unix.EPOLL_CTL_ADD, p.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p.notifier = os.NewFile(uintptr(p.notifierDescriptor), "epoll")
	raw, err := p.notifier.SyscallConn()
	if err = errors.Join(setupError, err); err != nil {
		return err
	}
	go func() {
		var events [1]unix.EpollEvent
		_ = raw.Read(func(descriptor uintptr) (done bool) { // returns when the notifier is closed
			if len(rawsocket.PollEvents(int(descriptor), events[:])) > 0 {
				notify()
			}
			return false
		})
	}()
	return nil
}

func (p *poller) requestNotification() {
	// Modifying an existing member fails only for invalid arguments.
	_ = unix.EpollCtl(p.notifierDescriptor, unix.EPOLL_CTL_MOD, p.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
}

func (p *poller) addSocket(descriptor int) error {
	err := unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)})
	return os.NewSyscallError("epoll_ctl", err)
}

func (p *poller) removeSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
}

// pollSockets returns an event for each of the socketCount sockets that is readable
// or has failed. The result is valid until the next call.
func (p *poller) pollSockets(socketCount int) []unix.EpollEvent {
	if socketCount >= len(p.events) {
		p.events = make([]unix.EpollEvent, 2*socketCount+1)
	}
	return rawsocket.PollEvents(p.descriptor, p.events)
}

func (p *poller) close() {
	_ = p.notifier.Close() // a nil file only returns an error
	_ = unix.Close(p.descriptor)
}
