//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugLD10ReturnedDiskWithEveryFrameLeavesDataLoss(t *testing.T) {
	c := startCluster(t, Config{})
	_, oldDisk := c.loseTail()
	c.startNode("d", oldDisk)
	c.addHolder("m", "d")
	c.waitForRepair("m", 30, nodeIDs...)
	bug := knownbug.Bug{ID: "LD10", Symptom: `^\Qmap[1:[{1 30}]] [{1 31 31 lost}] data_loss\E$`}
	bug.ExpectFailures(t, c.listReplayFailures("map[1:[{1 30}]] [] complete"))
}
