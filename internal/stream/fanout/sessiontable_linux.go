package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/stream/scheduler"
)

// schedule says when a session must run next.
type schedule struct {
	wakeTime time.Duration
	// outputDelay is the result of session.getOutputDelay.
	outputDelay time.Duration
	priority    priority
	paused      bool
	// timersOnly makes new frames and socket events wait until wakeTime.
	timersOnly bool
}

// slotState is a session's position relative to the run queue.
type slotState uint8

const (
	slotIdle slotState = iota
	slotQueued
	// slotRunning belongs to the loop that took it, until returnBatch.
	slotRunning
	// slotRunningStale is slotRunning with a change that the run may not see.
	slotRunningStale
)

// slot is what a table needs to schedule a session. Slots are contiguous, so a tick
// or a new frame does not touch the sessions themselves.
type slot struct {
	session *session // nil if the slot is free
	schedule
	// memberIndex is the slot's position in streamGroup.members.
	memberIndex int32
	events      readiness
	state       slotState
}

// task is one run of a session. The loop that runs it sets next and hasPendingWork.
type task struct {
	session *session
	index   slotIndex
	events  readiness

	hasPendingWork bool
	next           schedule
}

// streamGroup is the sessions of one stream in one table.
type streamGroup struct {
	table *sessionTable
	// changes holds the streamChange bits that the table has not seen. While it is not
	// 0, the group is in the table's inbox.
	changes atomic.Uint32
	members []slotIndex // guarded by table.mutex
}

func (g *streamGroup) notifyChange(change streamChange) {
	if g.changes.Or(uint32(change)) == 0 {
		g.table.updateInbox(func(inbox *tableInbox) { inbox.groups = append(inbox.groups, g) })
	}
}

// tableInbox is what other goroutines have sent to a table.
type tableInbox struct {
	sessions []*session
	groups   []*streamGroup
	stopped  bool
}

// sessionTable holds one loop's sessions and decides which of them are ready to run.
// Only that loop calls collectWork, but any loop may take and return a batch.
type sessionTable struct {
	sessionCount atomic.Int64
	// oldestRank and liveDelay describe the run queue after the last batch was taken.
	oldestRank atomic.Int64
	liveDelay  *atomic.Int64

	workArrived signal
	inboxMutex  sync.Mutex
	inbox       tableInbox

	// mutex guards the remaining fields, and the sessions that are not running.
	mutex      sync.Mutex
	spareInbox tableInbox
	poller     *poller
	slots      []slot
	freeSlots  []slotIndex
	groups     map[*Stream]*streamGroup
	queue      runQueue
}

func newSessionTable(p *poller, liveDelay *atomic.Int64) *sessionTable {
	t := &sessionTable{liveDelay: liveDelay, workArrived: newSignal(), poller: p, groups: map[*Stream]*streamGroup{}}
	t.oldestRank.Store(int64(scheduler.Never))
	return t
}

func (t *sessionTable) updateInbox(update func(*tableInbox)) {
	t.inboxMutex.Lock()
	update(&t.inbox)
	t.inboxMutex.Unlock()
	t.workArrived.raise()
}

// collectWork enqueues the sessions that the inbox affects, and with isTick also those
// that have socket events or expired timers.
func (t *sessionTable) collectWork(now time.Duration, isTick bool) (stopped bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if stopped = t.readInbox(now); isTick {
		t.runTick(now)
	}
	return stopped
}

func (t *sessionTable) readInbox(now time.Duration) (stopped bool) {
	t.inboxMutex.Lock()
	inbox := t.inbox
	t.inbox = t.spareInbox
	t.inboxMutex.Unlock()
	for _, s := range inbox.sessions {
		t.addSession(now, s)
	}
	for _, group := range inbox.groups {
		changes := streamChange(group.changes.Swap(0))
		for _, index := range group.members {
			t.handleChange(now, index, changes)
		}
	}
	clear(inbox.sessions)
	clear(inbox.groups)
	t.spareInbox = tableInbox{sessions: inbox.sessions[:0], groups: inbox.groups[:0]}
	return inbox.stopped
}

// handleChange enqueues a session whose stream has changed. Frames that arrive while
// it waits leave in the same write, so writes grow with the load and only then.
func (t *sessionTable) handleChange(now time.Duration, index slotIndex, changes streamChange) {
	switch slot := &t.slots[index]; {
	case changes == frameAppended && (slot.paused || slot.timersOnly):
	case changes == frameAppended && slot.outputDelay > 0:
		slot.wakeTime = min(slot.wakeTime, now+slot.outputDelay)
	default:
		t.enqueueSlot(now, index)
	}
}

