package archive

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestFramesOfTwoLostDisksAreReportedAsLost(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("intact", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	last := testenv.Must(c.fenceEpoch("intact"))(t).Duration()
	c.startEpoch("intact", last+time.Second).appendFrames(1, 5).finishMatch(5)
	c.waitForCopies("intact", nodeIDs...)
	ended, live := c.startEpoch("ended", 0).appendFrames(1, 10), c.startEpoch("live", 0).appendFrames(1, 10)
	c.waitForRepair("ended", 10, nodeIDs...)
	c.waitForRepair("live", 10, nodeIDs...)
	c.cutPower("c")
	c.restorePower("c")
	c.waitForDecision("ended", nodeIDs...)
	c.waitForDecision("live", nodeIDs...)
	c.waitForEmptyBacklog("c") // it has every record so far
	c.cutPower("c")
	ended.appendFrames(11, 30).finishMatch(30)
	live.appendFrames(11, 30).waitForState("[{1 30}]").Close()
	c.startEpoch("absent", 0).appendFrames(1, 20).finishMatch(20)
	c.cutPower("a", "b")
	c.startNode("a", archivetest.NewDisk())
	c.startNode("b", archivetest.NewDisk())
	c.requireReplay("absent", "unavailable")
	c.restorePower("c")
	for range 2 { // reconciling must not turn the loss into a gap
		c.requireReplay("intact", "map[1:[{1 10}] 2:[{1 5}]] [] complete")
		c.requireReplay("ended", "map[1:[{1 10}]] [{1 11 30 lost}] data_loss")
		c.requireReplay("live", "map[1:[{1 10}]] [{1 11 11 lost}] data_loss")
		c.requireReplay("absent", "map[] [{1 1 20 lost}] data_loss")
		c.requireRange("ended", 0, 450*time.Millisecond, "map[1:[{1 5}]] [] complete")
		c.requireRange("ended", 2*time.Second, 0, "data_loss")
		testenv.RequireCode(t, c.client.Call(t.Context(), http.MethodGet, "/v1/matches/ended/recording", "ended", nil), protocol.CodeDataLoss)
		c.waitForEmptyBacklog(nodeIDs...)
	}
}

func TestFrameThatIsCorruptOnEveryNodeIsLostAndAnUnsavedGapIsNot(t *testing.T) {
	t.Run("before it is indexed", func(t *testing.T) { checkCorruptionOfEveryCopy(t, func(c *testCluster, id string) { c.cutPower(id) }) })
	t.Run("after it is indexed", func(t *testing.T) {
		checkCorruptionOfEveryCopy(t, func(c *testCluster, id string) { c.nodes[id].stop() })
	})
}

func checkCorruptionOfEveryCopy(t *testing.T, stopNode func(c *testCluster, id string)) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 25).appendFrames(31, 40).finishMatch(40)
	c.waitForRepair("m", 25, nodeIDs...)
	c.startEpoch("later", 0).appendFrames(1, 1) // damage to a segment's last commit looks like a power loss
	c.waitForRepair("later", 1, nodeIDs...)
	for id, node := range c.nodes {
		stopNode(c, id)
		node.disk.FlipBit(t, archivetest.NewFrame("m", 1, 15).Payload, 0)
	}
	c.restorePower(nodeIDs...)
	testenv.WaitUntil(t, testTimeout, func() error {
		actual := c.formatReplay("m", client.ReplayOptions{})
		if actual == "map[1:[{1 14}]] [] unavailable" { // until each node has found the damage
			return errors.New(actual)
		} else if expected := "map[1:[{1 14} {21 25} {31 40}]] [{1 15 20 lost} {1 26 30}] data_loss"; actual != expected {
			t.Fatalf("replay is %q; expected %q", actual, expected)
		}
		return nil
	})
}

func TestNodeThatReadAnEmptyCatalogProvesNoAbsenceInARecoveredMatch(t *testing.T) {
	c := startCluster(t, Config{})
	c.saveOnTwoNodes()
	c.loseRecord()
	c.startNode("a", archivetest.NewDisk())
	c.restorePower("c")
	c.rebuildRecord("c")
	c.requireReplay("m", "map[1:[{1 10}]] [] unavailable")
	c.restorePower("b")
	c.waitForRepair("m", 30, "a", "c")
	c.waitForReplay("m", "map[1:[{1 30}]] [] complete")
}

func TestReaderWithAnOutdatedRecordFollowsAReplacement(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	outdated := c.getMatch("m")
	c.cutPower("c")
	c.replaceNode("m", "a", "d")
	w.appendFrames(11, 20).waitForState("[{1 20}]")
	c.restorePower("c")
	c.waitForDecision("m", "a", "b", "c", "d")
	c.waitForRepair("m", 20, "c", "d")
	c.cutPower("c")
	w.appendFrames(21, 30).waitForState("[{1 30}]").Close()
	c.isDriverPaused.Store(true)
	for _, node := range c.nodes {
		node.isCutFromCatalog.Store(true)
	}
	c.restoreRecord(outdated)
	c.requireReplay("m", "map[1:[{1 30}]] [] complete")
	c.cutPower("d")
	c.requireReplay("m", "map[1:[{1 30}]] [] unavailable") // a and b are no quorum any more
}

