package fanout

import (
	"runtime"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
)

// timeSlice is how long a loop runs sessions before it looks for new work and lets
// other goroutines use its core. See journal/event-loops.md.
const timeSlice = time.Millisecond

// loop runs the sessions of its table, one at a time. Its goroutine owns it.
type loop struct {
	driver       *epollDriver
	table        *sessionTable
	workspace    *workspace
	nextTickTime time.Duration
	isInStorm    bool
	resumes      resumeBurst
}

func newLoop(driver *epollDriver, w *workspace) (*loop, error) {
	poller, err := rawsocket.NewPoller()
	if err != nil {
		return nil, err
	}
	return &loop{driver: driver, table: newSessionTable(poller), workspace: w}, nil
}

func (l *loop) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		now := clock.Now()
		if stopped := l.table.readInbox(now); stopped {
			return
		}
		if now >= l.nextTickTime {
			l.nextTickTime, l.isInStorm = now+timerResolution, l.driver.engine.isInStorm() || l.resumes.isStorm(now)
			l.table.runTick(now)
		}
		if drained := l.runSessions(now); drained {
			l.waitForWork(timer)
		} else if l.driver.idleLoopCount.Load() == 0 {
			runtime.Gosched()
		}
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
	for end := now + timeSlice; now < end; now = clock.Now() {
		index, ok := l.table.queue.pop()
		if drained = !ok; drained {
			break
		}
		l.runSlot(now, index)
	}
	l.workspace.busyTime.Add(int64(now - start))
	l.workspace.queueDelay.Store(int64(l.table.queue.getLiveDelay(now)))
	return drained
}

// runSlot runs a session that has left the run queue, and schedules its next run.
func (l *loop) runSlot(now time.Duration, index slotIndex) {
	slot := &l.table.slots[index]
	s, stream := slot.session, slot.session.stream
	s.pacer.update(now-s.phaseTime, l.isInStorm)
	if s.run(now, l.workspace, slot.events); s.phase == phaseClosed {
		l.table.leaveGroup(index, stream)
		l.table.removeSession(index)
		return
	}
	isPlaying := s.phase == phasePlaying
	slot.isQueued, slot.events, slot.schedule = false, 0, schedule{
		wakeTime: s.getWakeTime(), outputDelay: s.getOutputDelay(), priority: getPriority(s),
		paused: !isPlaying, timersOnly: isPlaying && s.pacer.isHolding() && !s.socket.isBlocked(),
	}
	if s.stream != stream { // a standby has resumed
		l.resumes.addResume(now)
		l.table.leaveGroup(index, stream)
		l.table.joinGroup(index, s.stream)
	}
	// A new stream may have changed before the table began to watch it.
	if s.hasPendingWork() || s.stream != stream {
		l.table.enqueueSlot(now, index)
	}
}

func getPriority(s *session) priority {
	switch {
	case s.kind == Relays:
		return priorityRelay
	case s.pacer.isUrgent() && s.phase == phasePlaying, s.outputTruncated && s.class == classLive:
		return priorityUrgent
	case s.caughtUp, s.phase == phaseStandby:
		return priorityLive
	}
	return priorityBehind
}
