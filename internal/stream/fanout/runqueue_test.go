package fanout

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func requireOrder(t *testing.T, queue *runQueue, expected ...slotIndex) {
	t.Helper()
	var order []slotIndex
	for index, _, ok := queue.pop(0); ok; index, _, ok = queue.pop(0) {
		order = append(order, index)
	}
	if !slices.Equal(order, expected) {
		t.Fatalf("order is %v; expected %v", order, expected)
	}
}

func TestRunQueueServesByPriorityWhileNobodyHasWaitedLong(t *testing.T) {
	var queue runQueue
	for index, p := range []priority{priorityReduced, priorityEarly, priorityDue, priorityUrgent, priorityRelay} {
		queue.push(time.Duration(index), slotIndex(index), p)
	}
	requireOrder(t, &queue, 4, 3, 2, 0, 1)
}

func TestRunQueueServesRelaysFirstAndEveryClassInTime(t *testing.T) {
	var queue runQueue
	queue.push(maxDeferral-earlyDeferral, 2, priorityEarly)
	queue.push(1, 3, priorityReduced)
	queue.push(maxDeferral-1, 1, priorityDue)
	queue.push(maxDeferral+2, 4, priorityDue)
	queue.push(maxDeferral+2, 0, priorityRelay)
	requireOrder(t, &queue, 0, 1, 2, 3, 4)
}

func TestReducedViewerPrecedesAnOlderEarlyWrite(t *testing.T) {
	var queue runQueue
	queue.push(0, 1, priorityEarly)
	queue.push(maxPlannedHold, 0, priorityReduced)
	requireOrder(t, &queue, 0, 1)
}

func TestUrgentViewersDelayALiveOneByAtMostTheirAdvance(t *testing.T) {
	var queue runQueue
	queue.push(0, 1, priorityDue)
	queue.push(urgentAdvance-1, 0, priorityUrgent)
	queue.push(urgentAdvance+1, 2, priorityUrgent)
	requireOrder(t, &queue, 0, 1, 2)
}

func TestSlotRunsOnceWithItsHighestPriority(t *testing.T) {
	var queue runQueue
	queue.push(0, 0, priorityEarly)
	queue.push(1, 1, priorityEarly)
	queue.push(2, 1, priorityEarly)
	queue.push(3, 1, priorityDue)
	requireEqual(t, "delay", queue.getLiveDelay(10), 10)
	index, _, _ := queue.pop(10)
	requireEqual(t, "slot index", index, 1)
	// The slot's earlier position must not serve its next push.
	queue.push(11, 2, priorityEarly)
	queue.push(12, 1, priorityEarly)
	requireOrder(t, &queue, 0, 2, 1)
	requireEqual(t, "delay", queue.getLiveDelay(20), 0)
}

func TestLiveDelayCountsAnEarlyWaitOnlyUpToThePlannedHold(t *testing.T) {
	var queue runQueue
	queue.push(0, 0, priorityReduced)
	queue.push(time.Second, 1, priorityEarly)
	requireEqual(t, "delay", queue.getLiveDelay(time.Second+180*time.Millisecond), maxPlannedHold)
	queue.push(time.Second+maxPlannedHold, 1, priorityDue)
	requireEqual(t, "delay", queue.getLiveDelay(2*time.Second), time.Second)
}

// Each write of video takes a millisecond, so the loop serves 200 sessions within overdueDelay.
func TestLackOfCPUDelaysAndShedsOnlyTheNewestSessions(t *testing.T) {
	const capacity = int(overdueDelay / time.Millisecond)
	for seed, sessionCount := range []int{capacity / 2, capacity, capacity * 5 / 4, 3 * capacity} {
		var queue runQueue
		ranks, lastRunTimes := rand.New(rand.NewPCG(uint64(seed), 0)).Perm(sessionCount), map[slotIndex]time.Duration{}
		enqueue := func(now time.Duration, index slotIndex) {
			queue.push(now, index, priorityDue)
			queue.setRank(index, uint64(ranks[index]+1))
			lastRunTimes[index] = now
		}
		for index := range ranks {
			enqueue(0, slotIndex(index))
		}
		for now := time.Duration(0); now < 10*time.Second; {
			index, hasTimedOut, _ := queue.pop(now)
			wait := now - lastRunTimes[index]
			if ranks[index] < capacity*9/10 && (hasTimedOut || wait > 2*overdueDelay) {
				t.Fatalf("rank %d of %d waited %v, with hasTimedOut = %v", ranks[index], sessionCount, wait, hasTimedOut)
			}
			delete(lastRunTimes, index)
			if !hasTimedOut {
				enqueue(now, index)
				now += time.Millisecond
			}
		}
		requireEqual(t, "remaining sessions", len(lastRunTimes), min(sessionCount, capacity))
	}
}

func TestPauseOfTheProcessShedsNobodyAndRunsEachSessionOnce(t *testing.T) {
	var queue runQueue
	for index, rank := range []uint64{3, 1, 2} {
		queue.push(0, slotIndex(index), priorityDue)
		queue.setRank(slotIndex(index), rank)
	}
	index, hasTimedOut, _ := queue.pop(time.Minute)
	requireEqual(t, "slot index", index, 1)
	requireEqual(t, "hasTimedOut", hasTimedOut, false)
	queue.push(time.Minute, 0, priorityEarly)
	requireOrder(t, &queue, 2, 0)
}
