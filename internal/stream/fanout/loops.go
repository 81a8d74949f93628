package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
)

// sessionsPerLoopStep is the number of sessions for which one more loop is used.
// A loop without sessions never wakes, so a nearly idle node runs few timers.
const sessionsPerLoopStep = 16

// loopPool spreads sessions over one event loop per core.
type loopPool struct {
	loops []*loop
	// New sessions go to the first activeCount loops. The others exist because a CPU quota can rise.
	// usedCount is the highest activeCount so far.
	activeCount, usedCount, idleLoopCount atomic.Int64
	goroutines                            sync.WaitGroup
}

func (p *loopPool) setActiveCount(coreCount int) {
	count := int64(min(coreCount, len(p.loops)))
	p.usedCount.Store(max(p.usedCount.Load(), count))
	p.activeCount.Store(count)
}

// hasIdleCore reports whether other goroutines have a core, so that no loop needs to yield.
func (p *loopPool) hasIdleCore() bool {
	return int64(len(p.loops))-p.idleLoopCount.Load() < p.activeCount.Load()
}

// start runs each loop on its own goroutine. stop must follow, also after an error.
func (p *loopPool) start() error {
	for _, l := range p.loops {
		poller, err := rawsocket.NewPoller()
		if err != nil {
			return err
		}
		yielder, err := rawsocket.NewYielder()
		if err != nil {
			poller.Close()
			return err
		}
		l.table.poller, l.yielder = poller, yielder
		p.goroutines.Go(l.run)
	}
	return nil
}

// addSession gives s to the loop with the fewest sessions, unless it returns an error. That also
// spreads each match over the loops, so all cores share the burst of its keyframe.
func (p *loopPool) addSession(s *session) error {
	descriptor, err := s.socket.EnablePolling()
	if err != nil {
		return err
	}
	loopCount := min(s.engine.countSessions()/sessionsPerLoopStep+1, int(p.activeCount.Load()))
	target := p.loops[0].table
	for _, l := range p.loops[1:loopCount] {
		if l.table.sessionCount.Load() < target.sessionCount.Load() {
			target = l.table
		}
	}
	target.sessionCount.Add(1)
	target.postTask(func(now time.Duration) {
		if err := target.poller.WatchSocket(descriptor, int32(target.addSession(now, s))); err != nil {
			s.engine.logger.Warn("cannot poll a socket", "error", err)
			s.closeSocket(closedUnavailable)
		}
	})
	return nil
}

// stop releases the loops' resources. Every session must have finished.
func (p *loopPool) stop() {
	for _, l := range p.loops {
		l.table.postTask(func(time.Duration) { l.isStopped = true })
	}
	p.goroutines.Wait()
}
