package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// delayedStore holds back the writes of a second coordinator.
type delayedStore struct {
	*testCluster
	writes chan store.Match
}

func (delayedStore) CheckWritable() error { return nil }

func (s delayedStore) PutMatch(_ context.Context, match store.Match) (store.Match, error) {
	select {
	case s.writes <- match:
	default:
	}
	return match, errors.New("the write is delayed")
}

// planDelayedDecision interrupts match m, and returns the decision of a coordinator that does not reach c. It pauses the driver.
func (c *testCluster) planDelayedDecision() store.Match {
	c.isDriverPaused.Store(true)
	defer c.hideNode("c")()
	c.recordInterruption("m")
	config, delayed := c.driver.DriverConfig, delayedStore{c, make(chan store.Match, 1)}
	config.Store, config.GetRank = delayed, func() int { return 1 } // it acts because the first one does not
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { replication.NewDriver(config).Run(ctx) })
	select {
	case match := <-delayed.writes:
		return match
	case <-ctx.Done():
		c.t.Fatal("the second coordinator made no decision")
		return store.Match{}
	}
}

// requireNoSegmentAfter requires that the index of match m is not complete, and lists at most its first epoch through last.
func (c *testCluster) requireNoSegmentAfter(last uint32) {
	c.t.Helper()
	index := testenv.Must(testenv.Must(c.client.OpenRecording(c.t.Context(), "m"))(c.t).GetIndex(c.t.Context(), ""))(c.t)
	if index.Complete || slices.ContainsFunc(index.Segments, func(segment protocol.Segment) bool { return segment.Epoch > 1 || segment.Last > last }) {
		c.t.Errorf("the index is %+v; expected nothing after frame %d", index, last)
	}
}

// Only c has frames 26 to 45.
func TestDelayedDecisionWithdrawsNoFrame(t *testing.T) {
	t.Parallel()
	t.Run("another_coordinator_decides_first", func(t *testing.T) {
		c := startWithoutRepair(t, 25)
		c.storeFrames(26, 45, "c")
		delayed := c.planDelayedDecision()
		c.hideNode("b")
		c.arePeersCut.Store(false)
		c.isDriverPaused.Store(false)
		c.waitForDecision("m", "a", "c")
		const expected = "map[1:[{1 45}]] [] complete"
		c.requireReplay("m", expected)
		if _, err := c.PutMatch(t.Context(), delayed); !errors.Is(err, store.ErrConflict) {
			t.Errorf("the delayed write returned %v; expected a conflict", err)
		}
		c.requireReplay("m", expected)
	})
	t.Run("repair_copies_the_frames_first", func(t *testing.T) {
		c := startWithoutRepair(t, 25)
		c.storeFrames(26, 45, "c")
		delayed := c.planDelayedDecision()
		c.storeFrames(26, 45, "a", "b")
		c.requireNoSegmentAfter(25)
		c.updateStoredMatch("m", func(match *store.Match) { *match = delayed })
		c.isDriverPaused.Store(false)
		c.waitForReplay("m", "map[1:[{1 25}]] [] complete")
	})
}

func TestReturningNodeFillsNoDecidedGap(t *testing.T) {
	t.Parallel()
	for _, hasRepairedFrame := range []bool{false, true} {
		t.Run(fmt.Sprint("repaired_frame=", hasRepairedFrame), func(t *testing.T) {
			c := startWithoutRepair(t, 15)
			if hasRepairedFrame {
				testenv.RequireNoError(t, c.nodes["c"].store.Merge(t.Context(), record.NewLoss("m", 1, record.Range{First: 5, Last: 5})))
			}
			reveal := c.hideNode("a")
			c.storeFrames(16, 20, "a")
			c.storeFrames(21, 30, nodeIDs...)
			c.isDriverPaused.Store(true)
			c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
			c.requireNoSegmentAfter(15)
			c.isDriverPaused.Store(false)
			c.waitForDecision("m", "b", "c")
			const expected = "map[1:[{1 15} {21 30}]] [{1 16 20}] complete"
			c.waitForReplay("m", expected)
			reveal()
			for _, id := range []string{"b", "c"} { // the returning node, which has missed the decision, is the only one in the end
				c.hideNode(id)
				c.startRelay(64<<20, unlimitedCapacity{})
				c.requireReplay("m", expected)
			}
		})
	}
}

// The origin, node c and the earlier process of node a are cut from all other nodes.
func TestCloneOfAVoterProvesNoAbsence(t *testing.T) {
	c := startWithoutRepair(t, 10)
	assignment := c.getMatch("m").Assignment
	c.startIsolatedOrigin()
	reveal := c.hideNode("c")
	c.startNode("a", c.nodes["a"].disk.CloneAfterPowerLoss(nil))
	c.openWriter(assignment, 10).appendFrames(11, 20).waitForState("[{11 20}]")
	time.Sleep(observationPeriod)
	c.requireReplay("m", "map[1:[{1 10}]] [] unavailable")
	reveal()
	c.arePeersCut.Store(false)
	c.waitForDecision("m")
	c.waitForReplay("m", "map[1:[{1 20}]] [] complete")
}

// Node a may be a snapshot that has saved further frames with c. See journal/bugs/hg29-restart-without-third-node.md.
func TestUnfinishedMatchNeedsItsThirdNodeAfterARestartOfTheOthers(t *testing.T) {
	c := startWithoutRepair(t, 10)
	c.cutPower(nodeIDs...)
	c.restorePower("a", "b")
	c.requireReplay("m", "map[1:[{1 10}]] [] unavailable")
	_, err := c.fenceEpoch("m")
	testenv.RequireErrorContains(t, err, "the answer of c is needed")
	c.restorePower("c")
	testenv.Must(c.fenceEpoch("m"))(t)
	c.requireReplay("m", "map[1:[{1 10}]] [] complete")
}

