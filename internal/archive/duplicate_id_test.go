package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// startIsolatedOrigin makes later writers use an origin that reaches only the current processes of a and c.
// The process of a is cut from the coordinators, so it repairs nothing.
func (c *testCluster) startIsolatedOrigin() {
	staleView := c.getView()
	delete(staleView.Nodes, "b")
	c.nodes["a"].isCutFromCatalog.Store(true)
	c.isOriginIsolated = true
	c.replicator = replicator.New(replicator.Config{View: func() *cluster.View { return staleView }, Logger: discardLogger})
	c.t.Cleanup(c.replicator.Close)
}

func TestIsolatedOriginCountsNoVoteOfAReplacedProcess(t *testing.T) {
	t.Parallel()
	for name, isReconnected := range map[string]bool{"same_writer": false, "new_writer": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{SweepInterval: time.Hour})
			grant := c.grantEpoch("m", 0)
			c.startIsolatedOrigin()
			w := c.openWriter(grant, 0).appendFrames(1, 10).waitForState("[{1 10}]")
			c.startNode("a", archivetest.NewDisk())
			c.waitForDecision("m", "c")
			expected := "[{1 10}]"
			if isReconnected {
				w.Close()
				w, expected = c.openWriter(w.assignment, 10), "[]"
			}
			w.appendFrames(11, 20).requireUnchangedState(expected)
			waitForErrorContaining(t, w.CheckQuorum, "a: votes once a coordinator has opened a ledger for its process")
		})
	}
}

func TestReplacedProcessCastsNoVoteOnALaterMatch(t *testing.T) {
	c := startCluster(t, Config{})
	c.startIsolatedOrigin()
	c.startNode("a", archivetest.NewDisk())
	c.startEpoch("m", 0).appendFrames(1, 10).requireUnchangedState("[]")
}

func TestEachNewDiskVotesInPlaceOfTheLast(t *testing.T) {
	c := startCluster(t, Config{})
	grant := c.grantEpoch("m", 0) // as if the coordinators had not learned of the new disk of a
	c.nodes["a"].stop()
	c.startNode("a", archivetest.NewDisk())
	w := c.openWriter(grant, 0)
	firstDisk := c.nodes["a"].disk
	for index, disk := range []*archivetest.Disk{nil, archivetest.NewDisk(), firstDisk} {
		if disk != nil {
			c.nodes["a"].stop()
			c.restorePower("b")
			c.startNode("a", disk)
			c.waitForRepair("m", uint32(10*index), nodeIDs...)
		}
		c.waitForDecision("m")
		c.cutPower("b")
		last := uint32(10*index + 10)
		w.appendFrames(last-9, last).waitForState(fmt.Sprintf("[{1 %d}]", last))
	}
}

// Node d replaces c, and the origin does not reach it.
func TestRetiringNodeCompletesNoQuorumWithAReplacedProcess(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.startNode("d", archivetest.NewDisk())
	reveal, grant := c.hideNode("d"), c.grantEpoch("m", 0)
	c.startIsolatedOrigin()
	reveal()
	w := c.openWriter(grant, 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.replaceNode("m", "c", "d")
	c.startNode("a", archivetest.NewDisk())
	c.waitForDecision("m", "c")
	w.appendFrames(11, 20).requireUnchangedState("[{1 10}]")
}

// A reader without coordinators still has the grant, and the address of the earlier process of a.
func TestReplacedProcessProvesNoAbsence(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.waitForRepair("m", 10, nodeIDs...)
	w.Close()
	granted := c.getMatch("m")
	getReplica := func(id string) nodeapi.Replica { return testenv.Must(c.nodes[id].store.GetReplica("m"))(t) }
	provesAbsence := func(replicas ...nodeapi.Replica) bool {
		_, err := nodeapi.ReadDecision(new(nodeapi.MergeRecord(granted, replicas)), replicas)
		return err == nil
	}
	replaced := getReplica("a")
	c.nodes["a"].stop()
	c.startNode("a", archivetest.NewDisk())
	c.waitForDecision("m", nodeIDs...)
	if !provesAbsence(getReplica("a"), getReplica("b")) {
		t.Error("b and the current process of a prove no absence")
	}
	if provesAbsence(replaced, getReplica("b")) {
		t.Error("b and the replaced process deny frames that c and the current process may have saved")
	}
	if !provesAbsence(replaced, getReplica("b"), getReplica("c")) {
		t.Error("b and c prove no absence")
	}
	replicas := []nodeapi.Replica{replaced, getReplica("b"), {Node: "c", Process: "later", Disk: "empty"}}
	if decision, err := nodeapi.ReadDecision(new(nodeapi.MergeRecord(granted, replicas)), replicas); err == nil && !decision.GetEpoch(1).HasLoss() {
		t.Error("the replaced process counts as a disk of the current ledger")
	}
}
