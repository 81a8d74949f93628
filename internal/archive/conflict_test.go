package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// storeOtherVersion gives ids a keyframe in place of a frame of match m.
func (c *testCluster) storeOtherVersion(sequence uint32, ids ...string) {
	other := record.Record{Type: record.TypeFrame, Match: "m", Frame: archivetest.NewFrame("m", 1, sequence)}
	other.Kind, other.Reference = protocol.Keyframe, 0
	other.Payload[0]++
	for _, id := range ids {
		testenv.RequireNoError(c.t, c.nodes[id].store.Merge(c.t.Context(), other))
	}
}

// startWithConflict returns a cluster whose node a has another version of frame 2 than the two that have confirmed it.
// formatReplay fails the test at that version.
func startWithConflict(t *testing.T) *testCluster {
	c := startWithoutRepair(t, 1)
	c.storeOtherVersion(2, "a")
	c.storeFrames(2, 2, "b", "c")
	c.storeFrames(3, 5, nodeIDs...)
	return c
}

func TestOneNodeReplaysNoUnconfirmedVersionOfAFrame(t *testing.T) {
	c := startWithConflict(t)
	c.endAndDecide(5, nodeIDs...)
	c.hideNode("b")
	reveal := c.hideNode("c")
	c.requireReplay("m", "map[] [] unavailable")
	reveal()
	c.requireReplay("m", "map[1:[{1 5}]] [] complete")
	c.requireRange("m", 200*time.Millisecond, 0, "map[1:[{1 5}]] [] complete")
}

func TestUndecidedConflictNeedsTwoVotersThatAgree(t *testing.T) {
	c := startWithConflict(t)
	c.storeFrames(6, 6, "a") // so that no two summaries have the same frames
	c.storeFrames(6, 7, "b")
	reveal := c.hideNode("c")
	c.requireReplay("m", "map[1:[{1 1}]] [] unavailable")
	reveal()
	c.waitForReplay("m", "map[1:[{1 7}]] [] complete")
}

func TestRepairReplacesAnUnconfirmedVersionOfAFrame(t *testing.T) {
	t.Parallel()
	for name, hasEnded := range map[string]bool{"live": false, "ended": true} {
		t.Run(name, func(t *testing.T) {
			c := startWithConflict(t)
			if hasEnded {
				c.endAndDecide(5, nodeIDs...)
				c.cutPower("c") // the decision's digest suffices
			}
			c.arePeersCut.Store(false)
			getDigest := func(id string) uint64 {
				return new(testenv.Must(c.nodes[id].store.GetSummary("m"))(t)).GetEpoch(1).Digest
			}
			testenv.WaitUntil(t, testTimeout, func() error {
				c.nodes["a"].repairer.Request("m")
				keyframes, err := c.nodes["a"].store.ListKeyframes("m", 1, 0, 9)
				if getDigest("a") != getDigest("b") || len(keyframes) != 1 {
					return fmt.Errorf("a has the digest %d and the keyframes %v; b has %d", getDigest("a"), keyframes, getDigest("b"))
				}
				return err
			})
			c.cutPower("a")
			testenv.RequireNoError(t, c.nodes["a"].disk.RemoveAll(archivetest.Directory+"/index"))
			c.arePeersCut.Store(true)
			if c.restorePower("a"); getDigest("a") != getDigest("b") {
				t.Errorf("the rebuilt index has the digest %d; expected %d", getDigest("a"), getDigest("b"))
			}
		})
	}
}

// Node d has copied the unconfirmed version, so the two versions have equally many copies.
func TestCopyOfAnUnconfirmedVersionIsNoVote(t *testing.T) {
	c := startWithConflict(t)
	c.startNode("d", archivetest.NewDisk())
	c.storeOtherVersion(2, "d")
	c.addHolder("m", "d")
	reveal := c.hideNode("c")
	c.requireReplay("m", "map[1:[{1 1}]] [] unavailable")
	reveal()
	c.waitForReplay("m", "map[1:[{1 5}]] [] complete")
}

// endAndDecide ends match m with frame last, and waits for the decision on ids.
func (c *testCluster) endAndDecide(last uint32, ids ...string) {
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: last})
	c.waitForDecision("m", ids...)
}

func TestPartialCopyAloneReplaysNoUnconfirmedVersion(t *testing.T) {
	c := startWithConflict(t)
	c.storeFrames(6, 8, "b", "c")
	c.endAndDecide(8, nodeIDs...)
	c.hideNode("b")
	reveal := c.hideNode("c")
	c.requireReplay("m", "map[] [] unavailable")
	reveal()
	c.requireReplay("m", "map[1:[{1 8}]] [] complete")
}

// No copy is complete, and the two that answer share no differing frame.
func TestPartialCopiesAreCheckedTogetherAgainstTheDecision(t *testing.T) {
	c := startWithConflict(t)
	c.storeFrames(6, 8, "b", "c")
	c.endAndDecide(8, nodeIDs...)
	c.startNode("d", archivetest.NewDisk())
	c.storeFrames(3, 8, "d")
	c.addHolder("m", "d")
	c.hideNode("b")
	reveal := c.hideNode("c")
	c.requireReplay("m", "map[] [] unavailable")
	reveal()
	c.requireReplay("m", "map[1:[{1 8}]] [] complete")
}

