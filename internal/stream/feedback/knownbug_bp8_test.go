//go:build knownbugs

package feedback

import (
	"fmt"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugBP8MinorityLowersTheBitrateAfterTenMinutesWithoutARelaysReports(t *testing.T) {
	targets := simulateControl(15*60, func(second, targetKbps int) []protocol.Audience {
		minority := countAudience("weak", 480, 1200, 1800, targetKbps)
		if second >= 10 {
			return []protocol.Audience{minority}
		}
		return []protocol.Audience{minority, {Relay: "silent", ViewerCount: 520}}
	})
	var failures []string
	if second := slices.IndexFunc(targets, func(targetKbps int) bool { return targetKbps < configuredKbps }); second >= 0 {
		failures = append(failures, fmt.Sprintf("the bitrate falls after %d minutes", second/60))
	}
	knownbug.Bug{ID: "BP8", Symptom: "after 10 minutes"}.ExpectFailures(t, failures)
}
