package archive

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// planLostDecision returns the record of the live match m, and one with a final decision that nobody has stored.
// Nodes a and b have its fence, and a has the End after frame 10.
func (c *testCluster) planLostDecision() (earlier, lost cluster.MatchRecord) {
	earlier = c.getMatch("m")
	c.isSweepDown.Store(true)
	end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 10})
	testenv.RequireNoError(c.t, c.nodes["a"].store.Merge(c.t.Context(), end))
	return earlier, c.planDelayedDecision().MatchRecord
}

// Only node c stores the final decision. etcd then loses it and the End, and epoch 2 saves frames while c is down.
func TestFinalDecisionThatEtcdHasLostHidesNoFrameOfALaterEpoch(t *testing.T) {
	c := startWithoutRepair(t, 10)
	earlier, lost := c.planLostDecision()
	testenv.RequireNoError(t, c.nodes["c"].store.MergeMatches(t.Context(), []cluster.MatchRecord{lost}))
	c.cutPower("c")
	c.restoreRecord(earlier)
	c.startEpoch("m", time.Second).appendFrames(1, 20).waitForState("[{1 20}]").Close()
	c.restorePower("c")

	revealA, revealB := c.hideNode("a"), c.hideNode("b")
	c.requireReplay("m", "map[1:[{1 10}]] [] unavailable")
	revealA()
	revealB()
	c.arePeersCut.Store(false)
	c.isDriverPaused.Store(false)
	const expected = "map[1:[{1 10}] 2:[{1 20}]] [] complete"
	c.waitForSummary(func(held *record.Summary) bool {
		return held.GetDecision().IsFinal() && record.CountFrames(held.GetEpoch(2).Frames) == 20
	}, nodeIDs...)
	for _, id := range nodeIDs {
		reveal := c.hideNode(id)
		c.startRelay(64<<20, unlimitedCapacity{})
		c.requireReplay("m", expected)
		index := testenv.Must(testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t).GetIndex(t.Context(), ""))(t)
		if last := index.Segments[len(index.Segments)-1]; !index.Complete || last.Epoch != 2 || last.Last != 20 {
			t.Errorf("the index without %s is %+v; expected a complete one through frame 20 of epoch 2", id, index)
		}
		reveal()
	}
}

// etcd loses a decision and its closing ledger. The first node to answer has missed the fence, and knows
// only from an origin that the closing ledger is decided.
func TestDecisionIsMadeAgainAfterAnImportFromANodeThatMissedItsFence(t *testing.T) {
	c := startWithoutRepair(t, 10)
	earlier, lost := c.planLostDecision()
	testenv.RequireNoError(t, c.nodes["c"].store.Merge(t.Context(), record.NewLedgers("m", lost.Ledgers)))
	c.restoreRecord(earlier)
	c.importFrom("c")
	for _, node := range c.nodes { // the imported record reaches them first
		testenv.RequireNoError(t, node.store.MergeMatches(t.Context(), []cluster.MatchRecord{c.getMatch("m")}))
	}
	c.importFrom("a")
	c.isDriverPaused.Store(false)
	c.recordEnd(10)
	if match := c.waitForDecision("m", nodeIDs...); !match.Decision.IsFinal() {
		t.Errorf("the record is %+v; expected a final decision", match)
	}
	c.requireReplay("m", "map[1:[{1 10}]] [] complete")
}

// A restored coordinator has given the ID of a running match to another one, so the import renames the former.
func TestEncoderOfAMatchWithAnAliasSavesUntilItLeaves(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	d := startDeployment(t, Config{})
	image := d.copyCoordinatorDisk()
	d.waitForFullReplication()
	encoder := d.publishMatch("final")
	encoder.waitUntilSaved(t)
	for _, a := range d.archives {
		d.stopNode(a.id)
	}
	d.restoreCoordinatorDisk(image)
	d.waitForStartupToEnd()
	other := cluster.MatchRecord{State: protocol.MatchEnded, RecordVersion: 1, EndedAt: time.Now()}
	other.Match, other.Epoch, other.Incarnation = "final", 1, cluster.NewMatchKey("final", time.Now())
	testenv.RequireNoError(t, d.restoreBackup(membership.MatchPage{Records: []cluster.MatchRecord{other}}))
	for _, a := range d.archives {
		d.startArchive(a)
	}
	alias := d.waitForFirstRecord(string(protocol.MatchInterrupted))[0].Match
	waitForClosing := func() {
		testenv.WaitUntil(t, testTimeout, func() error {
			var match cluster.MatchRecord
			err := d.callAPI(http.MethodGet, "/v1/matches/"+alias+"/assignment", &match)
			if err != nil || !match.Ledgers.GetLast().IsClosing() || match.NeedsDecision() {
				return cmp.Or(err, fmt.Errorf("the ledgers are %+v; expected only a closing one", match.Ledgers))
			}
			return nil
		})
	}
	for range 2 { // the second frame follows a pause beyond the abandon timeout
		testenv.RequireNoError(t, encoder.writeFrame(1000))
		encoder.waitUntilSaved(t)
		waitForClosing()
	}
	d.requireWholeRecording(encoder)
}
