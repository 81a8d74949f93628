package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestCleanRestartNeedsNoThirdNode(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.cutPower("c")
	for range 2 {
		c.nodes["a"].stop()
		c.startNode("a", c.nodes["a"].disk)
	}
	c.recordInterruption("m")
	c.waitForDecision("m", "a", "b")
	c.waitForReplay("m", "map[1:[{1 25}]] [] complete")
}

func TestSnapshotFromBeforeACleanStopProvesNoAbsence(t *testing.T) {
	c := startWithoutRepair(t, 25)
	snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
	c.storeFrames(26, 30, "a", "c")
	c.cutPower("c")
	c.nodes["a"].stop()
	c.startNode("a", snapshot)
	_, err := c.fenceEpoch("m")
	testenv.RequireErrorContains(t, err, "is needed for ledger 1")
}
