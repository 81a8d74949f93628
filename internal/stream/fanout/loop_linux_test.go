package fanout

import "testing"

func TestOnlyALiveViewerFinishesALargeWriteFirst(t *testing.T) {
	for class, expected := range map[deliveryClass]priority{classLive: priorityUrgent, classJoining: priorityBehind, classReduced: priorityBehind} {
		requireEqual(t, "priority", getPriority(&session{class: class, outputTruncated: true}), expected)
	}
}
