//go:build knownbugs

package simulation

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

const knownBugSeedCount = 40

// expectFrameLoss requires fast_frame_loss with at least one seed, and no other violation.
func expectFrameLoss(t *testing.T, bugID string, runSeed func(seed uint64) *world) {
	t.Helper()
	expectViolation(t, bugID, violationFastFrameLoss, knownBugSeedCount, runSeed)
}

// expectViolation requires expected with at least one of seedCount seeds, and no other violation.
func expectViolation(t *testing.T, bugID string, expected violation, seedCount uint64, runSeed func(seed uint64) *world) {
	t.Helper()
	t.Parallel()
	var failures []string
	for seed := range seedCount {
		for kind, example := range runSeed(seed).violations {
			failures = append(failures, fmt.Sprintf("%s with seed %d %s", kind, seed, example))
		}
	}
	knownbug.Bug{ID: bugID, Symptom: "^" + string(expected) + " "}.ExpectFailures(t, failures)
}
