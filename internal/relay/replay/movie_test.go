package replay

import (
	"testing"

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
