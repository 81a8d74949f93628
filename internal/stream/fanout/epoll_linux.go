package fanout

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
)

// sessionsPerLoopStep is the number of sessions for which one more loop is used.
// A loop without sessions never wakes, so a nearly idle node runs few timers.
const sessionsPerLoopStep = 16

// epollDriver spreads sessions over one event loop per core.
type epollDriver struct {
	engine *Engine
	loops  []*loop
	// While idleLoopCount is not 0, other goroutines have a core and no loop yields.
	idleLoopCount atomic.Int64
	goroutines    sync.WaitGroup
}

func newEpollDriver(engine *Engine) (driver, error) {
	d := &epollDriver{engine: engine}
	for _, w := range engine.workspaces {
		l, err := newLoop(d, w)
		if err != nil {
			d.stop()
			return nil, err
		}
		d.loops = append(d.loops, l)
		d.goroutines.Go(l.run)
	}
	return d, nil
}

// addSession gives s to the loop with the fewest sessions. That also spreads each
// match over the loops, so all cores share the burst of its keyframe.
func (d *epollDriver) addSession(s *session) error {
	if err := s.socket.enablePolling((*rawsocket.Conn).Detach); err != nil {
		return err
	}
	loopCount := min(int(s.engine.capacity.countSessions()/sessionsPerLoopStep)+1, len(d.loops))
	target := d.loops[0].table
	for _, l := range d.loops[1:loopCount] {
		if l.table.sessionCount.Load() < target.sessionCount.Load() {
			target = l.table
		}
	}
	target.sessionCount.Add(1)
	target.updateInbox(func(inbox *tableInbox) { inbox.sessions = append(inbox.sessions, s) })
	return nil
}

func (d *epollDriver) stop() {
	for _, l := range d.loops {
		l.table.updateInbox(func(inbox *tableInbox) { inbox.stopped = true })
	}
	d.goroutines.Wait()
	for _, l := range d.loops {
		l.table.poller.Close()
	}
}

func toReadiness(events uint32) (ready readiness) {
	if events&unix.EPOLLIN != 0 {
		ready |= readable
	}
	if events&unix.EPOLLOUT != 0 {
		ready |= writable
	}
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		ready |= readable | mayBeClosed
	}
	return ready
}
