package archive

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// saveOnTwoNodes stops all nodes. Node c has frames 1 to 10 of the live match m, and the others have 1 to 30.
// The result is a snapshot of a with frames 1 to 20.
func (c *testCluster) saveOnTwoNodes() (snapshot *archivetest.Disk) {
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, nodeIDs...)
	c.waitForDecision("m", nodeIDs...) // until they have the record
	c.cutPower("c")
	w.appendFrames(11, 20).waitForState("[{1 20}]")
	snapshot = c.nodes["a"].disk.CloneAfterPowerLoss(nil)
	w.appendFrames(21, 30).waitForState("[{1 30}]").Close()
	c.cutPower("a", "b")
	return snapshot
}

// loseTail is saveOnTwoNodes, after which a and b start with empty disks. It also returns the old disk of a.
func (c *testCluster) loseTail() (snapshot, oldDisk *archivetest.Disk) {
	snapshot = c.saveOnTwoNodes()
	oldDisk = c.nodes["a"].disk
	c.startNode("a", archivetest.NewDisk())
	c.startNode("b", archivetest.NewDisk())
	c.restorePower("c")
	c.waitForDecision("m", nodeIDs...)
	c.waitForRepair("m", 10, nodeIDs...)
	return snapshot, oldDisk
}

func TestDecisionAfterALossHidesNoFrameOfAReturnedDisk(t *testing.T) {
	c := startCluster(t, Config{})
	_, oldDisk := c.loseTail()
	for range 2 { // the second epoch's last timestamp is below those of the lost frames too
		last := testenv.Must(c.fenceEpoch("m"))(t).Duration()
		c.startEpoch("m", last+archivetest.FrameInterval).appendFrames(1, 2).waitForState("[{1 2}]")
	}
	c.startNode("d", oldDisk)
	c.addHolder("m", "d")
	c.waitForRepair("m", 30, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 30}] 2:[{1 2}] 3:[{1 2}]] [{1 31 31 lost}] data_loss")
}

// The returned disk may be a snapshot, after which the two lost disks confirmed more.
func TestReturnedDiskWithEveryFrameLeavesTheEndUnproven(t *testing.T) {
	c := startCluster(t, Config{})
	_, oldDisk := c.loseTail()
	c.startNode("d", oldDisk)
	c.addHolder("m", "d")
	c.waitForRepair("m", 30, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 30}]] [{1 31 31 lost}] data_loss")
	_, err := c.fetchResource("recording") //nolint:bodyclose // an error has no body
	testenv.RequireErrorContains(t, err, "the end of epoch 1 is unproven: frames after frame 30 may have been saved")
}

func TestOldDiskWithSomeLostFramesLeavesTheOthersLost(t *testing.T) {
	c := startCluster(t, Config{})
	snapshot, _ := c.loseTail()
	c.startNode("d", snapshot)
	c.addHolder("m", "d")
	c.waitForRepair("m", 20, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 20}]] [{1 21 21 lost}] data_loss")
}

func TestEncoderThatContinuesBoundsALoss(t *testing.T) {
	c := startCluster(t, Config{})
	_, oldDisk := c.loseTail()
	w := c.openWriter(c.getMatch("m").Assignment, 30).appendFrames(31, 39).waitForState("[{31 39}]")
	// The gap opens another ledger, and only a frame that follows the writer's start in it is fresh.
	c.waitForSummary(func(held *record.Summary) bool { return held.Ledgers.Floor.Sequence == 30 }, "a", "b")
	w.MergeReplicaSet(c.getMatch("m").ReplicaSet) // without a frame, only its origin's refresh tells the writer
	w.waitForVoters("a", "b")
	w.appendFrames(40, 40).waitForState("[{31 40}]")
	c.waitForReplay("m", "map[1:[{1 10} {31 40}]] [{1 11 30 lost}] data_loss")
	c.startNode("d", oldDisk)
	c.addHolder("m", "d")
	c.waitForReplay("m", "map[1:[{1 40}]] [] complete")
}

