//go:build knownbugs

package ring

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP85RingBelowItsShareExceedsTheBudget(t *testing.T) {
	const limit = 1 << 20
	budget := NewBudget(limit)
	small, large := newConfiguredRing(budget), newConfiguredRing(budget)
	appendFrames(large, 20, 100_000)
	appendFrames(small, 2, 50_000)
	var failures []string
	if usedBytes := budget.UsedBytes(); usedBytes > limit {
		failures = append(failures, fmt.Sprintf("the rings hold %d bytes, which exceeds the limit of %d", usedBytes, limit))
	}
	knownbug.Bug{ID: "BP85", Symptom: "exceeds the limit"}.ExpectFailures(t, failures)
}
