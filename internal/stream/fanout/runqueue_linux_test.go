package fanout

import (
	"slices"
	"testing"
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
	for index, ok := queue.pop(); ok; index, ok = queue.pop() {
		order = append(order, index)
	}
	if expected := []slotIndex{0, 5, 1, 2, 3, 4}; !slices.Equal(order, expected) {
		t.Fatalf("order is %v; expected %v", order, expected)
	}
}

func TestUrgentViewersDelayALiveOneByAtMostTheirAdvance(t *testing.T) {
	var queue runQueue
	queue.push(0, 1, priorityLive)
	queue.push(urgentAdvance-1, 0, priorityUrgent)
	queue.push(urgentAdvance+1, 2, priorityUrgent)
	for expected := range slotIndex(3) {
		index, _ := queue.pop()
		requireEqual(t, "slot index", index, expected)
	}
}