func TestLossDuringAConnectionIsBoundedByTheNextFrame(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.waitForRepair("m", 10, nodeIDs...)
	c.cutPower("a", "b")
	c.startNode("a", archivetest.NewDisk())
	c.startNode("b", archivetest.NewDisk())
	c.waitForDecision("m", nodeIDs...)
	c.requireReplay("m", "map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
	w.appendFrames(11, 19).waitForState("[{1 19}]").appendFrames(20, 20).waitForState("[{1 20}]")
	c.waitForReplay("m", "map[1:[{1 20}]] [] complete")
}

// startStaleOrigin returns a writer with frames 11 to 15 of match m, which its encoder has
// left. It reaches no node until reconnect.
func (c *testCluster) startStaleOrigin() (w *testWriter, reconnect func()) {
	var isConnected atomic.Bool
	c.replicator = replicator.New(replicator.Config{Logger: discardLogger, View: func() *cluster.View {
		if isConnected.Load() {
			return c.getView()
		}
		return &cluster.View{}
	}})
	c.t.Cleanup(c.replicator.Close)
	return c.openWriter(c.getMatch("m").Assignment, 10).appendFrames(11, 15), func() { isConnected.Store(true) }
}

func TestBacklogOfAStaleOriginBoundsNoLoss(t *testing.T) {
	c := startCluster(t, Config{})
	c.loseTail()
	w, reconnect := c.startStaleOrigin()
	reconnect()
	w.waitForState("[{11 15}]")
	time.Sleep(observationPeriod)
	c.requireReplay("m", "map[1:[{1 15}]] [{1 16 16 lost}] data_loss")
}

func TestEncoderThatContinuesClosesALedgerWithoutTheThirdNode(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.cutPower(nodeIDs...)
	c.restorePower("a", "b")
	w.appendFrames(11, 19).waitForState("[{1 19}]").appendFrames(20, 20).waitForState("[{1 20}]")
	c.waitForReplay("m", "map[1:[{1 20}]] [] complete")
	testenv.Must(c.fenceEpoch("m"))(t)
}

// Node b, which stays down, has frames 1 to 30. Node a starts on a snapshot with 1 to 20.
func TestRolledBackNodeProvesNoAbsenceWithAStaleOriginOrAcrossAGap(t *testing.T) {
	c := startCluster(t, Config{})
	snapshot := c.saveOnTwoNodes()
	stale, reconnect := c.startStaleOrigin()
	c.startNode("a", snapshot)
	c.restorePower("c")
	reconnect()
	stale.waitForState("[{11 15}]")
	time.Sleep(observationPeriod)
	c.requireReplay("m", "map[1:[{1 20}]] [] unavailable")

	w := c.openWriter(stale.assignment, 30).appendFrames(31, 39).waitForState("[{31 39}]")
	w.appendFrames(40, 40).waitForState("[{31 40}]")
	time.Sleep(observationPeriod)
	c.requireReplay("m", "map[1:[{1 20}]] [] unavailable")
}

func TestOneCopyReplaysAFinishedMatchWithEmptyEpochs(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).Close()
	c.startEpoch("m", time.Second).Close() // without a fence, as during an outage
	testenv.Must(c.fenceEpoch("m"))(t)
	c.startEpoch("m", 2*time.Second).appendFrames(1, 10).finishMatch(10)
	c.waitForDecision("m", "c")
	c.waitForSummary(func(held *record.Summary) bool {
		return slices.Equal(held.GetEpoch(3).Frames, cluster.NewRangeSet(1, 10))
	}, "c")
	c.cutPower("a", "b")
	c.requireReplay("m", "map[3:[{1 10}]] [] complete")
}

func TestRestoredSnapshotCastsNoVoteOnAFencedEpoch(t *testing.T) {
	t.Parallel()
	for _, hasCatalog := range []bool{true, false} {
		t.Run(fmt.Sprint("catalog_", hasCatalog), func(t *testing.T) {
			c := startCluster(t, Config{})
			w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
			c.waitForRepair("m", 10, nodeIDs...)
			w.Close()
			snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
			c.cutPower("c")
			testenv.Must(c.fenceEpoch("m"))(t)
			c.updateMatch("m", func(match *cluster.MatchRecord) { match.Epoch++ })
			c.cutPower("a", "b")
			c.isCatalogDown.Store(!hasCatalog)
			c.startNode("a", snapshot)
			c.restorePower("c")
			c.isOriginIsolated = true // only the nodes may fence it
			w = c.openWriter(w.assignment, 10).appendFrames(11, 20)
			if !hasCatalog {
				c.waitForQuorumError("a: upgrade to " + nodeapi.AppendProtocol + " returned HTTP status 503")
				w.requireUnchangedState("[]")
				c.isCatalogDown.Store(false)
			}
			w.waitForState("[] fenced")
		})
	}
}

