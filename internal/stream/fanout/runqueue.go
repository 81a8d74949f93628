package fanout

import (
	"cmp"
	"slices"
	"time"
)

// priority orders the sessions that are ready to run. journal/decisions/write-schedule.md has the measurements.
type priority uint8

const (
	// priorityRelay is for a child relay, whose delay adds to that of all its viewers.
	priorityRelay priority = iota
	// priorityUrgent is for a new or resumed viewer that is frozen or far behind, for a live one
	// whose write reached maxWriteSize, and for a standby, whose viewer waits only briefly for an answer.
	priorityUrgent
	// priorityDue is for a viewer whose planned write is due, or that is not playing.
	priorityDue
	// priorityReduced is for a viewer whose link forces drops. That link's queue hides a short wait.
	priorityReduced
	// priorityEarly is for a viewer whose planned write is not due yet. It gets the CPU that is left.
	priorityEarly
	priorityCount
)

const (
	// urgentAdvance is how much less priorityUrgent waits than priorityDue. Live viewers that
	// waited for a whole burst of resumes would fail over, and cause the next burst.
	urgentAdvance = 100 * time.Millisecond
	// urgentFrameAge leaves the rest of protocol.MaxFrameAge for a busy loop and the link.
	urgentFrameAge = 700 * time.Millisecond
	// maxDeferral is the wait after which priorityReduced is due. It lets reduced viewers absorb the seconds in which
	// a core is slow. With a longer one they would take the wait for silence. See journal/decisions/frame-age-tail.md.
	maxDeferral = 150 * time.Millisecond
	// earlyDeferral is longer by more than the interval between two planned writes, so a write that is not
	// due never precedes a reduced viewer.
	earlyDeferral = 290 * time.Millisecond
	// A session is overdue once it has been due for overdueDelay. Longer waits would save few writes.
	overdueDelay = 200 * time.Millisecond
	// overdueTimeout as an overdue session leaves a viewer time to resume elsewhere without loss.
	overdueTimeout = time.Second
)

var dueOffsets = [priorityCount]time.Duration{
	priorityUrgent: -urgentAdvance, priorityReduced: maxDeferral, priorityEarly: earlyDeferral,
}

// slotIndex identifies a session within its loop.
type slotIndex int32

type queueEntry struct {
	index slotIndex
	// popCount is that of the slot at the push. The entry is obsolete once they differ.
	popCount uint32
	dueTime  time.Duration
}

// entryQueue is a first-in, first-out queue that reuses its memory.
type entryQueue struct {
	entries []queueEntry
	head    int
}

func (q *entryQueue) push(entry queueEntry) {
	if q.head > len(q.entries)/2 {
		q.entries, q.head = q.entries[:copy(q.entries, q.entries[q.head:])], 0
	}
	q.entries = append(q.entries, entry)
}

type queueMembership struct {
	popCount uint32
	// priorities has a bit for each queue that holds the slot.
	priorities uint8
	// rank is the order of admission, or 0 to precede all others.
	rank uint64
}

// overdueEntry has waited in runQueue.overdue since overdueAt.
type overdueEntry struct {
	index     slotIndex
	rank      uint64
	overdueAt time.Duration
}

// runQueue yields relays first, then overdue sessions by rank, and then the session with the earliest due time.
// So a lack of CPU delays every viewer by up to overdueDelay, and beyond that only the newest.
// A slot may wait with several priorities, and is yielded once.
type runQueue struct {
	queues      [priorityCount]entryQueue
	memberships []queueMembership // by slot index
	overdue     []overdueEntry    // by descending rank
}

func (r *runQueue) push(now time.Duration, index slotIndex, p priority) {
	for int(index) >= len(r.memberships) {
		r.memberships = append(r.memberships, queueMembership{})
	}
	if membership := &r.memberships[index]; membership.priorities&(1<<p) == 0 {
		membership.priorities |= 1 << p
		r.queues[p].push(queueEntry{index: index, popCount: membership.popCount, dueTime: now + dueOffsets[p]})
	}
}

// getHead returns the first entry of a priority that is not obsolete, or nil.
func (r *runQueue) getHead(p priority) *queueEntry {
	for q := &r.queues[p]; q.head < len(q.entries); q.head++ {
		if entry := &q.entries[q.head]; entry.popCount == r.memberships[entry.index].popCount {
			return entry
		}
	}
	return nil
}

func (r *runQueue) getLongestWait(now time.Duration, p priority) time.Duration {
	if head := r.getHead(p); head != nil {
		return now - head.dueTime + dueOffsets[p]
	}
	return 0
}

// getLiveDelay returns how long frames now wait for the viewers that get all of them. An early
// entry may have begun with an acknowledgement, so it counts only as far as the plan holds frames.
func (r *runQueue) getLiveDelay(now time.Duration) time.Duration {
	dueWait := r.getLongestWait(now, priorityDue)
	return min(max(r.getLongestWait(now, priorityEarly), dueWait), dueWait+maxPlannedHold)
}

// setRank follows pop, and applies until the slot's next one.
func (r *runQueue) setRank(index slotIndex, rank uint64) { r.memberships[index].rank = rank }

// findEarliest returns the viewer's entry with the earliest due time that is not overdue, or nil.
// It moves the earlier ones to r.overdue.
func (r *runQueue) findEarliest(now time.Duration) (earliest *queueEntry) {
	for p := priorityUrgent; p < priorityCount; p++ {
		head := r.getHead(p)
		for ; head != nil && now-head.dueTime >= overdueDelay; head = r.getHead(p) {
			r.markOverdue(now, head.index)
		}
		if head != nil && (earliest == nil || head.dueTime < earliest.dueTime) {
			earliest = head
		}
	}
	return earliest
}

// markOverdue makes the slot's entries obsolete, and further pushes ineffective.
func (r *runQueue) markOverdue(now time.Duration, index slotIndex) {
	membership := &r.memberships[index]
	membership.popCount++
	membership.priorities = 1<<priorityCount - 1
	position, _ := slices.BinarySearchFunc(r.overdue, membership.rank, func(entry overdueEntry, rank uint64) int {
		return cmp.Compare(rank, entry.rank)
	})
	r.overdue = slices.Insert(r.overdue, position, overdueEntry{index: index, rank: membership.rank, overdueAt: now})
}

// pop returns the slot to run next. hasTimedOut means that it is the newest overdue one, and must be shed.
func (r *runQueue) pop(now time.Duration) (index slotIndex, hasTimedOut, ok bool) {
	relay, earliest := r.getHead(priorityRelay), r.findEarliest(now)
	switch last := len(r.overdue) - 1; {
	case relay != nil:
		index = relay.index
	case last >= 0 && now-r.overdue[0].overdueAt >= overdueTimeout:
		index, hasTimedOut, r.overdue = r.overdue[0].index, true, r.overdue[1:]
	case last >= 0:
		index, r.overdue = r.overdue[last].index, r.overdue[:last]
	case earliest != nil:
		index = earliest.index
	default:
		return 0, false, false
	}
	r.memberships[index] = queueMembership{popCount: r.memberships[index].popCount + 1}
	return index, hasTimedOut, true
}
