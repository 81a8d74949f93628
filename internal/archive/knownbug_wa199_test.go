//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The catalog keeps the record of the interruption and has no later log ends, like a coordinator on a copy from that time.
func TestKnownBugWA199RestoredCopiesWithIndexesOmitSavedFramesWithoutAnError(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch()
	copies := map[string]*archivetest.Disk{}
	copyDisks := func(ids ...string) {
		c.cutPower(ids...)
		for _, id := range ids {
			copies[id] = c.nodes[id].disk.CloneAfterPowerLoss(nil)
		}
		c.restorePower(ids...)
	}
	c.isCatalogDown.Store(true)
	copyDisks("a", "b")
	c.storeFrames(6, 10, nodeIDs...)
	copyDisks("c")
	c.storeFrames(11, 15, nodeIDs...)
	c.cutPower(nodeIDs...)
	c.isCatalogDown.Store(false)
	for _, id := range nodeIDs {
		c.startNode(id, copies[id])
	}
	c.waitForRepair("m", 10, nodeIDs...)
	failures := c.listReplayFailures("map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
	knownbug.Bug{ID: "WA199", Symptom: `^map\[1:\[\{1 10\}\]\] \[\] complete$`}.ExpectFailures(t, failures)
}
