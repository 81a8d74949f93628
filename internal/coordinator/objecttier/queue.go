package objecttier

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
)

const (
	// maxTaskCount keeps several uploads running on each of 18 archive nodes.
	maxTaskCount = 64
	// pausePerEntry limits the entries that passes read and skip to 1,000 a second.
	pausePerEntry = time.Millisecond
	// While the last task has failed, tasks start failurePause apart, so a full bucket costs little load.
	failurePause = time.Second
	// The delay before a match is tried again doubles from failurePause to maxRetryDelay.
	maxRetryDelay   = 10 * time.Second
	maxFailureCount = 10_000
)

// queue runs one kind of task for the matches that repeated passes over an index find. A long task delays no pass.
type queue struct {
	action     string
	logFailure func(error)
	slots      *semaphore.Weighted

	mutex     sync.Mutex
	running   map[cluster.MatchKey]bool
	failures  map[cluster.MatchKey]*failure
	isFailing bool // the result of the task that ended last
	passCount int
}

type failure struct {
	err            error
	delay, retryAt time.Duration
	// lastPass is the latest that has found the match.
	lastPass int
}

// pass calls queue.startTask for each match that is due. skippedCount counts the other entries that it has read.
type pass func(ctx context.Context) (skippedCount int, err error)

// errPassOmitted says that a pass has read nothing.
var errPassOmitted = errors.New("the pass is not due")

func (t *Tier) newQueue(action string) *queue {
	return &queue{
		action: action, logFailure: t.logFailure, slots: semaphore.NewWeighted(maxTaskCount),
		running: map[cluster.MatchKey]bool{}, failures: map[cluster.MatchKey]*failure{},
	}
}

// runPasses returns once ctx and all tasks have ended.
func (q *queue) runPasses(ctx context.Context, isEnabled func() bool, run pass) {
	defer func() { _ = q.slots.Acquire(context.WithoutCancel(ctx), maxTaskCount) }() // cannot fail
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		var skippedCount int
		var err error
		if isEnabled() {
			skippedCount, err = run(ctx)
		}
		if pause = pollInterval + time.Duration(skippedCount)*pausePerEntry; err == nil {
			q.finishPass()
		} else if !errors.Is(err, errPassOmitted) && ctx.Err() == nil {
			q.logFailure(err)
		}
	}
}

// finishPass forgets the failures of matches that no longer wait, or that another coordinator has taken over.
func (q *queue) finishPass() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.DeleteFunc(q.failures, func(key cluster.MatchKey, failed *failure) bool {
		return failed.lastPass < q.passCount && !q.running[key]
	})
	q.isFailing = q.isFailing && len(q.failures) > 0
	q.passCount++
}

// startTask waits for a free slot. It does nothing if the match has a task, or if its last one has failed recently.
func (q *queue) startTask(ctx context.Context, key cluster.MatchKey, task func() error) (isStarted bool) {
	q.mutex.Lock()
	failed, isRunning, isFailing := q.failures[key], q.running[key], q.isFailing
	isDelayed := failed != nil && clock.Now() < failed.retryAt
	if failed != nil {
		failed.lastPass = q.passCount
	}
	q.mutex.Unlock()
	if isRunning || isDelayed || isFailing && wait.Sleep(ctx, failurePause) != nil || q.slots.Acquire(ctx, 1) != nil {
		return false
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.running[key] = true
	go func() {
		defer q.slots.Release(1)
		err := task()
		if errors.Is(err, store.ErrConflict) || ctx.Err() != nil { // the next pass reads the record again
			err = nil
		}
		q.finishTask(key, err)
	}()
	return true
}

func (q *queue) finishTask(key cluster.MatchKey, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.running, key)
	previous := q.failures[key]
	if delete(q.failures, key); err == nil {
		q.isFailing = false
		return
	}
	failed := &failure{err: fmt.Errorf("cannot %s match %q: %w", q.action, key.Name(), err), delay: failurePause, lastPass: q.passCount}
	if previous != nil {
		failed.delay = min(2*previous.delay, maxRetryDelay)
	}
	if failed.retryAt, q.isFailing = clock.Now()+failed.delay, true; len(q.failures) < maxFailureCount {
		q.failures[key] = failed
	}
	q.logFailure(failed.err)
}

// getFailure returns the error of the match that has failed most often, or nil.
func (q *queue) getFailure() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	worst := &failure{}
	for _, failed := range q.failures {
		if failed.delay > worst.delay || failed.delay == worst.delay && failed.retryAt > worst.retryAt {
			worst = failed
		}
	}
	return worst.err
}
