package fanout

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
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

// slot is what a table needs to schedule a session. Slots are contiguous, so a tick
// or a new frame does not touch the sessions themselves.
type slot struct {
	session *session // nil if the slot is free
	schedule
	// memberIndex is the slot's position in streamGroup.members.
	memberIndex int32
	events      readiness
	isQueued    bool
}

// streamGroup is the sessions of one stream in one table.
type streamGroup struct {
	table *sessionTable
	// changes holds the streamChange bits that the table has not seen. While it is not
	// 0, the group is in the table's inbox.
	changes atomic.Uint32
	members []slotIndex // owned by the table's loop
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
type sessionTable struct {
	sessionCount atomic.Int64
	workArrived  signal
	inboxMutex   sync.Mutex
	inbox        tableInbox

	// The loop's goroutine owns the remaining fields, and the sessions.
	spareInbox tableInbox
	poller     *rawsocket.Poller
	slots      []slot
	freeSlots  []slotIndex
	groups     map[*Stream]*streamGroup
	queue      runQueue
}

func newSessionTable(poller *rawsocket.Poller) *sessionTable {
	return &sessionTable{workArrived: newSignal(), poller: poller, groups: map[*Stream]*streamGroup{}}
}

func (t *sessionTable) updateInbox(update func(*tableInbox)) {
	t.inboxMutex.Lock()
	update(&t.inbox)
	t.inboxMutex.Unlock()
	t.workArrived.raise()
}

// readInbox enqueues the sessions that the inbox affects.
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

// runTick enqueues the sessions that have socket events or expired timers.
func (t *sessionTable) runTick(now time.Duration) {
	for _, event := range t.poller.PollEvents(len(t.slots)) {
		// A closed socket stays registered while a forked child holds its descriptor.
		if slot := &t.slots[event.Fd]; slot.session != nil {
			if slot.events |= toReadiness(event.Events); !slot.timersOnly {
				t.enqueueSlot(now, slotIndex(event.Fd))
			}
		}
	}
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
	if slot := &t.slots[index]; !slot.isQueued {
		slot.isQueued = true
		t.queue.push(now, index, slot.priority)
	}
}

func (t *sessionTable) addSession(now time.Duration, s *session) {
	s.pacer.update(now-s.phaseTime, false) // for getPriority
	index := slotIndex(len(t.slots))
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		t.slots = append(t.slots, slot{})
	}
	t.slots[index] = slot{session: s, schedule: schedule{wakeTime: scheduler.Never, priority: getPriority(s)}}
	t.joinGroup(index, s.stream)
	if err := t.poller.AddSocket(s.socket.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP|unix.EPOLLET, int32(index)); err != nil {
		s.engine.logger.Warn("epoll registration failed", "error", err)
		s.closeSocket(closedUnavailable)
	}
	t.enqueueSlot(now, index)
}

// removeSession frees a slot that is in neither the run queue nor a group.
func (t *sessionTable) removeSession(index slotIndex) {
	s := t.slots[index].session
	t.slots[index] = slot{schedule: schedule{wakeTime: scheduler.Never}}
	t.freeSlots = append(t.freeSlots, index)
	t.sessionCount.Add(-1)
	s.finish()
}

func (t *sessionTable) joinGroup(index slotIndex, stream *Stream) {
	group := t.groups[stream]
	if group == nil {
		group = &streamGroup{table: t}
		t.groups[stream] = group
		stream.addWatcher(group)
	}
	t.slots[index].memberIndex = int32(len(group.members))
	group.members = append(group.members, index)
}

func (t *sessionTable) leaveGroup(index slotIndex, stream *Stream) {
	group, memberIndex := t.groups[stream], t.slots[index].memberIndex
	last := len(group.members) - 1
	moved := group.members[last]
	group.members[memberIndex], t.slots[moved].memberIndex = moved, memberIndex
	if group.members = group.members[:last]; last == 0 {
		stream.removeWatcher(group)
		delete(t.groups, stream)
	}
}
