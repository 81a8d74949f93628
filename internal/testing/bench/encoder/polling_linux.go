package encoder

import (
	"context"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/node/clock"
)

// pollInterval is the most that pollNetwork adds to a measured save latency. A frame is
// captured when its timer runs, so its age is unaffected.
const pollInterval = 4 * time.Millisecond

// pollNetwork makes a process with GOMAXPROCS=1 handle its timers and sockets once per
// pollInterval, until ctx ends. Between the polls it sleeps without releasing the
// runtime's only processor, so no thread waits in epoll_wait.
//
// On loopback the sender pays for waking such a thread, so every Saved message would
// charge the origin for work that belongs to the encoder's machine. See journal/decisions/origin-cost.md.
func pollNetwork(ctx context.Context) error {
	reader, writer, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("create the pipe for network polling: %w", err)
	}
	defer writer.Close()
	polled := make(chan struct{})
	go func() {
		defer close(polled)
		defer reader.Close()
		for buffer := make([]byte, 1); ; polled <- struct{}{} {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	}()
	for ctx.Err() == nil {
		startedAt := clock.Now()
		// The runtime polls the network, this pipe included, when no goroutine is runnable.
		// So the first round runs the timers, and the second what the first poll found.
		for range 2 {
			if _, err := writer.Write([]byte{0}); err != nil {
				return fmt.Errorf("write the pipe for network polling: %w", err)
			}
			<-polled
		}
		sleepOnProcessor(startedAt + pollInterval - clock.Now())
	}
	return nil
}

// sleepOnProcessor may return early, when a signal arrives.
func sleepOnProcessor(duration time.Duration) {
	if duration > 0 {
		request := unix.NsecToTimespec(int64(duration))
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&request)), 0, 0)
	}
}