func (t *sessionTable) runTick(now time.Duration) {
	t.poller.pollEvents(len(t.slots), func(index slotIndex, events readiness) {
		// A closed socket stays registered while a forked child holds its descriptor.
		if slot := &t.slots[index]; slot.session != nil {
			if slot.events |= events; !slot.timersOnly {
				t.enqueueSlot(now, index)
			}
		}
	})
	for index := range t.slots {
		if slot := &t.slots[index]; now >= slot.wakeTime {
			// A frame's deadline cannot wait in the run queue.
			slot.session.enforceFrameDeadline(now)
			slot.wakeTime = slot.session.sendQueue.getCheckTime()
			t.enqueueSlot(now, slotIndex(index))
		}
	}
}

func (t *sessionTable) enqueueSlot(now time.Duration, index slotIndex) {
	switch slot := &t.slots[index]; slot.state {
	case slotIdle:
		slot.state = slotQueued
		t.queue.push(now, index, slot.priority)
	case slotRunning:
		slot.state = slotRunningStale
	}
}

// takeBatch fills a prefix of buffer from the run queue. The caller must run those tasks
// and pass them to returnBatch.
func (t *sessionTable) takeBatch(now time.Duration, buffer []task) []task {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.dequeueTasks(now, buffer)
}

// stealBatch is takeBatch for another loop, which must not wait for a stalled holder of the mutex.
func (t *sessionTable) stealBatch(now time.Duration, buffer []task) []task {
	if !t.mutex.TryLock() {
		return nil
	}
	defer t.mutex.Unlock()
	return t.dequeueTasks(now, buffer)
}

func (t *sessionTable) dequeueTasks(now time.Duration, buffer []task) []task {
	batch := buffer[:0]
	for range buffer {
		index, ok := t.queue.pop()
		if !ok {
			break
		}
		slot := &t.slots[index]
		batch = append(batch, task{session: slot.session, index: index, events: slot.events})
		// With this schedule no tick touches the session, and no change is ignored.
		slot.state, slot.events, slot.schedule = slotRunning, 0, schedule{wakeTime: scheduler.Never}
	}
	t.oldestRank.Store(int64(t.queue.getOldestRank()))
	t.liveDelay.Store(int64(t.queue.getLiveDelay(now)))
	return batch
}

// returnBatch clears batch, so that it keeps no closed session reachable.
func (t *sessionTable) returnBatch(now time.Duration, batch []task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, done := range batch {
		if done.session.phase == phaseClosed {
			t.removeSession(done.index)
			continue
		}
		slot := &t.slots[done.index]
		isStale := slot.state == slotRunningStale
		if slot.state, slot.schedule = slotIdle, done.next; isStale || done.hasPendingWork {
			t.enqueueSlot(now, done.index)
		}
	}
	clear(batch)
}

func (t *sessionTable) addSession(now time.Duration, s *session) {
	s.pacer.update(now-s.phaseTime, false) // for getPriority
	group := t.groups[s.stream]
	if group == nil {
		group = &streamGroup{table: t}
		t.groups[s.stream] = group
		s.stream.addWatcher(group)
	}
	index := slotIndex(len(t.slots))
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		t.slots = append(t.slots, slot{})
	}
	t.slots[index] = slot{session: s, schedule: schedule{wakeTime: scheduler.Never, priority: getPriority(s)}, memberIndex: int32(len(group.members))}
	group.members = append(group.members, index)
	if err := t.poller.addSocket(s.socket.descriptor, index); err != nil {
		s.engine.logger.Warn("epoll registration failed", "error", err)
		s.closeSocket(closedUnavailable)
	}
	t.enqueueSlot(now, index)
}

// removeSession frees a slot that is not in the run queue.
func (t *sessionTable) removeSession(index slotIndex) {
	s, memberIndex := t.slots[index].session, t.slots[index].memberIndex
	group := t.groups[s.stream]
	last := len(group.members) - 1
	moved := group.members[last]
	group.members[memberIndex], t.slots[moved].memberIndex = moved, memberIndex
	if group.members = group.members[:last]; last == 0 {
		s.stream.removeWatcher(group)
		delete(t.groups, s.stream)
	}
	t.slots[index] = slot{schedule: schedule{wakeTime: scheduler.Never}}
	t.freeSlots = append(t.freeSlots, index)
	t.sessionCount.Add(-1)
	s.finish()
}
