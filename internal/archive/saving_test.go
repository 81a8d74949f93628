package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestOneStalledNodeDoesNotDelaySavingAndTwoStopIt(t *testing.T) {
	c := startCluster(t, Config{})
	c.nodes["a"].disk.SyncMutex.Lock()
	defer c.nodes["a"].disk.SyncMutex.Unlock()
	w := c.startEpoch("m", 0).appendFrames(1, 20).waitForState("[{1 20}]")
	func() {
		c.nodes["b"].disk.SyncMutex.Lock()
		defer c.nodes["b"].disk.SyncMutex.Unlock()
		w.appendFrames(21, 40).requireUnchangedState("[{1 20}]")
		c.waitForQuorumError("1 of 3 are available (a: a write or sync of the archive disk has not returned")
		c.startReplicator(0) // a standby origin, which sends no record
		c.waitForQuorumError("b: a write or sync")
		if c.nodes["b"].getLoad().Archive.Error == "" {
			t.Error("the load of a stalled node has no error")
		}
		testenv.RequireErrorContains(t, c.nodes["b"].checkReadiness(), "has not returned")
	}()
	c.waitForQuorumError("<nil>")
	w.finishMatch(40)
	testenv.RequireNoError(t, w.checkState("[{1 40}]"))
	c.requireReplay("m", "map[1:[{1 40}]] [] complete")
}

func TestPendingVoteIsVoidAfterADisconnect(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.waitForRepair("m", 5, "a") // the two others may have saved these frames
	c.cutPower("b", "c")
	w.appendFrames(6, 9)
	c.waitForRepair("m", 9, "a")
	c.cutPower("a")
	c.waitForQuorumError("0 of 3")
	c.restorePower("b")
	c.waitForQuorumError("1 of 3")
	w.requireUnchangedState("[{1 5}]")
	c.restorePower("c") // restarted nodes vote in the next ledger
	w.waitForState("[{1 9}]")
}

func TestEmptyDiskNeitherFencesALedgerNorProvesAbsence(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 15)
	c.waitForRepair("m", 15, nodeIDs...)
	w.waitForState("[{1 15}]")
	c.cutPower("a", "b")
	w.appendFrames(16, 20)
	c.startNode("a", archivetest.NewDisk())
	c.startEpoch("newer-than-the-disk", 0).appendFrames(1, 3).waitForState("[{1 3}]")
	w.requireUnchangedState("[{1 15}]")
	testenv.WaitUntil(t, testTimeout, func() error {
		if actual := fmt.Sprint(w.CheckQuorum()); !strings.Contains(actual, "the nodes of an earlier ledger") {
			return errors.New("CheckQuorum returned " + actual)
		}
		return nil
	})
	c.waitForRepair("m", 20, "c")
	c.requireReplay("m", "map[1:[{1 20}]] [] unavailable")
	c.restorePower("b")
	c.waitForRepair("m", 20, "a", "b")
	c.waitForDecision("m", nodeIDs...)
	c.cutPower("c")
	w.appendFrames(21, 25).waitForState("[{1 25}]")
	testenv.WaitUntil(t, testTimeout, w.CheckQuorum)
	c.requireReplay("m", "map[1:[{1 25}]] [] complete")
}

func TestReplacementInheritsNoPendingVote(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.waitForRepair("m", 5, nodeIDs...)
	c.startNode("d", archivetest.NewDisk())
	c.cutPower("b", "c")
	w.appendFrames(6, 9)
	c.waitForRepair("m", 9, "a")
	c.replaceNode("m", "a", "d")
	w.MergeReplicaSet(c.getMatch("m").ReplicaSet)
	w.requireUnchangedState("[{1 5}]")
	c.restorePower("c")
	w.appendFrames(10, 15).waitForState("[{1 15}]")
	c.restorePower("b")
	c.waitForDecision("m", "b", "c", "d")
	c.cutPower("a", "b")
	c.waitForReplay("m", "map[1:[{1 15}]] [] complete")
}

func TestSecondOriginContinuesFromTheMiddleOfAGOP(t *testing.T) {
	c := startCluster(t, Config{})
	first := c.startEpoch("m", 0).appendFrames(1, 17).waitForState("[{1 17}]")
	c.replicator.Close()
	c.startReplicator(0)
	c.openWriter(first.assignment, 13).appendFrames(8, 30).waitForState("[{14 30}]").finishMatch(30)
	c.requireReplay("m", "map[1:[{1 30}]] [] complete")
}

func TestSecondGrantOfAStoredEpochIsNeverAcknowledged(t *testing.T) {
	c := startCluster(t, Config{})
	assignment := c.startEpoch("m", 0).appendFrames(1, 9).waitForState("[{1 9}]").assignment
	assignment.Nonce++
	c.openWriter(assignment, 0).appendFrames(1, 5).waitForState("[] fenced")
}

func TestPublisherGapIsNeverAcknowledged(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 5).appendFrames(14, 25).waitForState("[{1 5} {21 25}]").finishMatch(28)
	c.requireReplay("m", "map[1:[{1 5} {21 25}]] [{1 6 20} {1 26 28}] complete")
}

func TestExhaustedBudgetMakesAGapUntilAKeyframe(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower("a", "b")
	c.startReplicator(int64(len(archivetest.NewFrame("m", 1, 1).Payload)) + 400)
	w := c.startEpoch("m", 0).appendFrames(1, 14)
	c.restorePower("a", "b")
	w.waitForState("[{1 1}]").appendFrames(15, 30).waitForState("[{1 1} {21 30}]")
	c.requireReplay("m", "map[1:[{1 1} {21 30}]] [{1 2 20}] complete")
}

