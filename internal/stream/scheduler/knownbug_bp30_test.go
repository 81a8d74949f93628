//go:build knownbugs

package scheduler

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP30PacketLossCostsNearbyJoinersFrames(t *testing.T) {
	var failures []string
	if count := drawNearbyJoiners(40, 3, 3520).countViolations(t, findFastViewerViolation); count > 0 {
		failures = append(failures, fmt.Sprintf("%d viewers had a violation", count))
	}
	knownbug.Bug{ID: "BP30", Symptom: `^\d+ viewers had a violation$`}.ExpectFailures(t, failures)
}
