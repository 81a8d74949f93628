//go:build knownbugs

package nodeapi

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The disk of a is full since frame 5, and c is down.
func TestKnownBugHG155DecisionWaitsForAFullDiskWhileANodeIsDown(t *testing.T) {
	match := newMatch("a1 b1 c1", "a b c")
	replicas := listReplicas(match, []answer{holds("a1", "1-5"), holds("b1", "1-9")})
	var failures []string
	if decision := testenv.Must(ProposeMinimalDecision(match, replicas))(t); !HasQuorumCopies(&match.Decision, &decision, replicas) {
		failures = append(failures, "the decision waits for a second copy")
	}
	knownbug.Bug{ID: "HG155", Symptom: `second copy`}.ExpectFailures(t, failures)
}
