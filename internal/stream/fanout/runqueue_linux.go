package fanout

import "time"

// priority orders the sessions that are ready to run.
type priority uint8

const (
	priorityRelay  priority = iota // a child relay: its delay adds to that of all its viewers
	priorityUrgent                 // a new or resumed viewer that is frozen or far behind, or a live one whose write reached maxWriteSize
	priorityLive                   // a viewer at the live edge
	priorityBehind                 // a viewer that is catching up or limited by its link
	priorityCount
)

// Viewers' priorities are offsets to their waiting time, because strict ones starve the lower.
const (
	// urgentAdvance is how much less priorityUrgent waits than priorityLive. Live viewers that
	// waited for a whole burst of resumes would fail over, and cause the next burst.
	urgentAdvance = maxQueueDelay / 2
	// behindPenalty is how much longer priorityBehind waits than priorityLive.
	behindPenalty = 10 * time.Millisecond
)

var rankOffsets = [priorityCount]time.Duration{priorityUrgent: -urgentAdvance, priorityBehind: behindPenalty}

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

// runQueue yields relays first, and then the viewer with the lowest rank.
type runQueue [priorityCount]entryQueue

func (r *runQueue) push(now time.Duration, index slotIndex, p priority) {
	r[p].push(queueEntry{index: index, rank: now + rankOffsets[p]})
}

// getLiveDelay returns how long the first viewer at the live edge has waited.
func (r *runQueue) getLiveDelay(now time.Duration) time.Duration {
	if q := &r[priorityLive]; !q.isEmpty() {
		return now - q.entries[q.head].rank
	}
	return 0
}

func (r *runQueue) pop() (index slotIndex, ok bool) {
	best := &r[priorityRelay]
	if best.isEmpty() {
		for p := priorityUrgent; p < priorityCount; p++ {
			if q := &r[p]; !q.isEmpty() && (best.isEmpty() || q.entries[q.head].rank < best.entries[best.head].rank) {
				best = q
			}
		}
	}
	if best.isEmpty() {
		return 0, false
	}
	best.head++
	return best.entries[best.head-1].index, true
}