func TestEmptiedNodesDenyNoFrameOfAMatchThatTheCatalogHadLost(t *testing.T) {
	c := startCluster(t, Config{})
	c.saveOnTwoNodes()
	c.loseRecord()
	c.startNode("a", archivetest.NewDisk())
	c.startNode("b", archivetest.NewDisk())
	c.restorePower("c")
	c.rebuildRecord("c")
	c.waitForDecision("m", nodeIDs...)
	c.requireReplay("m", "map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
}

// loseRecord makes the coordinators forget match m.
func (c *testCluster) loseRecord() {
	c.restoreRecord(cluster.MatchRecord{Assignment: cluster.Assignment{Match: "m"}})
}

// rebuildRecord imports the record of match m from one node.
func (c *testCluster) rebuildRecord(id string) {
	replica := testenv.Must(c.nodes[id].store.GetReplica("m"))(c.t)
	c.restoreRecord(nodeapi.MergeRecord(*replica.Summary.Record, []nodeapi.Replica{replica}))
}

func TestDisksThatAreOlderThanARecoveredMatchDenyItsFrames(t *testing.T) {
	c := startCluster(t, Config{})
	c.isDriverPaused.Store(true) // so that a and b never learn of the match
	assignment := c.grantEpoch("m", 0)
	c.cutPower("a", "b")
	w := c.openWriter(assignment, 0).appendFrames(1, 10)
	c.waitForSummary(func(held *record.Summary) bool { return held.GetLastFrame().Sequence == 10 && held.Record != nil }, "c")
	w.Close()
	c.loseRecord()
	c.restorePower("a", "b")
	c.rebuildRecord("c")
	c.isDriverPaused.Store(false)
	c.waitForDecision("m", nodeIDs...)
	c.requireReplay("m", "map[1:[{1 10}]] [] complete")
}

func TestFirstLedgerWaitsUntilItsArchiveNodesHaveListedTheirMatches(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeploymentWithoutArchives(t, Config{}, time.Minute)
	d.waitForStartupToEnd()
	d.isListingDown.Store(true)
	for range nodeIDs {
		d.addArchive()
	}
	testenv.WaitUntil(t, testTimeout, func() error {
		if nodes := d.fetchStatus().Nodes; len(nodes) != len(d.stopByID) {
			return fmt.Errorf("the nodes are %+v", nodes)
		}
		return nil
	})
	d.waitForCall(http.MethodPost, "/v1/matches/m/publish", nil)
	checkLedger := func() error {
		var match cluster.MatchRecord
		if d.waitForCall(http.MethodGet, "/v1/matches/m/assignment", &match); match.Ledgers.IsEmpty() {
			return errors.New("the match has no ledger")
		}
		return nil
	}
	testenv.RequireErrorContains(t, checkLedger(), "no ledger")
	d.isListingDown.Store(false)
	testenv.WaitUntil(t, testTimeout, checkLedger)
}

// Frames 11 to 20 are on a and b, so a playlist has them, but the encoder has missed their confirmation. It fails over
// and sends one of them again, while a has lost its disk and b is down.
func TestFrameThatAnEncoderSendsAgainClosesNoLedger(t *testing.T) {
	c := startWithoutRepair(t, 10)
	c.storeFrames(11, 20, "a", "b")
	c.cutPower("a", "b")
	c.startNode("a", archivetest.NewDisk())
	c.arePeersCut.Store(false)
	c.waitForRepair("m", 10, "a")
	c.sentThrough = 20
	w := c.openWriter(c.getMatch("m").Assignment, 10)
	c.waitForSummary(func(held *record.Summary) bool { return len(held.Ledgers.Open) == 2 }, "a", "c")
	w.appendFrames(11, 11)
	c.waitForRepair("m", 11, "a", "c")
	c.requireReplay("m", "map[1:[{1 11}]] [] unavailable")
	w.appendFrames(12, 21).waitForState("[{11 21}]")
	c.waitForReplay("m", "map[1:[{1 21}]] [] complete")
}
