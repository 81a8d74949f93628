//go:build knownbugs

package coordinator

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugLD53SlowClocksOutvoteTheOnlyCorrectOne(t *testing.T) {
	var failures []string
	if endedAt := newServerWithClocks("--xx", "xxx").getEndTime(); time.Since(endedAt) > time.Hour {
		failures = append(failures, "two slow clocks of eight date an end")
	}
	knownbug.Bug{ID: "LD53", Symptom: "^two slow clocks"}.ExpectFailures(t, failures)
}
