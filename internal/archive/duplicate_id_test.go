package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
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
	c.replicator = replicator.New(replicator.Config{View: func() *cluster.View { return staleView }, Logger: discardLogger})
	c.t.Cleanup(c.replicator.Close)
}

func TestIsolatedOriginCountsNoVoteOfAReplacedProcess(t *testing.T) {
	t.Parallel()
	for name, isReconnected := range map[string]bool{"same_writer": false, "new_writer": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{SweepInterval: time.Hour})
			c.startIsolatedOrigin()
			w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
			c.startNode("a", archivetest.NewDisk())
			c.waitForRepair("m", 10, "a")
			expected := "[{1 10}]"
			if isReconnected {
				w.Close()
				w, expected = c.openWriter(w.assignment, 10), "[]"
			}
			w.appendFrames(11, 20).requireUnchangedState(expected)
			testenv.RequireErrorContains(t, w.CheckQuorum(), "a: a later process")
		})
	}
}

func TestReplacedProcessCastsNoVoteOnALaterMatch(t *testing.T) {
	c := startCluster(t, Config{})
	c.startIsolatedOrigin()
	c.startNode("a", archivetest.NewDisk())
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		for _, node := range c.nodes {
			match.AddDisk(node.store.Incarnation())
		}
	})
	c.startEpoch("m", 0).appendFrames(1, 10).requireUnchangedState("[]")
}

func TestEachNewDiskVotesInPlaceOfTheLast(t *testing.T) {
	c := startCluster(t, Config{})
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.AddDisk("AN-EARLIER-DISK") // of node a, as if the coordinators had not heard of its new one
		match.AddDisk(c.nodes["b"].store.Incarnation())
		match.AddDisk(c.nodes["c"].store.Incarnation())
	})
	w := c.startEpoch("m", 0)
	firstDisk := c.nodes["a"].disk
	for index, disk := range []*archivetest.Disk{nil, archivetest.NewDisk(), firstDisk} {
		if disk != nil {
			c.nodes["a"].stop()
			c.restorePower("b")
			c.startNode("a", disk)
			c.waitForRepair("m", uint32(10*index), nodeIDs...)
		}
		c.cutPower("b")
		last := uint32(10*index + 10)
		w.appendFrames(last-9, last).waitForState(fmt.Sprintf("[{1 %d}]", last))
	}
}

// Node d replaces c, which votes until d has copied the match. That copy never begins.
func TestNewDiskStoresItsClaimOnARetiringNode(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.startNode("d", archivetest.NewDisk())
	c.nodes["d"].isCutFromCatalog.Store(true)
	c.startIsolatedOrigin()
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.ReplicaSet = cluster.ReplicaSet{
			Archives: []string{"a", "b", "d"}, RetiringArchives: []string{"c"}, Version: 1, AddedArchives: []string{"d"},
			AddedVersions: map[string]uint32{"d": 1}, Predecessors: map[string]string{"d": "c"},
		}
	})
	c.startNode("a", archivetest.NewDisk())
	c.waitForRepair("m", 10, "a")
	w.appendFrames(11, 20).requireUnchangedState("[{1 10}]")
	held := testenv.Must(c.nodes["c"].store.GetSummary("m"))(t)
	if claim := held.Manifest.DiskClaims["a"]; claim.Disk != c.nodes["a"].store.Incarnation() || held.Manifest.Version != 0 {
		t.Errorf("c has the manifest %+v; expected the claim of a, without the replica set that ends the votes of c", held.Manifest)
	}
}

// A reader without coordinators still has the address of the earlier process of a.
func TestReplacedProcessProvesNoAbsence(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.waitForRepair("m", 10, nodeIDs...)
	w.Close()
	match := c.getMatch("m")
	getReplica := func(id string) nodeapi.Replica {
		return testenv.Must(c.nodes[id].getReplica(nodeapi.NewReplicaQuery(&match.Assignment)))(t)
	}
	replaced := getReplica("a")
	c.nodes["a"].stop()
	c.startNode("a", archivetest.NewDisk())
	c.waitForRepair("m", 10, "a")
	current := getReplica("a")
	current.Summary.Manifest.DiskClaims = nil // an answer that precedes the claim of its own disk stays valid
	if _, isFinal := nodeapi.MergeReplicas(&match, []nodeapi.Replica{current, getReplica("b")}); !isFinal {
		t.Error("b and the current process of a prove no absence")
	}
	answers := nodeapi.Answers{Set: match.ReplicaSet, Replicas: []nodeapi.Replica{replaced, getReplica("b")}}
	if _, isFinal := nodeapi.MergeReplicas(&match, answers.Replicas); isFinal {
		t.Error("b and the replaced process deny frames that c and the current process may have saved")
	}
	answers.Add(getReplica("c"), nil)
	if answers.AreAllTrusted() || !answers.CanProveAbsence() {
		t.Errorf("with c, AreAllTrusted = %t and CanProveAbsence = %t", answers.AreAllTrusted(), answers.CanProveAbsence())
	}
	answers.Replicas[2].Trust = record.TrustNone
	if union, isFinal := nodeapi.MergeReplicas(&match, answers.Replicas); isFinal || union.HasLostFrames() {
		t.Error("the replaced process counts as an answer of a")
	}
}
