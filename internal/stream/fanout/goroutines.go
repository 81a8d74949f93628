package fanout

import (
	"sync"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
)

// signal wakes one goroutine. Signals that arrive while it runs are merged.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

func (s signal) notifyChange(streamChange) { s.raise() }

// goroutineDriver runs each session on its own goroutine, with a second one that
// waits for input. The Go scheduler decides the order, so relays have no priority.
type goroutineDriver struct {
	workspaces chan *workspace
	goroutines sync.WaitGroup
}

func newGoroutineDriver(workspaces []*workspace) *goroutineDriver {
	d := &goroutineDriver{workspaces: make(chan *workspace, len(workspaces))}
	for _, w := range workspaces {
		d.workspaces <- w
	}
	return d
}

func (d *goroutineDriver) addSession(s *session) error {
	if err := s.socket.enablePolling((*rawsocket.Conn).EnablePolling); err != nil {
		return err
	}
	raw, _ := s.socket.raw.SyscallConn() // never fails
	inputArrived := newSignal()
	d.goroutines.Go(func() {
		// The callback runs once at first and then for each arrival, until the socket closes.
		_ = raw.Read(func(uintptr) bool {
			inputArrived.raise()
			return false
		})
	})
	d.goroutines.Go(func() { d.runSession(s, inputArrived) })
	return nil
}

func (d *goroutineDriver) stop() { d.goroutines.Wait() }

func (d *goroutineDriver) runSession(s *session, inputArrived signal) {
	defer s.finish()
	streamChanged := newSignal()
	watched := s.stream
	watched.addWatcher(streamChanged)
	defer func() { watched.removeWatcher(streamChanged) }()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for s.phase != phaseClosed {
		events := writable
		select {
		case <-inputArrived:
			events |= readable | mayBeClosed
		case <-streamChanged:
		case <-timer.C:
		}
		w := <-d.workspaces
		start := clock.Now()
		s.run(start, w, events)
		end := clock.Now()
		w.busyTime.Add(int64(end - start))
		d.workspaces <- w
		if s.stream != watched {
			watched.removeWatcher(streamChanged)
			watched = s.stream
			watched.addWatcher(streamChanged)
			streamChanged.raise()
		}

		delay := s.getWakeTime() - end
		if s.hasPendingWork() {
			delay = 0
		} else if s.socket.isBlocked() {
			delay = min(delay, timerResolution)
		}
		timer.Reset(delay)
	}
}
