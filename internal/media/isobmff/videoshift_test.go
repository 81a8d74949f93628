package isobmff

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestVideoShiftKeepsTheDecodeAndPresentationOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		interval, groupSize := time.Duration(4+random.IntN(200))*time.Millisecond, 1+random.IntN(17)
		var shift videoShift
		decodeTimes, presentationTimes := []time.Duration{}, make([]time.Duration, 20*groupSize)
		for first := 0; first < len(presentationTimes); first += groupSize {
			for _, index := range random.Perm(groupSize) {
				timestamp := time.Duration(len(decodeTimes)) * interval
				decodeTime, offset := shift.shiftPicture(timestamp, time.Duration(first+index+groupSize)*interval-timestamp)
				decodeTimes, presentationTimes[first+index] = append(decodeTimes, decodeTime), decodeTime+offset
				shift.followAudio(time.Duration(random.IntN(155)-77) * time.Millisecond)
			}
		}
		for _, times := range [][]time.Duration{decodeTimes, presentationTimes} {
			if !slices.IsSorted(times) || len(slices.Compact(slices.Clone(times))) < len(times) || times[0] < 0 {
				t.Fatalf("with interval %v and groups of %d, the times are %v", interval, groupSize, times)
			}
		}
	}
}
