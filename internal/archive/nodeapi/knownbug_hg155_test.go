//go:build knownbugs

package nodeapi

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Each disk but that of b is full since frame 5.
func TestKnownBugHG155DecisionWaitsForAFullDisk(t *testing.T) {
	for name, answers := range map[string][]answer{
		"two full disks":                {holds("a1", "1-5"), holds("b1", "1-9"), holds("c1", "1-5")},
		"a full disk and an absent one": {holds("a1", "1-5"), holds("b1", "1-9")},
	} {
		t.Run(name, func(t *testing.T) {
			match := newMatch("a1 b1 c1", "a b c")
			replicas := listReplicas(match, answers)
			var failures []string
			if decision := testenv.Must(ProposeDecision(match, replicas))(t); !HasQuorumCopies(&match.Decision, &decision, replicas) {
				failures = append(failures, "the decision waits for a second copy")
			}
			knownbug.Bug{ID: "HG155", Symptom: `second copy`}.ExpectFailures(t, failures)
		})
	}
}