func TestFallbackNodeMustShowTheDigestOfTheComparedCopies(t *testing.T) {
	t.Parallel()
	for name, hasEnded := range map[string]bool{"live": false, "ended": true} {
		t.Run(name, func(t *testing.T) {
			c := startWithConflict(t)
			if hasEnded {
				c.endAndDecide(5, nodeIDs...)
			}
			readAfterFailures := func(fallback string) (frameCount int, err error) {
				reveal := c.hideNode(fallback)
				found := c.coordinatorNodes.QueryRecording(t.Context(), new(c.getMatch("m")))
				reveal()
				for _, replica := range found.Replicas {
					defer c.hideNode(replica.Node)()
				}
				query := nodeapi.FramesQuery{Match: "m", Epoch: 1, Range: record.Range{First: 1, Last: 5}, MaxBytes: 1 << 20}
				frames, err := c.coordinatorNodes.ReadBatch(t.Context(), append(found.Replicas, found.ListFallbacks()...), query)
				return len(frames), err
			}
			_, err := readAfterFailures("a")
			testenv.RequireErrorContains(t, err, "has the digest")
			testenv.RequireNoError(t, c.nodes["a"].store.ReplaceFrames(t.Context(),
				record.Record{Type: record.TypeFrame, Match: "m", Frame: archivetest.NewFrame("m", 1, 2)}))
			if frameCount, err := readAfterFailures("a"); frameCount == 0 || err != nil {
				t.Errorf("read %d frames from the repaired node, with the error %v", frameCount, err)
			}
		})
	}
}

func TestLossOfBothConfirmedVersionsCostsOnlyThatFrame(t *testing.T) {
	c := startWithConflict(t)
	c.endAndDecide(5, nodeIDs...)
	for _, id := range []string{"b", "c"} {
		c.cutPower(id)
		c.startNode(id, archivetest.NewDisk())
	}
	c.requireReplay("m", "map[1:[{1 1} {3 5}]] [{1 2 2 lost}] data_loss")
}

// etcd, a and b return to backups from before epoch 2, which is granted again while c is down. formatReplay fails
// the test at frame 11 of the first grant, whose timestamp is below that of frame 10 of the second.
func TestFramesOfTwoGrantsOfAnEpochAreNotMixed(t *testing.T) {
	c := startCluster(t, Config{})
	restored, backupOfA, backupOfB := c.interruptMatch("m"), c.copySegments("a"), c.copySegments("b")
	startGrant := func(nonce uint32, timestampBase time.Duration, last uint32) *testWriter {
		processes := replication.ListProcesses(clock.Now(), c.listArchiveReports())
		c.updateMatch("m", func(match *cluster.MatchRecord) {
			match.State, match.Abandoned, match.EndedAt = protocol.MatchLive, false, time.Time{}
			match.Epoch, match.Nonce, match.TimestampBase = 2, nonce, protocol.ToMicroseconds(timestampBase)
			processes.OpenLedger(match)
			// The first grant's ledger sorts last. Otherwise a frame of the second could bound its lost tail.
			match.Ledgers.Open[len(match.Ledgers.Open)-1].Nonce = 100 - nonce
		})
		return c.openWriter(c.getMatch("m").Assignment, 0).appendFrames(1, last).waitForState(fmt.Sprintf("[{1 %d}]", last))
	}
	w := startGrant(7, time.Second, 20)
	c.waitForSummary(func(held *record.Summary) bool { return record.CountFrames(held.GetEpoch(2).Frames) == 20 }, "c")
	w.Close()
	c.cutPower(nodeIDs...)
	c.restoreRecord(restored)
	c.startNode("a", backupOfA)
	c.startNode("b", backupOfB)
	startGrant(8, 2*time.Second, 10).Close()
	c.waitForDecision("m", "a", "b")
	c.isDriverPaused.Store(true) // or a and b could decide past the first grant's ledger, whose tail is lost
	c.restorePower("c")
	c.importFrom("c")
	c.isDriverPaused.Store(false)
	c.waitForDecision("m", nodeIDs...)
	c.waitForReplay("m", "map[1:[{1 5}] 2:[{1 10}]] [{2 11 21 lost}] data_loss")
	time.Sleep(observationPeriod) // for repair
	for id, expectedCount := range map[string]uint64{"a": 10, "b": 10, "c": 20} {
		held := new(testenv.Must(c.nodes[id].store.GetSummary("m"))(t)).GetEpoch(2)
		if record.CountFrames(held.Frames) != expectedCount {
			t.Errorf("%s holds the frames %v of epoch 2", id, held.Frames)
		}
	}

	// In a later epoch, the record no longer names the grant. One answer has each.
	c.startEpoch("m", time.Minute).appendFrames(1, 5).finishMatch(5)
	c.waitForDecision("m", nodeIDs...)
	c.cutPower("a")
	c.requireReplay("m", "map[1:[{1 5}] 2:[{1 10}] 3:[{1 5}]] [{2 11 21 lost}] data_loss")
}
