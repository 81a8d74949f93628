//go:build knownbugs

package replay

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA125PauseOfMinutesResetsTheDecoderWithinAGOP(t *testing.T) {
	var failures []string
	if hasDiscontinuityAtPause(t, 3*time.Minute, protocol.T0) {
		failures = append(failures, "a discontinuity precedes a delta frame")
	}
	knownbug.Bug{ID: "WA125", Symptom: "precedes a delta frame"}.ExpectFailures(t, failures)
}
