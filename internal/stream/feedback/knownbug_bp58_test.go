//go:build knownbugs

package feedback

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// These are the reports at a standby origin that missed the last count of relay "idle", which was 0.
func TestKnownBugBP58DepartedViewersKeepTheBitrateFromFalling(t *testing.T) {
	targets := simulateControl(15*60, func(second, targetKbps int) []protocol.Audience {
		reports := []protocol.Audience{countAudience("weak", 4, 1200, 1800, targetKbps)}
		if second < 10 {
			return append(reports, protocol.Audience{Relay: "idle", ViewerCount: 8})
		}
		return reports
	})
	var failures []string
	if slices.Min(targets) == configuredKbps {
		failures = append(failures, "the bitrate has not fallen after 15 minutes")
	}
	knownbug.Bug{ID: "BP58", Symptom: "has not fallen"}.ExpectFailures(t, failures)
}
