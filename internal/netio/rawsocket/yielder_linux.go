package rawsocket

import (
	"encoding/binary"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Yielder lets goroutines that wait for the network run on the core of one that never blocks.
//
// runtime.Gosched does not: the Go scheduler polls the network only when it has no runnable goroutine,
// or every 10 ms. So the caller itself waits for the network, on an event that it has just caused.
type Yielder struct {
	file *os.File
	raw  syscall.RawConn
	// checkEvent is signalOnce, bound once so that Yield does not allocate.
	checkEvent  func(descriptor uintptr) (done bool)
	hasSignaled bool
	increment   []byte
}

// NewYielder returns a Yielder for one goroutine. The caller must close it.
func NewYielder() (*Yielder, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create an eventfd: %w", err)
	}
	y := &Yielder{file: os.NewFile(uintptr(descriptor), "eventfd"), increment: binary.NativeEndian.AppendUint64(nil, 1)}
	y.checkEvent = y.signalOnce
	y.raw, _ = y.file.SyscallConn() // fails only for a nil file
	return y, nil
}

// Yield returns once the Go scheduler has polled the network.
func (y *Yielder) Yield() {
	y.hasSignaled = false
	_ = y.raw.Read(y.checkEvent) // after an error the caller merely continues at once
}

// signalOnce returns false on its first call, which makes RawConn.Read wait. The runtime's
// poller is edge-triggered, so the counter need not be read.
func (y *Yielder) signalOnce(descriptor uintptr) (done bool) {
	if y.hasSignaled {
		return true
	}
	y.hasSignaled = true
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&y.increment[0])), uintptr(len(y.increment)))
	return errno != 0
}

// Close releases the eventfd.
func (y *Yielder) Close() { _ = y.file.Close() }
