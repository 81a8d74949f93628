package archive

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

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
	c.waitForRepair("m", 10, nodeIDs...)
	return snapshot, oldDisk
}

func TestSealAfterALossHidesNoFrameOfAReturnedDisk(t *testing.T) {
	c := startCluster(t, Config{})
	_, oldDisk := c.loseTail()
	for range 2 { // the second seal's timestamp is below those of the lost frames too
		last := testenv.Must(c.fenceEpoch("m"))(t).Duration()
		c.startEpoch("m", last+archivetest.FrameInterval).appendFrames(1, 2).waitForState("[{1 2}]")
	}
	c.startNode("d", oldDisk)
	c.addHolder("m", "d")
	c.waitForRepair("m", 30, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 30}] 2:[{1 2}] 3:[{1 2}]] [{1 31 31 lost}] data_loss")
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
	w.appendFrames(40, 40).waitForState("[{31 40}]")
	c.waitForReplay("m", "map[1:[{1 10} {31 40}]] [{1 11 30 lost}] data_loss")
	c.startNode("d", oldDisk)
	c.addHolder("m", "d")
	c.waitForReplay("m", "map[1:[{1 40}]] [] complete")
}

func TestLossThatIsRecordedDuringAConnectionIsBounded(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), record.NewTailLoss("m", 1, 1, 0)))
	}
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

func TestEncoderThatContinuesRestoresTrustWithoutTheThirdNode(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.cutPower(nodeIDs...)
	c.restorePower("a", "b")
	w.appendFrames(11, 19).waitForState("[{1 19}]").appendFrames(20, 20).waitForState("[{1 20}]")
	c.waitForReplay("m", "map[1:[{1 20}]] [] complete")
	testenv.Must(c.fenceEpoch("m"))(t)
}

// Node b, which stays down, has frames 1 to 30. Node a starts on a snapshot with 1 to 20.
func TestRolledBackNodeRegainsNoTrustFromAStaleOriginOrAcrossAGap(t *testing.T) {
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
	c.startEpoch("m", time.Second).Close() // without a seal, as during an outage
	testenv.Must(c.fenceEpoch("m"))(t)
	c.startEpoch("m", 2*time.Second).appendFrames(1, 10).finishMatch(10)
	c.waitForSummary(func(held *record.Summary) bool {
		return held.GetEpoch(2).TimestampLimit != 0 && held.HasEnd() && len(held.GetEpoch(3).ListUnproven()) == 0
	}, "c")
	c.cutPower("a", "b")
	c.requireReplay("m", "map[3:[{1 10}]] [] complete")
}

func TestRestoredSnapshotCastsNoVoteOnASealedEpoch(t *testing.T) {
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
			w = c.openWriter(w.assignment, 10).appendFrames(11, 20)
			if !hasCatalog {
				c.waitForQuorumError("<nil>")
				w.requireUnchangedState("[]")
				c.isCatalogDown.Store(false)
			}
			w.waitForState("[] fenced")
		})
	}
}

/* UNPORTED
func TestEmptiedNodesDenyNoFrameOfAMatchThatTheCatalogHadLost(t *testing.T) {
	c := startCluster(t, Config{})
	c.saveOnTwoNodes()
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.Archives = nil })
	c.startNode("a", archivetest.NewDisk())
	c.startNode("b", archivetest.NewDisk())
	c.restorePower("c")
	c.importMatch()
	c.waitForRepair("m", 10, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
}
*/

/* UNPORTED
func TestDisksThatAreOlderThanARecoveredMatchDenyItsFrames(t *testing.T) {
	c := startCluster(t, Config{})
	assignment := cluster.Assignment{Match: "m", Epoch: 1, ReplicaSet: cluster.ReplicaSet{Archives: nodeIDs}}
	for _, node := range c.nodes {
		assignment.AddDisk(node.store.Incarnation())
	}
	c.cutPower("a", "b")
	w := c.openWriter(assignment, 0).appendFrames(1, 10)
	c.waitForSummary(func(held *record.Summary) bool { return held.GetLastFrame().Sequence == 10 }, "c")
	w.Close()
	c.restorePower("a", "b")
	assignment.Archives = nil
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.Assignment, match.State = assignment, "live" })
	c.importMatch()
	c.waitForRepair("m", 10, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 10}]] [] complete")
}
*/

func TestFirstGrantWaitsUntilItsArchiveNodesHaveListedTheirMatches(t *testing.T) {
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
	testenv.RequireErrorContains(t, d.callAPI(http.MethodPost, "/v1/matches/m/publish", nil), "are starting")
	d.isListingDown.Store(false)
	d.waitForCall(http.MethodPost, "/v1/matches/m/publish", nil)
}
