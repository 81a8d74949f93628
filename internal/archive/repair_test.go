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

func TestRestoredSnapshotDoesNotReportSavedFramesAsAbsent(t *testing.T) {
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

func TestReplacementNodeCopiesAMatchBeforeItProvesAbsence(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	c.startEpoch("m", 0).appendFrames(1, 30)
	c.waitForRepair("m", 30, nodeIDs...)
	c.cutPower("b", "c")
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Archives, match.AddedArchives, match.Version = []string{"a", "b", "d"}, []string{"d"}, 1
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
	c.cutPower(stoppedNodes...)
	c.nodes["d"].disk.SyncMutex.Lock()
	resumeSyncs := sync.OnceFunc(c.nodes["d"].disk.SyncMutex.Unlock)
	defer resumeSyncs()
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.ReplicaSet = cluster.ReplicaSet{Archives: []string{"a", "b", "d"}, AddedArchives: []string{"d"}, Version: 1}
	})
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

func TestEndTimeIsStoredWithoutASweep(t *testing.T) {
	t.Run("fast sync", func(t *testing.T) { checkStoredEndTime(t, false) })
	t.Run("slow sync", func(t *testing.T) { checkStoredEndTime(t, true) })
}

func checkStoredEndTime(t *testing.T, hasSlowSync bool) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	waitForStoredTimes := func() {
		t.Helper()
		testenv.WaitUntil(t, testTimeout, func() error {
			actual, expected := testenv.Must(c.nodes["a"].store.GetSummary("m"))(t).Manifest, c.getMatch("m")
			if !actual.StartedAt.Equal(expected.StartedAt) || !actual.EndedAt.Equal(expected.EndedAt) {
				return fmt.Errorf("the stored times are %v to %v; expected %v to %v", actual.StartedAt, actual.EndedAt, expected.StartedAt, expected.EndedAt)
			}
			return nil
		})
	}
	// Nodes b and c can save the whole match before the origin has connected to node a.
	testenv.WaitUntil(t, testTimeout, func() error { return c.replicator.CheckQuorum([]string{"a", "b"}) })
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.StartedAt = time.Now() })
	w := c.startEpoch("m", 0).appendFrames(1, 5)
	waitForStoredTimes()
	if syncMutex := &c.nodes["a"].disk.SyncMutex; hasSlowSync {
		syncMutex.Lock()
		time.AfterFunc(observationPeriod, syncMutex.Unlock)
	}
	testenv.RequireNoError(t, w.Finish(t.Context(), protocol.FrameID{Epoch: 1, Sequence: 5}))
	time.Sleep(observationPeriod) // the nodes look the match up before the catalog has its end
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.State, match.EndedAt = protocol.MatchEnded, time.Now() })
	waitForStoredTimes()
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
