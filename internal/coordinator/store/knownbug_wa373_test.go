//go:build knownbugs

package store

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA373CoordinatorWithASlowClockEndsAMatchBeforeItsStart(t *testing.T) {
	var match Match
	match.StartedAt = time.Now().Add(10 * time.Minute) // by the clock of another coordinator
	match.MarkEnded(protocol.FrameID{Epoch: 1})
	var failures []string
	if match.EndedAt.Before(match.StartedAt) {
		failures = append(failures, "ended_at precedes started_at")
	}
	knownbug.Bug{ID: "WA373", Symptom: "^ended_at precedes"}.ExpectFailures(t, failures)
}
