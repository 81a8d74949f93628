//go:build knownbugs

package archive

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The origin, node c and the earlier process of node a are cut from all other nodes.
func TestKnownBugLD18IsolatedOriginCountsAProcessWhoseDiskWasCloned(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.waitForRepair("m", 10, nodeIDs...)
	w.Close()
	c.startIsolatedOrigin()
	c.startNode("a", c.nodes["a"].disk.CloneAfterPowerLoss(nil))
	c.waitForRepair("m", 10, "a")
	c.arePeersCut.Store(true)
	c.hideNode("c")
	c.openWriter(c.getMatch("m").Assignment, 10).appendFrames(11, 20).waitForState("[{11 20}]")
	bug := knownbug.Bug{ID: "LD18", Symptom: `^\Qmap[1:[{1 10}]] [] complete\E$`}
	bug.ExpectFailures(t, c.listReplayFailures("map[1:[{1 10}]] [] unavailable"))
}
