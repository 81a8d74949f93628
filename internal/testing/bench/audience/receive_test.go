package audience

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
)

func TestOnlyUncongestedLinksExceedTheirQueueForLargeSegments(t *testing.T) {
	profile := link.NewConstant(5000, 0, 50*time.Millisecond)
	for _, test := range []struct {
		bitrateKbps, expectedSegmentBytes int
		exceedsQueue                      bool
	}{{2500, 1890, false}, {250, 5000, true}} {
		limits := getQueueLimits(&profile, test.bitrateKbps)
		if limits.segmentBytes != test.expectedSegmentBytes || limits.receiveBufferBytes < minSegmentsPerBuffer*limits.segmentBytes ||
			limits.receiveBufferBytes+limits.simulatedBytes > profile.QueueBytes() != test.exceedsQueue {
			t.Errorf("%+v: the limits are %+v", test, limits)
		}
	}
}
