package fanout

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

// schedule says when a session must run next.
type schedule struct {
	wakeTime time.Duration
	priority priority
	// ignoresFrames is true if a new frame is no reason to run.
	ignoresFrames bool
	// followsPlan is true if a new frame or input is no reason to run before the next planned write.
	followsPlan bool
	// heldFrameCount counts the video frames that have arrived since the session ran.
	heldFrameCount int32
}

// slot is what a table needs to schedule a session. Slots are contiguous, so a tick
// or a new frame does not touch the sessions themselves.
type slot struct {
	session *session // nil if the slot is free
	schedule
	events rawsocket.Readiness
}

// streamGroup is the sessions of one stream in one table.
type streamGroup struct {
	table      *sessionTable
	stream     *Stream
	hasMembers atomic.Bool
	// changes holds the streamChange bits that the table has not seen. While it is not
	// 0, task has been posted. That is handleChanges, bound once so that a frame does not allocate.
	changes atomic.Uint32
	task    tableTask

	// The table's loop owns the remaining fields.
	members []slotIndex
	plan    writePlan
}

// tableTask is work that another goroutine gives to a table's loop.
type tableTask func(now time.Duration)

// sessionTable holds one loop's sessions and decides which of them are ready to run.
type sessionTable struct {
	// loopIndex selects the table's element of Stream.groups.
	loopIndex    int
	sessionCount atomic.Int64
	workArrived  chan struct{}
	inboxMutex   sync.Mutex
	inbox        []tableTask

	// The loop's goroutine owns the remaining fields, and the sessions.
	spareInbox []tableTask
	poller     *rawsocket.Poller
	slots      []slot
	memories   []slotMemory // by slot index
	freeSlots  []slotIndex
	queue      runQueue
}

func (t *sessionTable) postTask(task tableTask) {
	t.inboxMutex.Lock()
	t.inbox = append(t.inbox, task)
	t.inboxMutex.Unlock()
	wait.Notify(t.workArrived)
}

func (t *sessionTable) runTasks(now time.Duration) {
	t.inboxMutex.Lock()
	t.inbox, t.spareInbox = t.spareInbox[:0], t.inbox
	t.inboxMutex.Unlock()
	for _, task := range t.spareInbox {
		task(now)
	}
	clear(t.spareInbox)
}

// handleChanges enqueues the members. Frames that arrive while one waits leave in the same
// write. So an idle loop writes each frame at once, and one that is behind only as planned.
// On a busy node, or with Config.CoalesceDelay, an idle loop follows the plan too.
func (g *streamGroup) handleChanges(now time.Duration) {
	t, changes, fixedHold := g.table, streamChange(g.changes.Swap(0)), g.stream.engine.config.CoalesceDelay
	if changes == audioAppended {
		for _, index := range g.members {
			if t.slots[index].priority == priorityRelay {
				t.addEvents(now, index, 0)
			}
		}
		return
	}
	changes &^= audioAppended
	g.plan.advance(g.stream.ring.Snapshot(), fixedHold)
	for _, index := range g.members {
		slot := &t.slots[index]
		slot.heldFrameCount += int32(g.plan.newFrameCount)
		switch plannedPriority, isPlanned := g.plan.getPriority(index, int64(slot.heldFrameCount)); {
		case changes == frameAppended && slot.ignoresFrames:
		case slot.priority == priorityEarly && isPlanned:
			t.queue.push(now, index, plannedPriority)
		case changes == frameAppended && slot.priority == priorityEarly && (fixedHold > 0 || slot.followsPlan):
		default:
			t.addEvents(now, index, 0)
		}
	}
}

// pollSockets enqueues the sessions that have socket events.
func (t *sessionTable) pollSockets(now time.Duration) {
	for _, event := range t.poller.PollEvents(len(t.slots)) {
		// A closed socket stays registered while a forked child holds its descriptor.
		if t.slots[event.Fd].session != nil {
			t.addSocketEvents(now, slotIndex(event.Fd), rawsocket.Readiness(event.Events))
		}
	}
}

func (t *sessionTable) addSocketEvents(now time.Duration, index slotIndex, events rawsocket.Readiness) {
	if slot := &t.slots[index]; slot.followsPlan {
		slot.events |= events
	} else {
		t.addEvents(now, index, events)
	}
}

// runTimers enqueues the sessions whose wake time has come.
func (t *sessionTable) runTimers(now time.Duration) {
	for index := range t.slots {
		if slot := &t.slots[index]; now >= slot.wakeTime {
			// A frame's deadline cannot wait in the run queue.
			slot.session.enforceFrameDeadline(now)
			slot.wakeTime = slot.session.sendQueue.getCheckTime()
			if slot.priority == priorityEarly { // a heartbeat is not optional
				t.queue.push(now, slotIndex(index), priorityDue)
			} else {
				t.addEvents(now, slotIndex(index), 0)
			}
		}
	}
}

// addEvents enqueues a session, also if events is 0.
func (t *sessionTable) addEvents(now time.Duration, index slotIndex, events rawsocket.Readiness) {
	t.slots[index].events |= events
	t.queue.push(now, index, t.slots[index].priority)
}

func (t *sessionTable) addSession(now time.Duration, s *session) slotIndex {
	index := slotIndex(len(t.slots))
	if last := len(t.freeSlots) - 1; last >= 0 {
		index, t.freeSlots = t.freeSlots[last], t.freeSlots[:last]
	} else {
		t.slots, t.memories = append(t.slots, slot{}), append(t.memories, slotMemory{})
	}
	t.slots[index] = slot{session: s, schedule: schedule{wakeTime: scheduler.Never, priority: getPriority(s)}}
	t.recordMemory(index)
	t.joinGroup(index, s.stream)
	t.addEvents(now, index, 0)
	t.checkSubject(now, index)
	return index
}

// removeSession frees a slot that is in neither the run queue nor a group.
func (t *sessionTable) removeSession(index slotIndex) {
	s := t.slots[index].session
	t.slots[index] = slot{schedule: schedule{wakeTime: scheduler.Never}}
	t.recordMemory(index)
	t.freeSlots = append(t.freeSlots, index)
	t.sessionCount.Add(-1)
	s.finish()
}

func (t *sessionTable) joinGroup(index slotIndex, stream *Stream) {
	group := stream.groups[t.loopIndex]
	group.members = append(group.members, index)
	group.hasMembers.Store(true)
}

func (t *sessionTable) leaveGroup(index slotIndex, stream *Stream) {
	group := stream.groups[t.loopIndex]
	memberIndex := slices.Index(group.members, index)
	group.members = slices.Delete(group.members, memberIndex, memberIndex+1)
	group.hasMembers.Store(len(group.members) > 0)
}
