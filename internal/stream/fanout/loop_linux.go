package fanout

import (
	"runtime"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/prefetch"
)

// journal/event-loops.md has the measurements behind these values.
const (
	// timeSlice is how long a loop runs sessions before it looks for new work and lets
	// other goroutines use its core.
	timeSlice = time.Millisecond
	// batchSize runs take about half a timeSlice on a full node.
	batchSize = 16
	// A loop helps another whose queue is older than its own by minStealLag. That exceeds
	// the lag within a time slice, so equal loops keep their sessions in their own caches.
	minStealLag = 3 * timeSlice
)

// loop runs sessions one at a time: those of its own table, and those of a table whose
// loop has fallen behind because its core is slower or has other work.
type loop struct {
	driver *epollDriver
	table  *sessionTable

	// The loop's goroutine owns the remaining fields.
	workspace    *workspace
	yielder      *yielder
	batchBuffer  [batchSize]task
	nextTickTime time.Duration
	isInStorm    bool
}

func newLoop(driver *epollDriver, w *workspace) (*loop, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	y, err := newYielder()
	if err != nil {
		p.close()
		return nil, err
	}
	return &loop{driver: driver, table: newSessionTable(p, &w.queueDelay), workspace: w, yielder: y}, nil
}

func (l *loop) close() {
	l.table.poller.close()
	l.yielder.close()
}

func (l *loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		now := clock.Now()
		isTick := now >= l.nextTickTime
		if isTick {
			l.nextTickTime, l.isInStorm = now+timerResolution, l.driver.engine.isInStorm()
		}
		if stopped := l.table.collectWork(now, isTick); stopped {
			return
		}
		if drained := l.runSessions(now); drained {
			l.waitForWork(timer)
		} else if l.driver.idleLoopCount.Load() == 0 {
			l.yieldCore()
		}
	}
}

// yieldCore lets other goroutines run. One loop at a time yields to the network:
// with two, one thread would take both events and the other would go to sleep.
func (l *loop) yieldCore() {
	if l.driver.yieldMutex.TryLock() {
		l.yielder.yield()
		l.driver.yieldMutex.Unlock()
	} else {
		runtime.Gosched()
	}
}

func (l *loop) waitForWork(timer *time.Timer) {
	l.driver.idleLoopCount.Add(1)
	defer l.driver.idleLoopCount.Add(-1)
	if l.table.sessionCount.Load() == 0 {
		<-l.table.workArrived
		return
	}
	timer.Reset(l.nextTickTime - clock.Now())
	select {
	case <-l.table.workArrived:
	case <-timer.C:
	}
}

// runSessions runs queued sessions for one time slice, and reports whether none is left.
func (l *loop) runSessions(start time.Duration) (drained bool) {
	now := clock.Now()
	for end := now + timeSlice; now < end && !drained; now = clock.Now() {
		drained = l.runOwnBatch(now)+l.runStolenBatch(now) == 0
	}
	l.workspace.busyTime.Add(int64(now - start))
	return drained
}

func (l *loop) runOwnBatch(now time.Duration) (runCount int) {
	return l.runBatch(l.table, l.table.takeBatch(now, l.batchBuffer[:]))
}

func (l *loop) runStolenBatch(now time.Duration) (runCount int) {
	lagging := l.findLaggingTable(now)
	if lagging == nil {
		return 0
	}
	defer lagging.workArrived.raise() // its loop may go idle before the batch returns
	return l.runBatch(lagging, lagging.stealBatch(now, l.batchBuffer[:]))
}

// findLaggingTable returns the table with the oldest queue, or nil if that needs no help.
func (l *loop) findLaggingTable(now time.Duration) (lagging *sessionTable) {
	limit := min(l.table.oldestRank.Load(), int64(now)) - int64(minStealLag)
	for _, other := range l.driver.loops {
		if rank := other.table.oldestRank.Load(); rank < limit {
			limit, lagging = rank, other.table
		}
	}
	return lagging
}

// runBatch prefetches in two stages, because a session holds the addresses of its TLS state.
func (l *loop) runBatch(table *sessionTable, batch []task) (runCount int) {
	if len(batch) == 0 {
		return 0
	}
	for index := range batch {
		prefetch.GetRegion(batch[index].session).Load()
	}
	for index := range batch {
		if index+1 < len(batch) {
			batch[index+1].prefetchTLSState()
		}
		l.runTask(clock.Now(), &batch[index])
	}
	table.returnBatch(clock.Now(), batch)
	return len(batch)
}

func (t *task) prefetchTLSState() {
	state := &t.session.socket.tlsState
	if state.LoadForWrite(); t.events&readable != 0 {
		state.LoadForRead()
	}
}

func (l *loop) runTask(now time.Duration, t *task) {
	s := t.session
	s.pacer.update(now-s.phaseTime, l.isInStorm)
	s.run(now, l.workspace, t.events)
	isPlaying := s.phase == phasePlaying
	t.hasPendingWork, t.next = s.hasPendingWork(), schedule{
		wakeTime: s.getWakeTime(), outputDelay: s.getOutputDelay(), priority: getPriority(s),
		paused: !isPlaying, timersOnly: isPlaying && s.pacer.isHolding() && !s.socket.isBlocked(),
	}
}

func getPriority(s *session) priority {
	switch {
	case s.kind == Relays:
		return priorityRelay
	case s.pacer.isUrgent() && s.phase == phasePlaying, s.outputTruncated && s.class == classLive:
		return priorityUrgent
	case s.caughtUp:
		return priorityLive
	}
	return priorityBehind
}
