package archive

import (
	"fmt"
	"testing"
	"time"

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
