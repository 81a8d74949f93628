//go:build knownbugs

package simulation

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func (w *world) hasStarvedRelay() bool {
	for _, r := range w.relays {
		if r.upstream != nil && r.upstream.Status().State == protocol.StateStarved {
			return true
		}
	}
	return false
}

// At the peak, an origin fell behind for 12 s without a pause. The standby is healthy, and in contact with the roots.
func TestKnownBugBP133EncoderStaysOnAnOriginWhoseRootsAreStarved(t *testing.T) {
	const duration, maxHandoverTime = 12 * time.Second, 1500 * time.Millisecond
	w := startSteadyWorld(0)
	e := w.encoders[w.getAssignment().Epoch]
	slowID, start := e.activeOrigin, w.now
	var starvedTime time.Duration
	for w.now < start+duration {
		if w.runWithFeedDelay((w.now-start)/feedDelayDivisor, slowID); e.activeOrigin == slowID && w.hasStarvedRelay() {
			starvedTime += feedDelayStep
		}
	}
	w.runUntil(w.now + finalPeriod)
	for _, v := range w.viewers {
		v.checkCompleteness(0)
	}
	var failures []string
	if starvedTime > maxHandoverTime {
		failures = append(failures, fmt.Sprintf("the encoder stayed on %s while relays were starved for %v", slowID, starvedTime))
	}
	for kind, example := range w.violations {
		failures = append(failures, fmt.Sprint(kind, " ", example))
	}
	knownbug.Bug{ID: "BP133", Symptom: "^(the encoder stayed on|fast_frame_loss) "}.ExpectFailures(t, failures)
}