func TestBacklogOfAnOutageIsPaced(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower(nodeIDs...)
	w := c.startEpoch("m", 0)
	frame := protocol.Frame{Payload: make([]byte, 1<<20)}
	for frame.Epoch, frame.Sequence = 1, 1; frame.Sequence <= 40; frame.Sequence++ {
		frame.Timestamp += time.Second
		w.Append(&frame)
	}
	time.Sleep(2 * time.Second)
	start := time.Now()
	for _, node := range c.nodes {
		node.disk.DiscardWrites.Store(true)
	}
	c.restorePower("a", "b")
	w.waitForState("[{1 40}]")
	// The limit is at most 2*20 + 4 + 8 MiB/s.
	if elapsed := time.Since(start); elapsed < 600*time.Millisecond {
		t.Fatalf("a backlog of 40 MiB was saved in %v", elapsed)
	}
}

func TestFullDisksStopSavingWithAnErrorUntilSpaceIsFree(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.nodes["a"].disk.FreeBytes.Store(0)
	c.nodes["b"].disk.FreeBytes.Store(0)
	c.waitForQuorumError("disk is full")
	c.requireReplay("m", "map[1:[{1 5}]] [] complete")
	w.appendFrames(6, 20).requireUnchangedState("[{1 5}]")
	if load := c.nodes["a"].getLoad(); load.Utilization != 1 || load.Archive.Error == "" {
		t.Errorf("a full node reports utilization %v and %+v", load.Utilization, load.Archive)
	}
	c.nodes["b"].disk.FreeBytes.Store(1 << 40)
	w.waitForState("[{1 20}]")
}

func TestFailedSyncIsNotAVote(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower("c")
	w := c.startEpoch("m", 0).appendFrames(1, 5).waitForState("[{1 5}]")
	c.nodes["a"].disk.FailNextSync.Store(true)
	w.appendFrames(6, 20).finishMatch(20)
	c.cutPower("a", "b")
	c.restorePower("a")
	c.requireReplay("m", "map[1:[{1 20}]] [] complete")
}

func TestRandomPowerLossesAndWipesLoseNoFrame(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { runRandomFaults(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func runRandomFaults(t *testing.T, random *rand.Rand) {
	c := startCluster(t, Config{})
	writers := []*testWriter{c.startEpoch("m0", 0), c.startEpoch("m1", 0), c.startEpoch("m2", 0)}
	var last atomic.Uint32
	ctx, stopPublishing := context.WithCancel(t.Context())
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for sequence := uint32(1); wait.Sleep(ctx, 5*time.Millisecond) == nil; sequence++ {
			for _, w := range writers {
				w.appendFrames(sequence, sequence)
			}
			last.Store(sequence)
		}
	})
	for range 8 {
		time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
		id := nodeIDs[random.IntN(len(nodeIDs))]
		if fault := random.IntN(3); fault < 2 {
			targets := [][]string{{id}, nodeIDs}[fault]
			c.cutPower(targets...)
			c.restorePower(targets...)
			continue
		}
		c.cutPower(id)
		c.startNode(id, archivetest.NewDisk())
		for _, w := range writers {
			c.waitForRepair(w.assignment.Match, last.Load(), id)
		}
	}
	stopPublishing()
	publisher.Wait()
	for _, w := range writers {
		w.waitForState(fmt.Sprintf("[{1 %d}]", last.Load())).finishMatch(last.Load())
	}
	c.cutPower(nodeIDs...)
	c.restorePower(nodeIDs[random.IntN(2):][:2]...)
	for _, w := range writers {
		c.requireReplay(w.assignment.Match, fmt.Sprintf("map[1:[{1 %d}]] [] complete", last.Load()))
	}
}

// Node a returns with an empty disk while b is down. The encoder then sends frame 20 fresh, which bounds the first ledger.
func TestEmptyDiskSavesFreshFramesOnlyIfAPeerHasEveryEarlierOne(t *testing.T) {
	t.Parallel()
	for lastOnC, expected := range map[uint32]struct{ saved, replay string }{
		15: {"[{1 20}]", "map[1:[{1 20}]] [] complete"},
		10: {"[{1 15}]", "map[1:[{1 10}]] [] unavailable"},
	} {
		t.Run(fmt.Sprint("last_on_c=", lastOnC), func(t *testing.T) {
			c := startCluster(t, Config{})
			w := c.startEpoch("m", 0).appendFrames(1, lastOnC)
			c.waitForRepair("m", lastOnC, nodeIDs...)
			if lastOnC < 15 {
				c.cutPower("c")
			}
			w.appendFrames(lastOnC+1, 15).waitForState("[{1 15}]")
			c.cutPower("a", "b")
			c.startNode("a", archivetest.NewDisk())
			if lastOnC < 15 {
				c.restorePower("c")
			}
			w.appendFrames(16, 19).waitForVoters("a", "c") // repair can also bring these frames to a
			c.waitForSummary(func(held *record.Summary) bool { return held.GetLastFrame().Sequence == 19 }, "a", "c")
			w.appendFrames(20, 20).waitForState(expected.saved).requireUnchangedState(expected.saved)
			c.waitForReplay("m", expected.replay)
			c.restorePower("b")
			w.waitForState("[{1 20}]")
			c.waitForReplay("m", "map[1:[{1 20}]] [] complete")
		})
	}
}
