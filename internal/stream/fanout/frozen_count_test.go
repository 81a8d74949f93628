package fanout

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestFrozenCountFollowsTheViewer(t *testing.T) {
	var meter viewingMeter
	var count atomic.Int64
	var counts []int64
	recordCount := func(now time.Duration) {
		meter.updateFrozenCount(now, &count)
		counts = append(counts, count.Load())
	}
	meter.start(0)
	recordCount(maxFrameGap)
	recordCount(time.Second)
	recordCount(2 * time.Second)
	meter.recordFrame(2*time.Second, 0, newViewingMetrics(nil))
	recordCount(2 * time.Second)
	meter.setLevel(protocol.LevelTooSlow)
	recordCount(time.Minute)
	meter.setLevel(protocol.LevelFull)
	recordCount(time.Minute)
	meter.isRunning = false
	recordCount(time.Minute)
	if expected := []int64{0, 1, 1, 0, 0, 1, 0}; !slices.Equal(counts, expected) {
		t.Errorf("the counts are %v; expected %v", counts, expected)
	}
}
