//go:build knownbugs

package simulation

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// expectFrameLoss requires fast_frame_loss with at least one seed, and no other violation.
func expectFrameLoss(t *testing.T, bugID string, runSeed func(seed uint64) *world) {
	t.Helper()
	const knownBugSeedCount = 40
	t.Parallel()
	var failures []string
	for seed := range uint64(knownBugSeedCount) {
		for kind, example := range runSeed(seed).violations {
			failures = append(failures, fmt.Sprintf("%s with seed %d %s", kind, seed, example))
		}
	}
	knownbug.Bug{ID: bugID, Symptom: "^fast_frame_loss "}.ExpectFailures(t, failures)
}
