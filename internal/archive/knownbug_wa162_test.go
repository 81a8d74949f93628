//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA162MatchThatResumesBeforeTwoCrashedNodesRebuildTheirIndexesReportsALoss(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch()
	c.reportLogEnd("a")
	c.reportLogEnd("b")
	c.cutPower("a", "b")
	c.removeIndexes("a", "b")
	c.resumeMatch()
	c.restorePower("a", "b")
	c.waitForRepair("m", 5, nodeIDs...)
	knownbug.Bug{ID: "WA162", Symptom: `^map\[1:\[\{1 5\}\]\] .* data_loss$`}.ExpectFailures(t, c.listReplayFailures("map[1:[{1 5}]] [] complete"))
}