func TestMatchThatResumesBeforeTwoIndexesAreRebuiltLosesNothing(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch("m")
	for _, id := range []string{"a", "b"} {
		c.nodes[id].stop()
		testenv.RequireNoError(t, c.nodes[id].disk.RemoveAll(archivetest.Directory+"/index"))
	}
	c.recordResumption("m")
	c.restorePower("a", "b")
	c.waitForDecision("m", nodeIDs...)
	c.requireReplay("m", "map[1:[{1 5}]] [] complete")
}

func TestEncoderThatReturnsAfterAFailedTakeoverSavesAgain(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	testenv.Must(c.fenceEpoch("m"))(t)
	w.appendFrames(11, 20).requireUnchangedState("[{1 10}]")
	config := c.driver.DriverConfig
	config.RequestTimeout = 0
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { replication.NewDriver(config).Run(t.Context()) })
	w.waitForState("[{1 20}]")
}

// The origin reaches the nodes before the coordinators have had contact with them.
func TestMatchThatStartsWithoutALedgerLosesNothing(t *testing.T) {
	c := startCluster(t, Config{})
	c.isDriverPaused.Store(true)
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.State, match.Epoch, match.Archives = protocol.MatchLive, 1, nodeIDs
	})
	w := c.openWriter(c.getMatch("m").Assignment, 0).appendFrames(1, 10)
	w.requireUnchangedState("[]")
	c.requireReplay("m", "unavailable")
	c.isDriverPaused.Store(false)
	w.waitForState("[{1 10}]")
	c.waitForReplay("m", "map[1:[{1 10}]] [] complete")
}

// The End has reached one node, and its origin has crashed before a coordinator learned of it.
func TestDecisionRecordsAnEndThatTheFenceFinds(t *testing.T) {
	c := startWithoutRepair(t, 10)
	end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 10})
	testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), end))
	c.hideNode("c")
	c.recordInterruption("m")
	if match := c.waitForDecision("m"); !match.IsFinished() || !match.Decision.IsFinal() || match.LastSequence != 10 || match.Duration == 0 {
		t.Errorf("the record is %+v; expected a final one with the End after frame 10 and a duration", match)
	}
}

// The origin learns of a decision from a coordinator, and etcd loses it before any node has stored it.
func TestDecisionThatOnlyAnOriginHasHeardOfIsMadeAgain(t *testing.T) {
	t.Parallel()
	for _, isFinal := range []bool{false, true} {
		t.Run(fmt.Sprint("final=", isFinal), func(t *testing.T) {
			c := startWithoutRepair(t, 10)
			earlier := c.getMatch("m")
			c.isSweepDown.Store(true)
			if isFinal {
				end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 10})
				testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), end))
			}
			lost := c.planDelayedDecision()
			c.isOriginIsolated = true
			w := c.openWriter(lost.Assignment, 10)
			c.waitForSummary(func(held *record.Summary) bool { return held.Ledgers.DecidedThrough == lost.Decision.Through }, nodeIDs...)
			w.Close()
			c.restoreRecord(earlier)
			c.recordEnd(10)
			c.isDriverPaused.Store(false)
			if match := c.waitForDecision("m", nodeIDs...); !match.Decision.IsFinal() {
				t.Errorf("the record is %+v; expected a final decision", match)
			}
			c.requireReplay("m", "map[1:[{1 10}]] [] complete")
		})
	}
}

// Only b knows that the match has continued: c was down, and a has returned on a snapshot. The relay has only a URL token.
func TestOutdatedNodesDoNotProveThatAnInterruptedMatchHasNotContinued(t *testing.T) {
	t.Parallel()
	for _, hasEnded := range []bool{false, true} {
		t.Run(fmt.Sprint("ended=", hasEnded), func(t *testing.T) {
			c := startCluster(t, Config{})
			c.interruptMatch("m")
			snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
			c.cutPower("c")
			w := c.openWriter(c.recordResumption("m"), 5).appendFrames(6, 20)
			if hasEnded {
				w.finishMatch(20)
			}
			w.waitForState("[{6 20}]").Close()
			c.waitForDecision("m", "a", "b")
			c.isDriverPaused.Store(true)
			c.restartDriver()
			c.isCatalogDown.Store(true)
			c.isLookupDown.Store(true)
			c.cutPower("a")
			c.hideNode("b")
			c.startNode("a", snapshot)
			c.restorePower("c")
			c.requireReplay("m", "unavailable")
		})
	}
}

// Every disk returns without its last commit, but the origin has confirmed that commit and is still running.
func TestOriginThatOutlivesARollbackRevealsItsLostFrames(t *testing.T) {
	c := startWithoutRepair(t, 14)
	c.arePeersCut.Store(false)
	w := c.openWriter(c.getMatch("m").Assignment, 14).appendFrames(15, 15).waitForState("[{15 15}]")
	c.waitForRepair("m", 15, nodeIDs...)
	snapshots := map[string]*archivetest.Disk{}
	for id, node := range c.nodes {
		snapshots[id] = node.disk.CloneAfterPowerLoss(nil)
	}
	w.appendFrames(16, 20).waitForState("[{15 20}]")
	c.cutPower(nodeIDs...)
	for id, snapshot := range snapshots {
		c.startNode(id, snapshot)
	}
	w.appendFrames(21, 30).finishMatch(30)
	c.waitForDecision("m", nodeIDs...)
	c.requireReplay("m", "map[1:[{1 15} {21 30}]] [{1 16 20 lost}] data_loss")
}
