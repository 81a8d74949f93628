package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func (c *testCluster) waitForFrameOnDisk(node, match string, sequence uint32, isExpected bool) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, func() error {
		if count := c.nodes[node].disk.CountCopies(c.t, archivetest.NewFrame(match, 1, sequence).Payload); count > 0 != isExpected {
			return fmt.Errorf("node %s has %d intact copies of frame %d of %s", node, count, sequence, match)
		}
		return nil
	})
}

func TestRestoredSnapshotDoesNotDenySavedFrames(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, nodeIDs...)
	snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
	c.cutPower("c")
	w.appendFrames(11, 30).finishMatch(30)
	c.cutPower("a", "b")
	c.startNode("a", snapshot)
	c.restorePower("c")
	time.Sleep(observationPeriod) // reconciling with each other must not restore their trust
	c.requireReplay("m", "map[1:[{1 10}]] [] unavailable")
	c.requireRange("m", 0, 450*time.Millisecond, "map[1:[{1 5}]] [] complete")
	c.restorePower("b")
	c.requireReplay("m", "map[1:[{1 30}]] [] complete")
	c.waitForRepair("m", 30, "a")
	c.cutPower("b", "c")
	c.requireReplay("m", "map[1:[{1 30}]] [] complete")
}

func TestReplacementNodeCopiesAMatchBeforeItDenies(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	c.startEpoch("m", 0).appendFrames(1, 30)
	c.waitForRepair("m", 30, nodeIDs...)
	c.cutPower("b", "c")
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Archives, match.AddedArchives = []string{"a", "b", "d"}, []string{"d"}
	})
	c.requireReplay("m", "map[1:[{1 30}]] [] unavailable")
	c.restorePower("b")
	c.waitForRepair("m", 30, "d")
	c.cutPower("b")
	c.startEpoch("m", time.Minute).appendFrames(1, 5).waitForState("[{1 5}]")
	c.requireReplay("m", "map[1:[{1 30}] 2:[{1 5}]] [] complete")
}

func TestCorruptFramesAreServedFromPeersAndRepaired(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 40).finishMatch(40)
	c.waitForRepair("m", 40, nodeIDs...)
	// Each of three frames has one intact copy, each on another node.
	for id, sequences := range map[string][]uint32{"a": {5, 15}, "b": {15, 25}, "c": {5, 25}} {
		for _, sequence := range sequences {
			c.nodes[id].disk.FlipBit(t, archivetest.NewFrame("m", 1, sequence).Payload, 9)
		}
	}
	c.requireReplay("m", "map[1:[{1 40}]] [] complete")
	c.config.ScrubInterval = 100 * time.Millisecond
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	for _, id := range nodeIDs {
		for _, sequence := range []uint32{5, 15, 25} {
			c.waitForFrameOnDisk(id, "m", sequence, true)
		}
	}
}

func TestRepairDoesNotUndoADeletion(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("kept", 0).appendFrames(1, 5).finishMatch(5)
	w := c.startEpoch("deleted", 0).appendFrames(1, 500).waitForState("[{1 500}]")
	c.waitForRepair("deleted", 500, nodeIDs...)
	c.cutPower("a")
	testenv.RequireNoError(t, c.DeleteMatch(t.Context(), "deleted"))
	c.waitForFrameOnDisk("b", "deleted", 400, false)
	c.waitForFrameOnDisk("c", "deleted", 400, false)
	w.appendFrames(501, 502).waitForState("[{1 500}] fenced")
	// Even the coordinators forget the deletion, and a node returns with all the frames.
	c.updateMatch("deleted", func(match *cluster.MatchRecord) { match.State = protocol.MatchEnded })
	c.restorePower("a")
	c.waitForFrameOnDisk("a", "deleted", 400, false)
	c.requireReplay("deleted", "unknown_match")
	c.requireReplay("kept", "map[1:[{1 5}]] [] complete")
}

func TestRetentionDeletesOnlyTheOldestEndedMatches(t *testing.T) {
	// One match takes about 0.4 MiB.
	const frameCount = 1400
	for name, config := range map[string]Config{"none": {}, "age": {RetentionAge: 90 * time.Minute}, "size": {RetentionMiB: 1}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, config)
			c.startEpoch("m0", 0).appendFrames(1, frameCount).waitForState("[{1 1400}]") // stays live
			for hours := 3; hours > 0; hours-- {
				match := fmt.Sprint("m", hours)
				c.startEpoch(match, 0).appendFrames(1, frameCount).finishMatch(frameCount)
				c.updateMatch(match, func(match *cluster.MatchRecord) { match.EndedAt = time.Now().Add(-time.Duration(hours) * time.Hour) })
			}
			const complete = "map[1:[{1 1400}]] [] complete"
			expectedOldest := complete
			if name != "none" {
				c.waitForFrameOnDisk("a", "m2", frameCount/2, false)
				expectedOldest = "unknown_match"
			}
			time.Sleep(observationPeriod)
			for match, expected := range map[string]string{"m0": complete, "m1": complete, "m2": expectedOldest, "m3": expectedOldest} {
				c.requireReplay(match, expected)
			}
		})
	}
}
