package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
)

// A window below one chunk yields only samples of single chunks, in which an underestimated round trip appears as a low rate.
func TestDistantResumerRecoversFromAnOutdatedRate(t *testing.T) {
	t.Parallel()
	stream := recordStream(streamOptions{seed: 1, duration: 40 * time.Second, bitrateKbps: 1200})
	for roundTrip := 400 * millisecond; roundTrip <= 600*millisecond; roundTrip += 50 * millisecond {
		viewer := conditions{link: link.NewConstant(50_000, roundTrip, time.Second), disconnections: []interval{{12 * time.Second, 14 * time.Second}}}
		viewer.link.Steps = append([]link.Step{{Duration: 13 * time.Second, RateKbps: 100}}, viewer.link.Steps...)
		useIdleDriver(&viewer)
		if violation := findRecoveryViolation(stream, &viewer, simulateViewer(stream, viewer)); violation != "" {
			t.Errorf("round trip %v: %s", roundTrip, violation)
		}
	}
}
