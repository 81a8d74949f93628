package checker

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

func TestAcknowledgementsAreJudgedByTheReplicasOfTheirTime(t *testing.T) {
	// archive-1 and the node paused have no quorum from 10 s to 12 s. archive-0 replaces archive-3 at changeAt.
	replaceNode := func(paused string, changeAt time.Duration) func(*testRun) {
		return func(r *testRun) {
			r.addFault(scenario.ActionPause, "archive-1", 10, 12)
			r.addFault(scenario.ActionPause, paused, 10, 12)
			r.replicaPeriods = []ReplicaPeriod{
				{Archives: []string{"archive-3", "archive-1", "archive-2"}, From: time.Second, Until: changeAt},
				{Archives: r.log.Archives, From: changeAt + 500*time.Millisecond, Until: 29 * time.Second},
			}
		}
	}
	runCases(t, SavedWithoutQuorum, []violationCase{
		{"a later replica was paused", 0, replaceNode("archive-0", 20*time.Second)},
		{"an earlier replica was paused", 0, replaceNode("archive-3", 5*time.Second)},
		{"the replaced node was paused before it left", 50, replaceNode("archive-3", 20*time.Second)},
		{"the replacement was paused after it joined", 50, replaceNode("archive-0", 5*time.Second)},
		{"the replacement may have joined already", 0, replaceNode("archive-3", 12*time.Second)},
		{"both sets lacked a quorum", 50, replaceNode("archive-2", 11*time.Second)},
	})
}
