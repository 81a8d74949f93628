package hls

import (
	"testing"
	"time"
)

func TestPeakBitrateSpansAtLeastHalfATargetDuration(t *testing.T) {
	var segments []SegmentSize
	for _, byteCount := range []int64{100, 100, 100, 1000, 400, 100, 100, 100, 100, 100} {
		segments = append(segments, SegmentSize{Duration: 2 * time.Second, ByteCount: byteCount})
	}
	if peak, average := MeasureBitrates(segments); peak != 1500*8/6 || average != 2200*8/20 {
		t.Errorf("the peak is %d and the average %d; expected 2000 and 880", peak, average)
	}
	if peak, average := MeasureBitrates(segments[:1]); peak != 400 || average != 400 {
		t.Errorf("one short segment has the peak %d and the average %d; expected 400", peak, average)
	}
}
