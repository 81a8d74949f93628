//go:build knownbugs

package feedback

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP8ViewersOfASilentRelayAreForgottenAfterTenMinutes(t *testing.T) {
	targets := simulateSilentRelay(660, 150, 0)
	var failures []string
	if slices.Min(targets) < configuredKbps {
		failures = append(failures, "550 of 1150 viewers lower the bitrate")
	}
	knownbug.Bug{ID: "BP8", Symptom: "lower the bitrate"}.ExpectFailures(t, failures)
}
