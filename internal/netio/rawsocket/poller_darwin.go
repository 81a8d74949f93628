package rawsocket

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Poller is a kqueue with the methods of the Poller for Linux.
type Poller struct {
	descriptor int
	keys       map[uint64]int32 // by socket descriptor
	kernel     []unix.Kevent_t
	events     []Event
}

// Event has the fields of an epoll event: the Readiness, and the socket's key.
type Event struct {
	Events uint32
	Fd     int32
}

// NewPoller returns a Poller without sockets. The caller must close it.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.Kqueue() // a child process does not inherit it
	if err != nil {
		return nil, fmt.Errorf("create a kqueue: %w", err)
	}
	return &Poller{descriptor: descriptor, keys: map[uint64]int32{}}, nil
}

// WatchSocket reports each change of a socket's Readiness, until it is closed.
func (p *Poller) WatchSocket(descriptor int, key int32) error {
	p.keys[uint64(descriptor)] = key
	changes := make([]unix.Kevent_t, 2)
	unix.SetKevent(&changes[0], descriptor, unix.EVFILT_READ, unix.EV_ADD|unix.EV_CLEAR)
	unix.SetKevent(&changes[1], descriptor, unix.EVFILT_WRITE, unix.EV_ADD|unix.EV_CLEAR)
	_, err := unix.Kevent(p.descriptor, changes, nil, nil)
	return os.NewSyscallError("kevent", err)
}

// PollEvents returns the pending events of all socketCount sockets without waiting.
// The result is valid until the next call.
func (p *Poller) PollEvents(socketCount int) []Event {
	if 2*socketCount >= len(p.kernel) {
		p.kernel = make([]unix.Kevent_t, 4*socketCount+1)
	}
	count, _ := unix.Kevent(p.descriptor, nil, p.kernel, new(unix.Timespec)) // after EINTR, the events stay pending
	p.events = p.events[:0]
	for _, event := range p.kernel[:max(count, 0)] {
		readiness := Readable | MayBeClosed
		if event.Filter == unix.EVFILT_WRITE {
			readiness = Writable
		}
		p.events = append(p.events, Event{Events: uint32(readiness), Fd: p.keys[event.Ident]})
	}
	return p.events
}

// Close releases the kqueue.
func (p *Poller) Close() { _ = unix.Close(p.descriptor) }

// Yielder has the methods of the Yielder for Linux. Goroutines that wait for the network run within 10 ms.
type Yielder struct{}

// NewYielder never fails.
func NewYielder() (*Yielder, error) { return new(Yielder), nil }

// Yield lets runnable goroutines use the core.
func (*Yielder) Yield() { runtime.Gosched() }

// Close does nothing.
func (*Yielder) Close() {}
