//go:build knownbugs

package replication

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugHG61ReplacementThatCannotFinishIsNotReplaced(t *testing.T) {
	decommissioning := newReplacementPlanner("")
	decommissioning.decommissioning["d"] = true
	var failures []string
	for name, p := range map[string]planner{"full": newReplacementPlanner("d"), "decommissioning": decommissioning} {
		next, _ := p.planReplicaSet(newReplacementCopies("a:full:9 b:full:9 c:full:9 d:none:1"), "")
		if slices.Contains(next.Archives, "d") {
			failures = append(failures, "d remains a voter although it is "+name)
		}
	}
	knownbug.Bug{ID: "HG61", Symptom: "^d remains a voter"}.ExpectFailures(t, failures)
}
