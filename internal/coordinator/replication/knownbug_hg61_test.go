//go:build knownbugs

package replication

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugHG61FullReplacementStaysInAnUnfinishedMatch(t *testing.T) {
	var failures []string
	p := newReplacementPlanner("d")
	if next, _ := p.planReplicaSet(newReplacementCopies("a:full:9 b:full:9 c:full:9 d:none:1"), ""); slices.Contains(next.Archives, "d") {
		failures = append(failures, "d remains a voter although it is full")
	}
	knownbug.Bug{ID: "HG61", Symptom: "^d remains a voter"}.ExpectFailures(t, failures)
}
