package fanout

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
)

func TestPlanHoldsNoFrameTooLongAndSpreadsTheAudience(t *testing.T) {
	const viewerCount = 2 * 3 * 5 * 19
	for frameRate, framesPerWrite := range map[time.Duration]int{5: 1, 25: 2, 30: 3, 60: 5, 240: 19} {
		var plan writePlan
		var lastDueIndexes [viewerCount]int64
		interval := time.Second / frameRate
		for endIndex := int64(1); endIndex < 100; endIndex++ {
			plan.advance(&ring.Snapshot{Track: ring.Track{FirstIndex: endIndex}, FrameInterval: interval}, maxPlannedHold)
			dueCount := 0
			for index := range slotIndex(viewerCount) {
				if hold := time.Duration(endIndex-lastDueIndexes[index]-1) * interval; hold > maxPlannedHold {
					t.Fatalf("at %d frames per second, slot %d holds a frame for %v", frameRate, index, hold)
				}
				if plan.isDue(index) {
					dueCount, lastDueIndexes[index] = dueCount+1, endIndex
				}
			}
			requireEqual(t, "due viewers", dueCount, viewerCount/framesPerWrite)
		}
	}
}

func TestPlanMissesNoWriteWhenFramesArriveTogether(t *testing.T) {
	for newFrameCount, expected := range []int{0, 1, 2, 3, 3} {
		plan := writePlan{endIndex: 7}
		plan.advance(&ring.Snapshot{Track: ring.Track{FirstIndex: 7 + int64(newFrameCount)}, FrameInterval: time.Second / 30}, maxPlannedHold)
		dueCount := 0
		for index := range slotIndex(3) {
			if plan.isDue(index) {
				dueCount++
			}
		}
		requireEqual(t, "due viewers", dueCount, expected)
	}
}
