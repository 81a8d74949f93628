package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/origin/replicator"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// sparseReplay is that of startReplacement's match. Only nodes that can prove the gap replay the frames after it.
const sparseReplay = "map[1:[{1 15} {21 30} {41 50}]] [{1 16 20} {1 31 40}] complete"

// replacementSet says that d replaces a.
var replacementSet = cluster.ReplicaSet{Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 1}

// startReplacement returns a cluster without repair and with a paused driver. Each pair of a, b and c has saved frames
// of the live match m that the third lacks, and the record says that d replaces a.
func startReplacement(t *testing.T) *testCluster {
	c := startWithoutRepair(t, 10)
	c.startNode("d", archivetest.NewDisk())
	c.storeFrames(11, 15, "a", "b")
	c.storeFrames(21, 30, "b", "c")
	c.storeFrames(41, 50, "a", "c")
	c.isDriverPaused.Store(true)
	c.replaceNode("m", "a", "d")
	return c
}

// openAndFence takes the driver's first two steps while it is paused.
func (c *testCluster) openAndFence() {
	processes := replication.ListProcesses(clock.Now(), c.listArchiveReports())
	c.updateMatch("m", func(match *cluster.MatchRecord) { processes.OpenLedger(match) })
	match := c.getMatch("m")
	responses := c.driver.Sender.StoreRecord(match.ListHolders(), &match)
	for range match.ListHolders() {
		testenv.RequireNoError(c.t, (<-responses).Err)
	}
}

func (c *testCluster) decideReplacement() {
	c.isDriverPaused.Store(false)
	c.waitForDecision("m", "a", "b", "c", "d")
}

// copySparseFrames waits until ids hold every frame of startReplacement.
func (c *testCluster) copySparseFrames(ids ...string) {
	c.arePeersCut.Store(false)
	c.waitForSummary(func(held *record.Summary) bool {
		for _, id := range ids {
			c.nodes[id].repairer.Request("m")
		}
		return fmt.Sprint(held.GetEpoch(1).Frames) == "[{1 15} {21 30} {41 50}]"
	}, ids...)
}

func TestSavedFramesSurviveAnyCrashDuringAReplacement(t *testing.T) {
	t.Parallel()
	steps := []struct {
		name string
		run  func(*testCluster)
	}{
		{"before_the_ledger", func(*testCluster) {}},
		{"after_the_fence", (*testCluster).openAndFence},
		{"after_the_decision", (*testCluster).decideReplacement},
		{"after_the_copy", func(c *testCluster) { c.copySparseFrames("b", "c", "d") }},
		{"after_retirement", func(c *testCluster) {
			c.updateMatch("m", func(match *cluster.MatchRecord) {
				match.RetiringArchives, match.RetiredArchives, match.Version = nil, []string{"a"}, match.Version+1
			})
		}},
	}
	for index, last := range steps {
		for _, crashed := range []string{"a", "b", "c", "d"} {
			t.Run(last.name+"/"+crashed, func(t *testing.T) {
				c := startReplacement(t)
				for _, step := range steps[:index+1] {
					step.run(c)
				}
				c.cutPower(crashed)
				c.requireReplay("m", sparseReplay)
				c.isDriverPaused.Store(false)
				c.arePeersCut.Store(false)
				c.openWriter(c.getMatch("m").Assignment, 50).appendFrames(51, 60).waitForState("[{51 60}]")
				c.requireReplay("m", "map[1:[{1 15} {21 30} {41 60}]] [{1 16 20} {1 31 40}] complete")
			})
		}
	}
}

// Node b may hold the only copy of a frame that the other disk has lost.
func TestReplacementNeedsEveryHolderAfterALostDisk(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		node         string
		isRolledBack bool
	}{"emptied_predecessor": {"a", false}, "restored_predecessor": {"a", true}, "emptied_replacement": {"d", false}} {
		t.Run(name, func(t *testing.T) {
			c := startReplacement(t)
			disk := archivetest.NewDisk()
			if test.isRolledBack {
				disk = c.nodes[test.node].disk.CloneAfterPowerLoss(nil)
			}
			c.storeFrames(51, 55, test.node, "b")
			c.openAndFence()
			c.cutPower("b", test.node)
			c.startNode(test.node, disk)
			c.isDriverPaused.Store(false)
			time.Sleep(observationPeriod)
			if match := c.getMatch("m"); !match.NeedsDecision() || c.coordinatorNodes.QueryRecording(t.Context(), &match).Err == nil {
				t.Errorf("a, c and d prove that frames are absent; the ledgers are %+v", match.Ledgers)
			}
			c.arePeersCut.Store(false)
			c.restorePower("b")
			c.waitForDecision("m")
			c.requireReplay("m", "map[1:[{1 15} {21 30} {41 55}]] [{1 16 20} {1 31 40}] complete")
		})
	}
}

// Only a and its replacement d have frames 26 to 45, and the fence reaches only b and c.
func TestReplacementAndItsPredecessorAreNoQuorum(t *testing.T) {
	t.Parallel()
	for voter, hasNextLedger := range map[string]bool{"a": false, "d": true} {
		t.Run("voter="+voter, func(t *testing.T) {
			c := startWithoutRepair(t, 25)
			c.startNode("d", archivetest.NewDisk())
			c.isDriverPaused.Store(true)
			if c.replaceNode("m", "a", "d"); hasNextLedger {
				c.decideReplacement()
			}
			c.storeFrames(26, 45, "a")
			c.storeFrames(1, 45, "d")
			c.requireLastListedFrame(20)
			revealPredecessor, revealReplacement := c.hideNode("a"), c.hideNode("d")
			c.isDriverPaused.Store(false)
			testenv.Must(c.fenceEpoch("m"))(t)
			c.grantEpoch("m", time.Minute)
			c.waitForDecision("m", "b", "c")
			revealPredecessor()
			revealReplacement()
			c.waitForReplay("m", "map[1:[{1 25}]] [] complete")
		})
	}
}

