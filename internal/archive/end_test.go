package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRepairCopiesNoEndBeforeItsFrames(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]").Close()
	c.waitForRepair("m", 10, nodeIDs...)
	for _, id := range []string{"b", "c"} {
		c.nodes[id].disk.FreeBytes.Store(defaultReserveMiB << 19)
	}
	c.storeFrames(11, 20, "a")
	end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 20})
	seal := record.NewSeal("m", 1, 0, 0) // repair copies it last of the markers that precede the frames
	testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), end, seal))
	c.waitForSummary(func(held *record.Summary) bool { return held.SealedEpoch == 1 }, "b")
	if held := testenv.Must(c.nodes["b"].store.GetSummary("m"))(t); held.HasEnd() {
		t.Fatalf("the full node holds %+v; expected no End", held)
	}
	c.nodes["b"].disk.FreeBytes.Store(defaultReserveMiB << 21)
	c.waitForSummary((*record.Summary).HasEnd, "b")
}

func TestLossOfAnUnconfirmedEndIsNoDataLoss(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]").Close()
	c.waitForRepair("m", 10, nodeIDs...)
	c.cutPower("a") // stands for the only node with the End
	c.recordEnd(20)
	const expected = "map[1:[{1 10}]] [{1 11 20}] complete"
	c.requireReplay("m", expected)
	c.startNode("a", archivetest.NewDisk())
	c.waitForRepair("m", 10, nodeIDs...)
	c.requireReplay("m", expected)
}

func TestOriginSendsTheEndOnlyAfterItsFramesHaveAQuorum(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.waitForRepair("m", 10, nodeIDs...)
	c.cutPower("b", "c")
	ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
	defer cancel()
	err := w.appendFrames(11, 20).Finish(ctx, protocol.FrameID{Epoch: 1, Sequence: 20})
	c.waitForSummary(func(held *record.Summary) bool { return held.GetLastFrame().Sequence == 20 }, "a")
	if held := testenv.Must(c.nodes["a"].store.GetSummary("m"))(t); err == nil || held.HasEnd() {
		t.Fatalf("Finish returned %v, and the only running node holds %+v; expected a timeout and no End", err, held)
	}
	c.restorePower("b")
	w.finishMatch(20)
	c.requireReplay("m", "map[1:[{1 20}]] [] complete")
}

func TestLossOfTheOnlyEndAfterAnotherRestartIsNoDataLoss(t *testing.T) {
	for _, secondHolder := range []string{"b", "c"} {
		t.Run(secondHolder, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]").Close()
			c.storeFrames(11, 20, "a", secondHolder)
			c.cutPower("a", "b") // a stands for the only node with the End
			c.recordEnd(20)
			c.startNode("a", archivetest.NewDisk())
			c.restorePower("b")
			c.waitForRepair("m", 20, nodeIDs...)
			c.requireReplay("m", "map[1:[{1 20}]] [] complete")
		})
	}
}

func TestFinalDecisionConfirmsOnlyARepetitionOfTheLastFramesAndTheEnd(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).appendFrames(21, 30)
	w.finishMatch(35)
	c.waitForDecision("m", nodeIDs...)

	assignment := w.assignment
	repeated := c.openWriter(assignment, 5).appendFrames(6, 10).appendFrames(21, 30)
	repeated.finishMatch(35)
	repeated.waitForState("[{6 10} {21 30}]")

	c.openWriter(assignment, 10).appendFrames(11, 11).waitForState("[] match_ended")
	c.openWriter(assignment, 30).appendFrames(31, 31).waitForState("[] match_ended")
	assignment.Nonce++
	c.openWriter(assignment, 0).appendFrames(1, 1).waitForState("[] fenced")
	c.requireReplay("m", "map[1:[{1 10} {21 30}]] [{1 11 20} {1 31 35}] complete")
}

func TestEndOnOneNodeCompletesNoListingOfALiveMatch(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.storeFrames(26, 45, "c")
	end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 45})
	testenv.RequireNoError(t, c.nodes["c"].store.Merge(t.Context(), end))
	c.nodes["b"].delay.Store(int64(50 * time.Millisecond)) // so that c is among the first two answers
	c.requireLastListedFrame(20)

	c.storeFrames(26, 45, "a") // an End follows its frames
	testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), end))
	c.startRelay(64<<20, unlimitedCapacity{})
	c.requireLastListedFrame(45)
}

func TestLaterEpochReplacesACompleteListing(t *testing.T) {
	c := startWithoutRepair(t, 25)
	end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 25})
	for _, node := range c.nodes {
		testenv.RequireNoError(t, node.store.Merge(t.Context(), end))
	}
	c.requireLastListedFrame(25)
	c.startEpoch("m", time.Minute).appendFrames(1, 15).waitForState("[{1 15}]")
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	testenv.WaitUntil(t, 10*time.Second, func() error {
		index, err := recording.GetIndex(t.Context(), "")
		if err == nil && index.Complete {
			return errors.New("the index is still complete")
		}
		return err
	})
}

// Only c has the unsaved frames 16 to 20, so a decision without its answer makes a gap of them.
func TestEndCompletesNoListingWithAFrameThatTheDecisionCanOmit(t *testing.T) {
	c := startWithoutRepair(t, 15)
	c.storeFrames(16, 20, "c")
	c.storeFrames(21, 30, nodeIDs...)
	c.isDriverPaused.Store(true)
	c.isSweepDown.Store(true)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	reveal := c.hideNode("b")
	c.requireNoSegmentAfter(15)
	reveal()
	c.hideNode("c")
	c.isDriverPaused.Store(false)
	c.requireReplay("m", "map[1:[{1 15} {21 30}]] [{1 16 20}] complete")
}

// The origin has crashed after a and c had confirmed the End, and before a coordinator learned of it.
func TestDecisionOnALedgerKeepsItsEndOnAQuorum(t *testing.T) {
	c := startWithoutRepair(t, 10)
	end := record.NewMarker(record.TypeEnd, "m", protocol.FrameID{Epoch: 1, Sequence: 10})
	testenv.RequireNoError(t, c.nodes["c"].store.Merge(t.Context(), end))
	c.cutPower("a")
	c.startNode("a", archivetest.NewDisk())
	c.waitForSummary(func(held *record.Summary) bool { return held.Ledgers.GetLast().Number == 2 }, nodeIDs...)
	time.Sleep(observationPeriod)
	reveal := c.hideNode("c")
	_, err := c.fenceEpoch("m")
	testenv.RequireErrorContains(t, err, "the answer of c is needed")
	reveal()
	_, err = c.fenceEpoch("m")
	testenv.RequireCode(t, err, protocol.CodeMatchEnded)
}
