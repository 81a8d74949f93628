package fanout

import (
	"slices"
	"testing"
	"time"
)

func TestRunQueueServesRelaysFirstAndStarvesNobody(t *testing.T) {
	var queue runQueue
	queue.push(0, 3, priorityBehind)
	queue.push(1, 1, priorityLive)
	queue.push(behindPenalty-1, 2, priorityLive)
	queue.push(behindPenalty+1, 4, priorityLive)
	queue.push(behindPenalty+1, 5, priorityUrgent)
	queue.push(behindPenalty+2, 0, priorityRelay)
	var order []slotIndex
	for index, ok := queue.pop(maxLiveDelay); ok; index, ok = queue.pop(maxLiveDelay) {
		order = append(order, index)
	}
	if expected := []slotIndex{0, 5, 1, 2, 3, 4}; !slices.Equal(order, expected) {
		t.Fatalf("order is %v; expected %v", order, expected)
	}
}

func TestViewersThatAreBehindAbsorbABurstForALimitedTime(t *testing.T) {
	for _, test := range []struct {
		liveDelay, behindDelay time.Duration
		expected               priority
	}{
		{maxLiveDelay, maxBehindDelay, priorityBehind},
		{maxLiveDelay + 1, maxBehindDelay, priorityLive},
		{maxLiveDelay + 1, maxBehindDelay + 1, priorityBehind},
		{time.Second, maxBehindDelay + 1, priorityLive},
	} {
		var queue runQueue
		queue.push(-test.liveDelay, 0, priorityLive)
		queue.push(-test.behindDelay-behindPenalty, 1, priorityBehind)
		if actual := queue.selectPriority(0); actual != test.expected {
			t.Errorf("%+v: selected priority %d", test, actual)
		}
	}
}