// requireRecoveredReplay also requires the warning that only restarted nodes prove the contents of match m.
func (c *testCluster) requireRecoveredReplay(expected string) {
	c.t.Helper()
	c.requireReplay("m", expected)
	reader := testenv.Must(c.client.Replay(c.t.Context(), "m", client.ReplayOptions{}))(c.t)
	defer reader.Close()
	if !reader.Info().Recovered {
		c.t.Errorf("the replay has %+v; expected it to be recovered", reader.Info())
	}
}

func TestZeroedLastCommitOfEveryCopyIsALossOrARecoveredReplay(t *testing.T) {
	c := startWithoutRepair(t, 4)
	c.waitForDecision("m", nodeIDs...)
	c.storeFrames(5, 5, nodeIDs...)
	c.cutPower(nodeIDs...)
	for _, node := range c.nodes {
		eraseFrame(t, node.disk, "m", 5)
	}
	c.restorePower(nodeIDs...)
	c.waitForDecision("m", nodeIDs...)
	// Any later sync before the power loss proves the commit.
	if c.formatReplay("m", client.ReplayOptions{}) != "map[1:[{1 4}]] [{1 5 5 lost}] data_loss" {
		c.requireRecoveredReplay("map[1:[{1 4}]] [] complete")
	}
}

// The last commit may have reached no disk, or it was confirmed and every copy was erased.
func TestErasedLastCommitIsARecoveredReplayUntilTheEncoderShowsTheLoss(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 4)
	c.waitForRepair("m", 4, nodeIDs...)
	c.waitForDecision("m", nodeIDs...)
	snapshots := map[string]*archivetest.Disk{}
	for id, node := range c.nodes {
		snapshots[id] = node.disk.CloneAfterPowerLoss(nil)
	}
	w.appendFrames(5, 5).waitForState("[{1 5}]").Close()
	c.cutPower(nodeIDs...)
	for id, snapshot := range snapshots {
		c.startNode(id, snapshot)
	}
	c.waitForDecision("m", nodeIDs...)
	c.requireRecoveredReplay("map[1:[{1 4}]] [] complete")
	c.openWriter(w.assignment, 5).appendFrames(6, 20).waitForState("[{11 20}]").finishMatch(20)
	c.waitForDecision("m", nodeIDs...)
	c.requireReplay("m", "map[1:[{1 4} {11 20}]] [{1 5 10 lost}] data_loss")
}

func TestFirstReplayContinuesAfterFramesThatAreDamagedOnEveryNode(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 60).finishMatch(60)
	c.waitForRepair("m", 60, nodeIDs...)
	for _, node := range c.nodes {
		for _, sequence := range []uint32{15, 16, 17, 18, 45} {
			node.disk.FlipBit(t, archivetest.NewFrame("m", 1, sequence).Payload, 0)
		}
	}
	c.requireReplay("m", "map[1:[{1 14} {21 44} {51 60}]] [{1 15 20 lost} {1 45 50 lost}] data_loss")
}

func TestDamageOnOneNodeMarksNoGapOfAnotherMatchAsLost(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 5)
	c.waitForRepair("m", 5, nodeIDs...)
	c.startEpoch("other", 0).appendFrames(1, 10)
	c.waitForRepair("other", 10, nodeIDs...)
	w.appendFrames(21, 30).finishMatch(30)
	c.waitForCopies("m", nodeIDs...) // before the decision, a new disk and one voter prove no gap
	c.killNode(t, "a")
	c.nodes["a"].disk.FlipBit(t, archivetest.NewFrame("other", 1, 5).Payload, 0)
	c.restorePower("a")
	c.waitForRepair("other", 10, "a")
	c.waitForRepair("m", 5, "a")
	c.cutPower("b")
	c.requireReplay("m", "map[1:[{1 5} {21 30}]] [{1 6 20}] complete")
}

// Only c has received frame 11, which then becomes corrupt. Repair gives the others its loss record.
func TestCorruptFrameThatTwoVotersNeverHeldIsNoLoss(t *testing.T) {
	t.Parallel()
	for expected, holders := range map[string][]string{"[] complete": {"c"}, "[{1 11 11 lost}] data_loss": {"b", "c"}} {
		t.Run(fmt.Sprint(holders), func(t *testing.T) {
			c := startWithoutRepair(t, 10)
			c.storeFrames(11, 11, holders...)
			for _, id := range holders {
				c.nodes[id].disk.FlipBit(t, archivetest.NewFrame("m", 1, 11).Payload, 0)
				testenv.RequireNoError(t, c.nodes[id].store.Scrub(t.Context(), rate.Inf))
			}
			c.arePeersCut.Store(false)
			c.nodes["a"].repairer.Request("m")
			c.waitForSummary(func(held *record.Summary) bool { return held.HasLostFrames() }, "a")
			c.recordInterruption("m")
			c.waitForDecision("m", nodeIDs...)
			c.requireReplay("m", "map[1:[{1 10}]] "+expected)
		})
	}
}
