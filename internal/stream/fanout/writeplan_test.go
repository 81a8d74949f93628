package fanout

import (
	"fmt"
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
			plan.advance(&ring.Snapshot{Track: ring.Track{FirstIndex: endIndex}, FrameInterval: interval}, 0)
			dueCount := 0
			for index := range slotIndex(viewerCount) {
				if hold := time.Duration(endIndex-lastDueIndexes[index]-1) * interval; hold > maxPlannedHold {
					t.Fatalf("at %d frames per second, slot %d holds a frame for %v", frameRate, index, hold)
				}
				if p, _ := plan.getPriority(index, 0); p == priorityDue {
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
		plan.advance(&ring.Snapshot{Track: ring.Track{FirstIndex: 7 + int64(newFrameCount)}, FrameInterval: time.Second / 30}, 0)
		dueCount := 0
		for index := range slotIndex(3) {
			if p, _ := plan.getPriority(index, 0); p == priorityDue {
				dueCount++
			}
		}
		requireEqual(t, "due viewers", dueCount, expected)
	}
}

// advancePlan gives a new plan ten seconds of frames that arrive at age.
func advancePlan(age, fixedHold time.Duration) (plan writePlan) {
	for index := range int64(300) {
		frame := &ring.Frame{AppendTime: age}
		plan.advance(&ring.Snapshot{Track: ring.Track{FirstIndex: index, Frames: []*ring.Frame{frame}}, FrameInterval: time.Second / 30}, fixedHold)
	}
	return plan
}

func TestPlanHoldsFewerFramesIfTheyArriveOld(t *testing.T) {
	for ageMillis, expected := range map[int]int64{-500: 3, 0: 3, 20: 3, 23: 2, 50: 2, 60: 1, 2000: 1} {
		plan := advancePlan(time.Duration(ageMillis)*time.Millisecond, 0)
		requireEqual(t, fmt.Sprintf("framesPerWrite at an age of %d ms", ageMillis), plan.framesPerWrite, expected)
		requireEqual(t, "maxFramesPerWrite", plan.maxFramesPerWrite, 3)
	}
	requireEqual(t, "framesPerWrite with a fixed hold", advancePlan(time.Second, 110*time.Millisecond).framesPerWrite, 4)
}

func TestWritesOfAShorterHoldAreDueOnlyAfterTheLongestHold(t *testing.T) {
	plan := advancePlan(40*time.Millisecond, 0)
	for index := range slotIndex(2) {
		p, isPlanned := plan.getPriority(index, 2)
		requireEqual(t, "priority with two frames", p, priorityEarly)
		requireEqual(t, "isPlanned with two frames", isPlanned, index == 0)
		p, isPlanned = plan.getPriority(index, 3)
		requireEqual(t, "priority with three frames", p, priorityDue)
		requireEqual(t, "isPlanned with three frames", isPlanned, true)
	}
}
