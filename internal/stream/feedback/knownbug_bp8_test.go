//go:build knownbugs

package feedback

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugBP8NewViewersAreTakenForThoseOfASilentRelay(t *testing.T) {
	targets := simulateControl(60, func(second, targetKbps int) []protocol.Audience {
		if second < 10 {
			return []protocol.Audience{countAudience("weak", 400, 1200, 1800, targetKbps), {Relay: "silent", ViewerCount: 600}}
		}
		return []protocol.Audience{countAudience("weak", 550, 1200, 1800, targetKbps)}
	})
	var failures []string
	if slices.Min(targets) < configuredKbps {
		failures = append(failures, "550 of 1150 viewers lower the bitrate")
	}
	knownbug.Bug{ID: "BP8", Symptom: "lower the bitrate"}.ExpectFailures(t, failures)
}
