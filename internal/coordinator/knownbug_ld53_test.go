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

// Three more relays are down, and the coordinator has forgotten them.
func TestKnownBugLD53FastClocksOutvoteForgottenRelays(t *testing.T) {
	var failures []string
	if earliest, _, isReliable := newServerWithClocks("+++", "+==").getTimeBounds(); isReliable && time.Until(earliest) > time.Hour {
		failures = append(failures, "four fast clocks of ten set the time of retention")
	}
	knownbug.Bug{ID: "LD53", Symptom: "^four fast clocks"}.ExpectFailures(t, failures)
}
