package archive

import (
	"fmt"
	"sync"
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

// After the decision, the digest cannot verify a part of the frames, so the replay does not begin.
func TestRestoredSnapshotDoesNotReportSavedFramesAsAbsent(t *testing.T) {
	t.Parallel()
	for isDecided, expected := range map[bool][2]string{
		false: {"map[1:[{1 10}]] [] unavailable", "map[1:[{1 5}]] [] complete"},
		true:  {"map[] [] unavailable", "map[] [] unavailable"},
	} {
		t.Run(fmt.Sprint("decided=", isDecided), func(t *testing.T) {
			c := startCluster(t, Config{})
			w := c.startEpoch("m", 0).appendFrames(1, 10)
			c.waitForRepair("m", 10, nodeIDs...)
			snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
			c.cutPower("c")
			c.isDriverPaused.Store(!isDecided)
			if w.appendFrames(11, 30).finishMatch(30); isDecided {
				c.waitForDecision("m", "a", "b")
			}
			c.cutPower("a", "b")
			c.isDriverPaused.Store(false)
			c.startNode("a", snapshot)
			c.restorePower("c")
			time.Sleep(observationPeriod) // copying from each other must not make them prove an absence
			c.requireReplay("m", expected[0])
			c.requireRange("m", 0, 450*time.Millisecond, expected[1])
			c.restorePower("b")
			c.requireReplay("m", "map[1:[{1 30}]] [] complete")
			c.waitForRepair("m", 30, "a")
			c.cutPower("b", "c")
			c.requireReplay("m", "map[1:[{1 30}]] [] complete")
		})
	}
}

func TestReplacementNodeCopiesAMatchBeforeItProvesAbsence(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	c.startEpoch("m", 0).appendFrames(1, 30)
	c.waitForRepair("m", 30, nodeIDs...)
	c.cutPower("b", "c")
	c.removeNode("m", "c", "d")
	c.requireReplay("m", "map[1:[{1 30}]] [] unavailable")
	c.restorePower("b")
	c.waitForRepair("m", 30, "d")
	c.waitForDecision("m", "a", "d")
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
	c.updateMatch("deleted", func(match *cluster.MatchRecord) { match.State = protocol.MatchDeleted })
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

func TestBacklogCountsAMatchWhileItIsCopied(t *testing.T) { checkBacklogDuringStalledSync(t) }

func TestBacklogCountsAMatchWhoseHoldersDoNotAnswer(t *testing.T) {
	checkBacklogDuringStalledSync(t, "a", "b")
}

// checkBacklogDuringStalledSync assigns a match to a node whose syncs stall, while stoppedNodes are down.
func checkBacklogDuringStalledSync(t *testing.T, stoppedNodes ...string) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	c.startEpoch("m", 0).appendFrames(1, 30).finishMatch(30)
	c.waitForDecision("m")
	c.cutPower(stoppedNodes...)
	c.nodes["d"].disk.SyncMutex.Lock()
	resumeSyncs := sync.OnceFunc(c.nodes["d"].disk.SyncMutex.Unlock)
	defer resumeSyncs()
	c.removeNode("m", "c", "d")
	testenv.WaitUntil(t, testTimeout, func() error {
		if backlog := c.nodes["d"].repairer.Backlog(); backlog != 1 {
			return fmt.Errorf("the repair backlog is %d; expected 1", backlog)
		}
		return nil
	})
	resumeSyncs()
	c.restorePower(stoppedNodes...)
	c.waitForEmptyBacklog("d")
}

func TestNodeThatMissedARecordGetsItFromAPeerOrFromItsSweep(t *testing.T) {
	t.Parallel()
	for name, sweepInterval := range map[string]time.Duration{"peer": time.Hour, "sweep": 0} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{SweepInterval: sweepInterval})
			w := c.startEpoch("m", 0).appendFrames(1, 5)
			c.waitForRepair("m", 5, nodeIDs...)
			c.arePeersCut.Store(true)
			c.hideNode("a")
			w.finishMatch(5)
			c.waitForDecision("m", "b", "c")
			if name == "peer" {
				c.arePeersCut.Store(false)
				c.nodes["a"].repairer.Request("m")
			}
			c.waitForDecision("m", "a")
		})
	}
}

func TestNodeWhoseSyncIsSlowAtTheEndStoresTheFinalRecordWithoutASweep(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	w := c.startEpoch("m", 0).appendFrames(1, 5)
	c.waitForRepair("m", 5, nodeIDs...)
	syncMutex := &c.nodes["a"].disk.SyncMutex
	syncMutex.Lock()
	time.AfterFunc(observationPeriod, syncMutex.Unlock)
	w.finishMatch(5)
	c.waitForDecision("m", nodeIDs...)
}

func TestRepairCopiesNoFrameThatADecisionExcludes(t *testing.T) {
	c := startWithoutRepair(t, 10)
	reveal := c.hideNode("c")
	c.storeFrames(11, 15, "c")
	c.storeFrames(21, 30, "a")
	c.storeFrames(21, 30, "b")
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	c.waitForDecision("m", "a", "b")
	reveal()
	c.arePeersCut.Store(false)
	c.config.SweepInterval = 100 * time.Millisecond
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs...)
	c.waitForFrameOnDisk("c", "m", 30, true)
	time.Sleep(observationPeriod)
	c.waitForFrameOnDisk("a", "m", 11, false)
	c.requireReplay("m", "map[1:[{1 10} {21 30}]] [{1 11 20}] complete")
}

// The sweeps, which list the finished matches, never get an answer.
func TestRestartedNodeVotesWithoutListingFinishedMatches(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.isSweepDown.Store(true)
	c.cutPower(nodeIDs...)
	c.restorePower("a", "b")
	w.appendFrames(6, 10).waitForState("[{1 10}]")
}

func TestNodeStartsWithoutASegmentAndCopiesItsFrames(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 10).finishMatch(10)
	c.waitForRepair("m", 10, nodeIDs...)
	c.nodes["a"].stop()
	testenv.RequireNoError(t, c.nodes["a"].disk.Remove(archivetest.SegmentDirectory+"/0000000001.segment"))
	c.restorePower("a")
	c.waitForFrameOnDisk("a", "m", 10, true)
}
