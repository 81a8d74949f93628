//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA7DamageToEveryLastCommitLooksLikeATornWrite(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 4)
	c.waitForDecision("m", nodeIDs...)
	c.waitForRepair("m", 4, nodeIDs...)
	w.appendFrames(5, 5).waitForState("[{1 5}]")
	c.waitForRepair("m", 5, nodeIDs...)
	w.Close()
	c.cutPower(nodeIDs...)
	for _, node := range c.nodes {
		eraseFrame(t, node.disk, "m", 5)
	}
	c.restorePower(nodeIDs...)
	c.waitForRepair("m", 4, nodeIDs...)
	// Any later sync before the power loss proves the commit.
	bug := knownbug.Bug{ID: "WA7", Symptom: `^\Qmap[1:[{1 4}]] [] complete\E$`, IsTimingDependent: true}
	bug.ExpectFailures(t, c.listReplayFailures("map[1:[{1 4}]] [{1 5 5 lost}] data_loss"))
}
