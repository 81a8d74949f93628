package audience

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
)

// timedQueue is a first-in, first-out queue whose times do not decrease. In a
// steady state it does not allocate.
type timedQueue[T any] struct {
	entries []timedEntry[T]
	head    int
}

type timedEntry[T any] struct {
	at    time.Duration
	value T
}

func (q *timedQueue[T]) push(at time.Duration, value T) {
	if q.head > len(q.entries)/2 {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
	q.entries = append(q.entries, timedEntry[T]{at, value})
}

func (q *timedQueue[T]) pop() T {
	q.head++
	return q.entries[q.head-1].value
}

// getNextTime returns the time of the first entry, or link.Never.
func (q *timedQueue[T]) getNextTime() time.Duration {
	if q.head == len(q.entries) {
		return link.Never
	}
	return q.entries[q.head].at
}
