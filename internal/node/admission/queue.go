// Package admission keeps the clients of a public listener from starving a node's running work.
// Each kind of their work waits in its own Queue, and their connections are bounded by a
// ConnectionSet. See journal/decisions/admission-queue.md.
package admission

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A turn begins with a pause that rises with the cube of the running work's
	// delay. It is nominalPause at RunningWork.MaxDelay.
	nominalPause = 8 * time.Millisecond
	maxPause     = 4 * nominalPause
)

// RunningWork is the work that a node has already admitted.
type RunningWork struct {
	// GetDelay returns how long that work now waits for the CPU. It should stay below MaxDelay.
	// It may be nil, and must be safe for concurrent use.
	GetDelay func() time.Duration
	MaxDelay time.Duration
}

// Config describes a Queue.
type Config struct {
	// TurnCount goroutines may have their turn at a time.
	TurnCount int
	// MaxLength more may wait, each for MaxWait.
	MaxLength int
	MaxWait   time.Duration
	RunningWork
}

// Queue gives goroutines a low priority, which the Go scheduler lacks. Only those whose turn it is are runnable, so
// other goroutines, those of other queues included, wait for that many and not for all. It is safe for concurrent use.
type Queue struct {
	config Config
	// turns has an element for each turn in progress. The runtime wakes blocked senders in arrival order.
	turns chan struct{}
	// callerCount counts the calls of Acquire in progress. lastWait is that of the latest turn, in nanoseconds.
	callerCount, lastWait atomic.Int64
}

// NewQueue returns an empty queue.
func NewQueue(config Config) *Queue {
	return &Queue{config: config, turns: make(chan struct{}, config.TurnCount)}
}

// Acquire returns true when the caller may use the CPU, or false if it must refuse its
// client. The caller's work holds no resource of the queue, so it may block.
func (q *Queue) Acquire() bool {
	callerCount, start := q.callerCount.Add(1), time.Now()
	defer q.callerCount.Add(-1)
	if int(callerCount)-q.config.TurnCount > q.config.MaxLength {
		return false
	}
	select {
	case q.turns <- struct{}{}:
	case <-time.After(q.config.MaxWait):
		return false
	}
	q.lastWait.Store(int64(time.Since(start)))
	q.yieldToRunningWork()
	<-q.turns
	return true
}

func (q *Queue) yieldToRunningWork() {
	if q.config.GetDelay != nil {
		pressure := q.config.GetDelay().Seconds() / q.config.MaxDelay.Seconds()
		pause := time.Duration(min(pressure*pressure*pressure*float64(nominalPause), float64(maxPause)))
		time.Sleep(pause.Truncate(time.Millisecond)) // an idle thread would extend a shorter sleep to a millisecond
	}
	runtime.Gosched() // a goroutine woken by a channel would otherwise run before all others
}

// IsIdle reports whether no goroutine has its turn or waits for it.
func (q *Queue) IsIdle() bool { return q.callerCount.Load() == 0 }

// GetDelay returns how long the latest turn was waited for, or 0 if no goroutine waits.
func (q *Queue) GetDelay() time.Duration {
	if int(q.callerCount.Load()) <= q.config.TurnCount {
		return 0
	}
	return time.Duration(q.lastWait.Load())
}
