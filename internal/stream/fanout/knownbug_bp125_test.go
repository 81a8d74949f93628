//go:build knownbugs

package fanout

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP125StillPictureOfAnUnscheduledHighBitrateOverfillsARelay(t *testing.T) {
	e := newAdmissionEngine(Config{MaxEgressMbps: 100})
	e.startMatch(testMatch, 0, 10) // which has 10 Mbit/s once it moves
	var failures []string
	if viewerCount := e.countAdmissions(testMatch); viewerCount > 10 {
		failures = append(failures, fmt.Sprint(viewerCount, " viewers are admitted where 10 fit"))
	}
	knownbug.Bug{ID: "BP125", Symptom: "viewers are admitted"}.ExpectFailures(t, failures)
}
