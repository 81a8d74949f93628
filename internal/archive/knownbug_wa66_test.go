//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// Only node a had the End and frames 11 to 20, so none of them was confirmed.
func TestKnownBugWA66LostUnconfirmedEndIsDataLossAfterAnotherRestart(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]").Close()
	c.cutPower("a", "b")
	c.recordEnd(20)
	c.startNode("a", archivetest.NewDisk())
	c.restorePower("b")
	c.waitForRepair("m", 10, nodeIDs...)
	bug := knownbug.Bug{ID: "WA66", Symptom: `^\Qmap[1:[{1 10}]] [{1 11 \E.* data_loss$`}
	bug.ExpectFailures(t, c.listReplayFailures("map[1:[{1 10}]] [{1 11 20}] complete"))
}
