package replay

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestGapBeforeAProvisionalSegmentIsOpenOnlyAboveTheFloor(t *testing.T) {
	segments := []protocol.Segment{{Epoch: 1, First: 1, Last: 10}, {Epoch: 1, First: 21, Last: 25}}
	for floor, expected := range map[uint32]bool{19: true, 20: false} {
		l := listing{plan: &plan{}, index: protocol.RecordingIndex{Segments: segments}, settled: segments[:1]}
		if l.plan.floor = (protocol.FrameID{Epoch: 1, Sequence: floor}); l.hasOpenGap() != expected {
			t.Errorf("hasOpenGap = %t with the floor %d, expected %t", !expected, floor, expected)
		}
	}
}

// A new encoder has its grant and no frame yet, and the decision that ends the first epoch is pending.
func TestLastGOPIsListedWhileAnEmptyEpochFollows(t *testing.T) {
	frames := make(irregularFrames, 25)
	for index := range frames {
		if frames[index].Timestamp = time.Duration(index) * 100 * time.Millisecond; index%10 != 0 {
			frames[index].Kind = protocol.T0
		}
	}
	live := frames.buildListing(25, func(p *plan) { p.lastEpoch, p.needsMovieSegments = 2, true })
	interrupted := frames.buildListing(25, func(p *plan) { p.lastEpoch, p.isInterrupted = 2, true })
	for name, segments := range map[string][]protocol.Segment{"live": live.movieSegments, "interrupted": interrupted.index.Segments} {
		if last := getLastFrame(segments); last.Sequence != 25 {
			t.Errorf("the file of the %s match ends with frame %d, expected 25", name, last.Sequence)
		}
	}
}
