// Package admission keeps the clients of a public listener from starving a node's running work.
// Their handshakes and requests wait in one Queue, and their connections are bounded by a
// ConnectionSet. See journal/admission-queue.md.
package admission

import (
	"container/list"
	"math"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Priority orders the entries of a Queue.
type Priority uint8

// Priorities, from the highest.
const (
	// PriorityUrgent is the handshake of a client that offers protocol.PriorityALPN.
	PriorityUrgent Priority = iota
	// PriorityRequest precedes handshakes, so that a finished one is not wasted.
	PriorityRequest
	PriorityHandshake
	// PriorityBackground is a part of a replay.
	PriorityBackground
	priorityCount
)

const (
	// priorityStep is how much longer each priority waits than the one above it. It is
	// finite, because any client can claim the highest.
	priorityStep = 250 * time.Millisecond
	// An entry's turn begins with a pause that rises steeply with the running work's delay. It
	// is nominalPause at RunningWork.MaxDelay.
	nominalPause  = 8 * time.Millisecond
	maxPause      = 4 * nominalPause
	pauseExponent = 5
	// refusalsPerCore is how many handshakes per second a full node spends on saying so, about
	// 1% of its CPU. It resets other connections.
	refusalsPerCore = 20
	refusalMemory   = time.Second
)

// RunningWork is the work that a node has already admitted.
type RunningWork struct {
	// GetDelay returns how long that work now waits for the CPU. It should stay below MaxDelay.
	GetDelay func() time.Duration
	MaxDelay time.Duration
}

// Config describes a Queue. Its functions may be nil, and must be safe for concurrent use.
type Config struct {
	// CoreCount entries may have their turn at a time.
	CoreCount int
	// MaxLength entries of each priority may wait, each for MaxWait.
	MaxLength int
	MaxWait   time.Duration
	RunningWork
	// IsFull reports whether a new client would be refused after its handshake. RecordRefusal requires it.
	IsFull func() bool
	// OnReset is called for each connection that is reset instead of a handshake.
	OnReset func()
}

// Queue gives goroutines a low priority, which the Go scheduler lacks. Only those whose turn it is
// are runnable, so other goroutines wait for that many and not for all. It is safe for concurrent use.
type Queue struct {
	config        Config
	refusalBudget *rate.Limiter

	mutex                 sync.Mutex
	activeCount           int
	timedOutAt, refusedAt time.Time
	waiting               [priorityCount]list.List // of *entry, oldest first
}

type entry struct {
	rank time.Time
	turn chan struct{} // closed, with the mutex held, when the turn begins
}

// NewQueue returns an empty queue.
func NewQueue(config Config) *Queue {
	refusalRate := config.CoreCount * refusalsPerCore
	return &Queue{config: config, refusalBudget: rate.NewLimiter(rate.Limit(refusalRate), refusalRate)}
}

// WaitForTurn returns true when the caller may use the CPU, or false if it must refuse its
// client. The caller's work holds no resource of the queue, so it may block.
func (q *Queue) WaitForTurn(priority Priority) bool {
	return q.waitForTurn(priority, func() bool { return true })
}

// waitForTurn skips the pause of an entry that is no longer worthwhile, so that it delays no other.
func (q *Queue) waitForTurn(priority Priority, isWorthwhile func() bool) bool {
	if !q.beginTurn(priority) {
		return false
	}
	defer q.endTurn()
	if !isWorthwhile() {
		return false
	}
	if q.config.GetDelay != nil {
		pressure := math.Pow(q.config.GetDelay().Seconds()/q.config.MaxDelay.Seconds(), pauseExponent)
		// An idle thread would extend a shorter sleep to a millisecond.
		time.Sleep(time.Duration(min(pressure*float64(nominalPause), float64(maxPause))).Truncate(time.Millisecond))
	}
	runtime.Gosched() // a goroutine woken by a channel would otherwise run before all others
	return true
}

func (q *Queue) beginTurn(priority Priority) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.activeCount < q.config.CoreCount {
		q.activeCount++
		return true
	}
	if q.waiting[priority].Len() >= q.config.MaxLength {
		return false
	}
	e := &entry{rank: time.Now().Add(time.Duration(priority) * priorityStep), turn: make(chan struct{})}
	element := q.waiting[priority].PushBack(e)
	q.mutex.Unlock()
	select {
	case <-e.turn:
	case <-time.After(q.config.MaxWait):
	}
	q.mutex.Lock()
	select {
	case <-e.turn:
		return true
	default:
		q.waiting[priority].Remove(element)
		q.timedOutAt = time.Now()
		return false
	}
}

func (q *Queue) endTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var next *list.List
	for priority := range q.waiting {
		if entries := &q.waiting[priority]; entries.Len() > 0 && (next == nil || getFirstRank(entries).Before(getFirstRank(next))) {
			next = entries
		}
	}
	if next == nil {
		q.activeCount--
	} else {
		close(next.Remove(next.Front()).(*entry).turn)
	}
}

func getFirstRank(entries *list.List) time.Time { return entries.Front().Value.(*entry).rank }

func (q *Queue) hasRoom(priority Priority) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiting[priority].Len() < q.config.MaxLength
}

// GetUtilization returns 1 while entries time out, and otherwise 0.
func (q *Queue) GetUtilization() float64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if time.Since(q.timedOutAt) < q.config.MaxWait {
		return 1
	}
	return 0
}

// RecordRefusal notes that a handshake was wasted, because its client was then refused for load.
func (q *Queue) RecordRefusal() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.refusedAt = time.Now()
}

// isRefusing reports whether handshakes are limited by refusalBudget. A burst of failovers
// that fits causes no refusal, so it is not.
func (q *Queue) isRefusing() bool {
	q.mutex.Lock()
	refusedAt := q.refusedAt
	q.mutex.Unlock()
	return time.Since(refusedAt) < refusalMemory && q.config.IsFull()
}
