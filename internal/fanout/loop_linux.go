package fanout

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/clock"
	"tuvalo.example/spectator/internal/scheduler"
)

// timeSlice is how long a loop runs sessions before it looks for new work and lets
// other goroutines use its core.
const timeSlice = time.Millisecond

// slot is what a loop needs to schedule a session. Slots are contiguous, so a tick
// or a new frame does not touch the sessions themselves.
type slot struct {
	session  *session // nil if the slot is free
	wakeTime time.Duration
	// outputDelay is the last result of session.getOutputDelay.
	outputDelay time.Duration
	// memberIndex is the slot's position in streamGroup.members.
	memberIndex int32
	events      readiness
	priority    priority
	queued      bool
	paused      bool
	// timersOnly makes new frames and socket events wait until wakeTime.
	timersOnly bool
}

// streamGroup is the sessions of one stream on one loop.
type streamGroup struct {
	loop *loop
	// changes holds the streamChange bits that the loop has not seen. While it is not
	// 0, the group is in the loop's inbox.
	changes atomic.Uint32
	members []slotIndex // owned by the loop
}

func (g *streamGroup) notifyChange(change streamChange) {
	if g.changes.Or(uint32(change)) == 0 {
		g.loop.updateInbox(func(inbox *loopInbox) { inbox.groups = append(inbox.groups, g) })
	}
}

// loopInbox is what other goroutines have sent to a loop.
type loopInbox struct {
	sessions []*session
	groups   []*streamGroup
	stopped  bool
}

// loop runs its sessions one at a time, in the order of its run queue.
type loop struct {
	driver       *epollDriver
	sessionCount atomic.Int64
	inboxChanged signal
	inboxMutex   sync.Mutex
	inbox        loopInbox

	// The loop's goroutine owns the remaining fields.
	spareInbox   loopInbox
	workspace    *workspace
	poller       *poller
	yielder      *yielder
	slots        []slot
	freeSlots    []slotIndex
	groups       map[*Stream]*streamGroup
	queue        runQueue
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
	return &loop{
		driver: driver, inboxChanged: newSignal(), workspace: w, poller: p, yielder: y, groups: map[*Stream]*streamGroup{},
	}, nil
}

func (l *loop) updateInbox(update func(*loopInbox)) {
	l.inboxMutex.Lock()
	update(&l.inbox)
	l.inboxMutex.Unlock()
	l.inboxChanged.raise()
}

