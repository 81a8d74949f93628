package fanout

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
)

// yielder lets goroutines that wait for the network run on a busy loop's core.
//
// runtime.Gosched does not: the Go scheduler polls the network only when it has no
// runnable goroutine, or after 10 ms, and that delay would apply to every incoming
// frame. So the loop itself waits for the network, on an event that it has just
// caused. See journal/event-loops.md.
type yielder struct {
	event *os.File
	raw   syscall.RawConn
	// checkEvent is signalEventOnce, bound once so that yield does not allocate.
	checkEvent func(descriptor uintptr) bool
	signaled   bool
	// resumedAt is when the last yield returned.
	resumedAt time.Duration
}

func newYielder() (*yielder, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create an eventfd: %w", err)
	}
	y := &yielder{event: os.NewFile(uintptr(descriptor), "eventfd")}
	y.checkEvent = y.signalEventOnce
	y.raw, err = y.event.SyscallConn()
	return y, err
}

func (y *yielder) yield() {
	y.signaled = false
	_ = y.raw.Read(y.checkEvent) // after an error the loop merely continues at once
	y.resumedAt = clock.Now()
}

// signalEventOnce returns false on its first call, which makes RawConn.Read wait. The
// runtime's poller is edge-triggered, so the counter need not be read.
func (y *yielder) signalEventOnce(descriptor uintptr) (done bool) {
	if y.signaled {
		return true
	}
	y.signaled = true
	return rawsocket.SignalEvent(int(descriptor)) != nil
}

func (y *yielder) close() { _ = y.event.Close() }
