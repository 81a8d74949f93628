package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/scheduler"
)

// priority orders the sessions that are ready to run.
type priority uint8

const (
	priorityRelay  priority = iota // a child relay: its delay adds to that of all its viewers
	priorityUrgent                 // a resumed viewer that is frozen or far behind, or a live one whose write reached maxWriteSize
	priorityLive                   // a viewer at the live edge
	priorityBehind                 // a viewer that is catching up or limited by its link
	priorityCount
)

// behindPenalty is how much longer priorityBehind waits than priorityLive. Strict
// priority would starve it, because a loaded loop always has a live viewer to serve.
const behindPenalty = 10 * time.Millisecond

// While live viewers wait longer than maxLiveDelay, priorityBehind waits up to maxBehindDelay
// and so absorbs the burst. The first exceeds two frame intervals, so that writes grow to three
// frames first. The second keeps a heartbeat within the silence timeout. See journal/coalescing.md.
const (
	maxLiveDelay   = 70 * time.Millisecond
	maxBehindDelay = 140 * time.Millisecond
)

// slotIndex identifies a session within its loop.
type slotIndex int32

type queueEntry struct {
	index slotIndex
	// rank is the time from which the entry counts as waiting.
	rank time.Duration
}

// entryQueue is a first-in, first-out queue that reuses its memory.
type entryQueue struct {
	entries []queueEntry
	head    int
}

func (q *entryQueue) isEmpty() bool { return q.head == len(q.entries) }

func (q *entryQueue) push(entry queueEntry) {
	if q.head > len(q.entries)/2 {
		q.entries, q.head = q.entries[:copy(q.entries, q.entries[q.head:])], 0
	}
	q.entries = append(q.entries, entry)
}

// runQueue yields relays first, then urgent viewers, and then mostly the viewer that has waited longest.
type runQueue [priorityCount]entryQueue

func (r *runQueue) push(now time.Duration, index slotIndex, p priority) {
	if p == priorityBehind {
		now += behindPenalty
	}
	r[p].push(queueEntry{index: index, rank: now})
}

// getDelay returns how long the first entry with priority p has waited, or 0 if there is none.
func (r *runQueue) getDelay(now time.Duration, p priority) time.Duration {
	if q := &r[p]; !q.isEmpty() {
		return now - q.entries[q.head].rank
	}
	return 0
}

// getOldestRank returns scheduler.Never if the queue is empty.
func (r *runQueue) getOldestRank() time.Duration {
	oldest := scheduler.Never
	for p := range r {
		if q := &r[p]; !q.isEmpty() {
			oldest = min(oldest, q.entries[q.head].rank)
		}
	}
	return oldest
}

func (r *runQueue) pop(now time.Duration) (index slotIndex, ok bool) {
	q := &r[r.selectPriority(now)]
	if q.isEmpty() {
		return 0, false
	}
	q.head++
	return q.entries[q.head-1].index, true
}

// selectPriority returns a priority without entries only if none has any.
func (r *runQueue) selectPriority(now time.Duration) priority {
	switch {
	case !r[priorityRelay].isEmpty():
		return priorityRelay
	case !r[priorityUrgent].isEmpty():
		return priorityUrgent
	case r[priorityLive].isEmpty():
		return priorityBehind
	case r[priorityBehind].isEmpty():
		return priorityLive
	}
	liveDelay, behindDelay := r.getDelay(now, priorityLive), r.getDelay(now, priorityBehind)
	if behindDelay > liveDelay && (liveDelay <= maxLiveDelay || behindDelay > maxBehindDelay) {
		return priorityBehind
	}
	return priorityLive
}