func (l *loop) run() {
	defer l.poller.close()
	defer l.yielder.close()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		now := clock.Now()
		if stopped := l.readInbox(now); stopped {
			return
		}
		if now >= l.nextTickTime {
			l.runTick(now)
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
	if len(l.groups) == 0 {
		<-l.inboxChanged
		return
	}
	timer.Reset(l.nextTickTime - clock.Now())
	select {
	case <-l.inboxChanged:
	case <-timer.C:
	}
}

func (l *loop) readInbox(now time.Duration) (stopped bool) {
	l.inboxMutex.Lock()
	inbox := l.inbox
	l.inbox = l.spareInbox
	l.inboxMutex.Unlock()
	for _, s := range inbox.sessions {
		l.addSession(now, s)
	}
	for _, group := range inbox.groups {
		changes := streamChange(group.changes.Swap(0))
		for _, index := range group.members {
			l.handleChange(now, index, changes)
		}
	}
	clear(inbox.sessions)
	clear(inbox.groups)
	l.spareInbox = loopInbox{sessions: inbox.sessions[:0], groups: inbox.groups[:0]}
	return inbox.stopped
}

// handleChange enqueues a session whose stream has changed. Frames that arrive while
// it waits leave in the same write, so writes grow with the load and only then.
func (l *loop) handleChange(now time.Duration, index slotIndex, changes streamChange) {
	switch slot := &l.slots[index]; {
	case changes == frameAppended && (slot.paused || slot.timersOnly):
	case changes == frameAppended && slot.outputDelay > 0:
		slot.wakeTime = min(slot.wakeTime, now+slot.outputDelay)
	default:
		l.enqueueSlot(now, index)
	}
}

// runTick enqueues the sessions that have socket events or expired timers.
func (l *loop) runTick(now time.Duration) {
	l.nextTickTime, l.isInStorm = now+timerResolution, l.driver.engine.isInStorm()
	l.poller.pollEvents(len(l.slots), func(index slotIndex, events readiness) {
		// A closed socket stays registered while a forked child holds its descriptor.
		if slot := &l.slots[index]; slot.session != nil {
			if slot.events |= events; !slot.timersOnly {
				l.enqueueSlot(now, index)
			}
		}
	})
	for index := range l.slots {
		if slot := &l.slots[index]; now >= slot.wakeTime {
			// A frame's deadline cannot wait in the run queue.
			slot.session.enforceFrameDeadline(now)
			slot.wakeTime = slot.session.sendQueue.getCheckTime()
			l.enqueueSlot(now, slotIndex(index))
		}
	}
}

func (l *loop) enqueueSlot(now time.Duration, index slotIndex) {
	if slot := &l.slots[index]; !slot.queued {
		slot.queued = true
		l.queue.push(now, index, slot.priority)
	}
}

// runSessions runs queued sessions for one time slice, and reports whether it ran all.
func (l *loop) runSessions(start time.Duration) (drained bool) {
	now := clock.Now()
	for end := now + timeSlice; now < end; now = clock.Now() {
		index, ok := l.queue.pop()
		if drained = !ok; drained {
			break
		}
		l.runSession(now, index)
	}
	l.workspace.busyTime.Add(int64(now - start))
	l.workspace.queueDelay.Store(int64(l.queue.getLiveDelay(now)))
	return drained
}

func (l *loop) runSession(now time.Duration, index slotIndex) {
	slot := &l.slots[index]
	s := slot.session
	s.pacer.update(now-s.phaseTime, l.isInStorm)
	s.run(now, l.workspace, slot.events)
	if s.phase == phaseClosed {
		l.removeSession(index)
		return
	}
	slot.events, slot.queued, slot.outputDelay = 0, false, s.getOutputDelay()
	slot.wakeTime, slot.priority, slot.paused = s.getWakeTime(), getPriority(s), s.phase != phasePlaying
	slot.timersOnly = s.pacer.isHolding() && !slot.paused && !s.socket.isBlocked()
	if s.hasPendingWork() {
		l.enqueueSlot(now, index)
	}
}

func getPriority(s *session) priority {
	switch {
	case s.kind == Relays:
		return priorityRelay
	case s.pacer.isUrgent() && s.phase == phasePlaying:
		return priorityUrgent
	case s.caughtUp:
		return priorityLive
	}
	return priorityBehind
}

func (l *loop) addSession(now time.Duration, s *session) {
	s.pacer.update(now-s.phaseTime, l.isInStorm)
	group := l.groups[s.stream]
	if group == nil {
		group = &streamGroup{loop: l}
		l.groups[s.stream] = group
		s.stream.addWatcher(group)
	}
	index := slotIndex(len(l.slots))
	if last := len(l.freeSlots) - 1; last >= 0 {
		index, l.freeSlots = l.freeSlots[last], l.freeSlots[:last]
	} else {
		l.slots = append(l.slots, slot{})
	}
	l.slots[index] = slot{session: s, wakeTime: scheduler.Never, memberIndex: int32(len(group.members)), priority: getPriority(s)}
	group.members = append(group.members, index)
	if err := l.poller.addSocket(s.socket.descriptor, index); err != nil {
		s.engine.logger.Warn("epoll registration failed", "error", err)
		s.closeSocket(closedUnavailable)
	}
	l.enqueueSlot(now, index)
}

// removeSession frees a slot that is not in the run queue.
func (l *loop) removeSession(index slotIndex) {
	s, memberIndex := l.slots[index].session, l.slots[index].memberIndex
	group := l.groups[s.stream]
	last := len(group.members) - 1
	moved := group.members[last]
	group.members[memberIndex], l.slots[moved].memberIndex = moved, memberIndex
	if group.members = group.members[:last]; last == 0 {
		s.stream.removeWatcher(group)
		delete(l.groups, s.stream)
	}
	l.slots[index] = slot{wakeTime: scheduler.Never}
	l.freeSlots = append(l.freeSlots, index)
	l.sessionCount.Add(-1)
	s.finish()
}