func TestSavingContinuesThroughAReplacementWhileAnotherNodeIsDown(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, "a", "c")
	c.cutPower("b")
	w.MergeReplicaSet(replacementSet) // no ledger names d yet
	w.appendFrames(11, 20).waitForState("[{1 20}]")
	testenv.WaitUntil(t, testTimeout, w.CheckQuorum)
	c.replaceNode("m", "a", "d")
	w.appendFrames(21, 30).waitForState("[{1 30}]")
	c.waitForDecision("m", "c", "d")
	c.cutPower("a")
	w.appendFrames(31, 40).waitForState("[{1 40}]")
	c.requireReplay("m", "map[1:[{1 40}]] [] complete")
}

func TestPredecessorFillsTheVacancyOfARemovedNode(t *testing.T) {
	c := startReplacement(t)
	c.openAndFence()
	c.cutPower("b")
	c.removedNodes.Store("b", nil)
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Archives, match.RetiringArchives, match.Version = []string{"d", "a", "c"}, nil, match.Version+1
	})
	c.requireReplay("m", sparseReplay)
	c.isDriverPaused.Store(false)
	c.copySparseFrames("a", "c", "d")
	c.waitForDecision("m", "a", "c", "d")
	c.requireReplay("m", sparseReplay)
}

func TestSavingContinuesThroughARestartAndAReplacementWhileAnotherDiskHangs(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, nodeIDs...)
	c.cutPower("a")
	c.nodes["b"].disk.SyncMutex.Lock()
	defer c.nodes["b"].disk.SyncMutex.Unlock()
	c.replaceNode("m", "a", "d")
	c.restorePower("a")
	w.appendFrames(11, 20).waitForState("[{1 20}]")
}

// A snapshot of unknown age cannot deny the frames that two removed nodes may have saved.
func TestReturnedDiskProvesNoAbsence(t *testing.T) {
	c := startWithoutRepair(t, 10)
	c.startNode("snapshot", c.nodes["a"].disk.CloneAfterPowerLoss(nil))
	c.isDriverPaused.Store(true)
	c.addHolder("m", "snapshot")
	for removed, added := range map[string]string{"a": "d", "b": "e"} {
		c.cutPower(removed)
		c.startNode(added, archivetest.NewDisk())
		c.removeNode("m", removed, added)
	}
	c.isDriverPaused.Store(false)
	if epoch := new(c.waitForDecision("m").Decision).GetEpoch(1); !epoch.HasLostTail {
		t.Errorf("the decision is %+v; expected a lost tail", epoch)
	}
}

func TestReplacementVotesBeforeItHasCopiedAnything(t *testing.T) {
	c := startReplacement(t)
	c.openAndFence()
	c.cutPower("b")
	c.openWriter(c.getMatch("m").Assignment, 50).appendFrames(51, 60).waitForState("[{51 60}]")
	c.waitForSummary(func(held *record.Summary) bool { return fmt.Sprint(held.GetEpoch(1).Frames) == "[{51 60}]" }, "d")
}

func TestNodesTellAnOriginTheirLaterLedger(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	c.isOriginIsolated = true
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.replaceNode("m", "a", "d")
	c.waitForDecision("m", "a", "b", "c", "d")
	c.cutPower("a", "b")
	w.appendFrames(11, 20).waitForState("[{1 20}]")
}

// The origin and a are cut from the coordinators, which have removed a. The origin reaches only a and c.
func TestIsolatedOriginCountsNoVoteOfARemovedNode(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	assignment := c.grantEpoch("m", 0)
	c.startIsolatedOrigin()
	c.startNode("d", archivetest.NewDisk())
	w := c.openWriter(assignment, 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.removeNode("m", "a", "d")
	c.waitForDecision("m", "b", "c", "d")
	w.appendFrames(11, 20).requireUnchangedState("[{1 10}]")
}

// The replacement d has never run, so no ledger can have two of the new nodes.
func TestPredecessorVotesUntilTheNextLedgerHasAQuorum(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.cutPower("b")
	c.replaceNode("m", "a", "d")
	w.MergeReplicaSet(replacementSet)
	time.Sleep(observationPeriod)
	w.appendFrames(11, 20).waitForState("[{1 20}]")
	testenv.WaitUntil(t, testTimeout, w.CheckQuorum)
	waitForFastNodes := func(expected int) {
		testenv.WaitUntil(t, testTimeout, func() error {
			if actual := c.replicator.CountFastNodes(replicator.ListCurrentNodes(c.getMatch("m").ReplicaSet), false); actual != expected {
				return fmt.Errorf("%d nodes of the match are fast; expected %d", actual, expected)
			}
			return nil
		})
	}
	waitForFastNodes(2)
	c.cutPower("a")
	waitForFastNodes(1)
	testenv.RequireErrorContains(t, w.CheckQuorum(), "1 of 3 are available")
}
