package archive

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// sparseReplay is that of startReplacement's match. Only nodes that can prove the gap replay the frames after it.
const sparseReplay = "map[1:[{1 15} {21 30} {41 50}]] [{1 16 20} {1 31 40}] complete"

// replacementSet says that d replaces a.
var replacementSet = cluster.ReplicaSet{
	Archives: []string{"d", "b", "c"}, RetiringArchives: []string{"a"}, Version: 1,
}

// startReplacement returns a cluster that repairs only on request. Each pair of a, b and c has saved frames
// of the live match m that the third lacks, and the record says that d replaces a.
func startReplacement(t *testing.T) *testCluster {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.startNode("d", archivetest.NewDisk())
	for _, pair := range [][]string{{"a", "b"}, {"b", "c"}} { // a node that connects late gets no saved frame
		testenv.WaitUntil(t, testTimeout, func() error { return c.replicator.CheckQuorum(pair) })
	}
	assignment := cluster.Assignment{Match: "m", Epoch: 1, ReplicaSet: cluster.ReplicaSet{Archives: nodeIDs}}
	writer := c.openWriter(assignment, 0).appendFrames(1, 10).waitForState("[{1 10}]")
	for _, id := range nodeIDs {
		testenv.WaitUntil(t, testTimeout, func() error {
			if held, _ := c.nodes[id].store.GetSummary("m"); held.GetLastFrame().Sequence < 10 {
				return fmt.Errorf("%s holds %+v", id, held)
			}
			return nil
		})
	}
	for _, step := range []struct {
		pair        []string
		first, last uint32
		expected    string
	}{
		{[]string{"a", "b"}, 11, 15, "[{1 15}]"},
		{[]string{"b", "c"}, 21, 30, "[{1 15} {21 30}]"},
		{[]string{"a", "c"}, 41, 50, "[{1 15} {21 30} {41 50}]"},
	} {
		writer.MergeReplicaSet(cluster.ReplicaSet{Archives: step.pair})
		writer.appendFrames(step.first, step.last).waitForState(step.expected)
	}
	writer.Close()
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.Assignment, match.State = assignment, "live"
		match.ReplicaSet = replacementSet
	})
	return c
}

/* UNPORTED
func (c *testCluster) getTrust(id string) record.Trust {
	return testenv.Must(c.nodes[id].store.GetTrust("m", c.getMatch("m").ReplicaSet))(c.t)
}
*/

/* UNPORTED
func (c *testCluster) reconcileReplacement() {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, func() error {
		c.nodes["d"].repairer.Request("m")
		if trust := c.getTrust("d"); trust != record.TrustFull {
			return fmt.Errorf("d has trust %d", trust)
		}
		return nil
	})
}
*/

// fencePredecessor does what d does between its two copies.
func (c *testCluster) fencePredecessor() {
	manifest := record.NewManifest("m", record.Manifest{ReplicaSet: c.getMatch("m").ReplicaSet})
	testenv.RequireNoError(c.t, c.nodes["a"].store.Merge(c.t.Context(), manifest))
}

/* UNPORTED
func TestSavedFramesSurviveAnyCrashDuringAReplacement(t *testing.T) {
	t.Parallel()
	for moment, advance := range map[string]func(*testCluster){
		"before_the_copy": func(*testCluster) {},
		"after_the_fence": (*testCluster).fencePredecessor,
		"after_the_copy":  (*testCluster).reconcileReplacement,
		"after_retirement": func(c *testCluster) {
			c.reconcileReplacement()
			c.updateMatch("m", func(match *cluster.MatchRecord) {
				match.ReplicaSet = cluster.ReplicaSet{Archives: match.Archives, RetiredArchives: []string{"a"}, Version: 2}
			})
		},
	} {
		for _, crashed := range []string{"a", "b", "c", "d"} {
			t.Run(moment+"/"+crashed, func(t *testing.T) {
				c := startReplacement(t)
				advance(c)
				c.cutPower(crashed)
				c.requireReplay("m", sparseReplay)
				if crashed == "b" || crashed == "c" {
					c.reconcileReplacement()
				}
				c.openWriter(c.getMatch("m").Assignment, 50).appendFrames(51, 60).waitForState("[{51 60}]")
				c.requireReplay("m", "map[1:[{1 15} {21 30} {41 60}]] [{1 16 20} {1 31 40}] complete")
			})
		}
	}
}
*/

/* UNPORTED
func TestReplacementNeedsEveryHolderAfterALostDisk(t *testing.T) {
	t.Parallel()
	for _, wiped := range []string{"a", "d"} {
		t.Run(wiped, func(t *testing.T) {
			c := startReplacement(t)
			c.fencePredecessor()
			c.cutPower("b", wiped)
			c.startNode(wiped, archivetest.NewDisk())
			c.nodes["d"].repairer.Request("m")
			time.Sleep(observationPeriod)
			if trust := c.getTrust("d"); trust != record.TrustNone {
				t.Errorf("d has trust %d, although b may hold the only copy of a frame that %s lost", trust, wiped)
			}
			if _, _, isFinal := c.coordinatorNodes.QueryMatch(t.Context(), new(c.getMatch("m"))); isFinal {
				t.Error("a, c and d prove that frames are absent")
			}
		})
	}
}
*/

/* UNPORTED
func TestPredecessorAndReplacementAreOneVoter(t *testing.T) {
	set := replacementSet
	// a has answered before the fence, and d after it.
	replicas := []nodeapi.Replica{{Node: "a", Trust: record.TrustFull}, {Node: "d", Trust: record.TrustFull}}
	if nodeapi.CanProveAbsence(set, replicas) {
		t.Error("a and d prove the absence of a frame that b and c may have saved")
	}
}
*/

/* UNPORTED
func TestPredecessorThatFillsAVacancyStillAnswersForItsReplacement(t *testing.T) {
	c := startReplacement(t)
	c.cutPower("b")
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.ReplicaSet = cluster.ReplicaSet{
			Archives: []string{"d", "a", "c"}, Version: 2, AddedArchives: []string{"d", "a"},
			AddedVersions: map[string]uint32{"d": 1, "a": 2}, Predecessors: map[string]string{"d": "a"},
		}
	})
	c.requireReplay("m", sparseReplay)
	c.reconcileReplacement()
	c.requireReplay("m", sparseReplay)
}
*/

func TestRestartedPredecessorKeepsVotingWhileAnotherDiskHangs(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, nodeIDs...)
	c.cutPower("a")
	c.nodes["b"].disk.SyncMutex.Lock()
	defer c.nodes["b"].disk.SyncMutex.Unlock()
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReplicaSet = replacementSet })
	c.restorePower("a")
	time.Sleep(nodeapi.ResponseTimeout + observationPeriod) // an attempt of d must not end the votes of a
	w.appendFrames(11, 20).waitForState("[{1 20}]")
}

/* UNPORTED
func TestReturnedDiskDoesNotAnswerForAReplacement(t *testing.T) {
	set := cluster.ReplicaSet{
		Archives: []string{"d", "e", "c"}, AddedArchives: []string{"d", "e"}, RetiringArchives: []string{"snapshot"},
		AddedVersions: map[string]uint32{"d": 1, "e": 1}, Version: 2, RecoveredVersion: 2,
	}
	replicas := []nodeapi.Replica{
		{Node: "d", DiskTrust: record.TrustVote}, {Node: "e", DiskTrust: record.TrustVote},
		{Node: "c", Trust: record.TrustVote}, {Node: "snapshot", Trust: record.TrustVote},
	}
	if nodeapi.CanProveAbsence(set, replicas) {
		t.Error("a snapshot of unknown age proves the absence of a frame that two removed nodes may have saved")
	}
}
*/

/* UNPORTED
func TestPredecessorVotesInTheNewSetUntilItsReplacementDoes(t *testing.T) {
	c := startCluster(t, Config{})
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10)
	c.waitForRepair("m", 10, "a", "c")
	c.cutPower("b")
	w.MergeReplicaSet(replacementSet) // d copies nothing while the record does not name it
	w.appendFrames(11, 20).waitForState("[{1 20}]")
	testenv.WaitUntil(t, testTimeout, w.CheckQuorum)
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReplicaSet = replacementSet })
	c.reconcileReplacement()
	w.appendFrames(21, 30).waitForState("[{1 30}]")
	c.cutPower("a")
	c.requireReplay("m", "map[1:[{1 30}]] [] complete")
}
*/

/* UNPORTED
func TestNodesTellAnOriginTheirLaterReplicaSet(t *testing.T) {
	c := startReplacement(t)
	c.reconcileReplacement()
	var version atomic.Uint32
	grant := cluster.Assignment{Match: "m", Epoch: 1, ReplicaSet: cluster.ReplicaSet{Archives: nodeIDs}}
	hooks := replicator.Hooks{OnReplicaSet: func(set cluster.ReplicaSet) { version.Store(set.Version) }}
	c.replicator.Open(grant, testConfig, 50, hooks)
	testenv.WaitUntil(t, testTimeout, func() error {
		if version.Load() != replacementSet.Version {
			return fmt.Errorf("the origin knows version %d", version.Load())
		}
		return nil
	})
}
*/

// Neither node votes between the fence and the end of the second copy.
func TestReplacementCatchesUpBeforeItFencesItsPredecessor(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.startNode("d", archivetest.NewDisk())
	c.storeKeyframes(1, 3, nodeIDs...)
	for _, id := range nodeIDs {
		c.nodes[id].delay.Store(int64(400 * time.Millisecond)) // stands for a long copy
	}
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReplicaSet = replacementSet })
	c.nodes["d"].repairer.Request("m")
	c.waitForSummary(func(held *record.Summary) bool { return !held.IsEmpty() }, "d")
	c.storeKeyframes(4, 9, nodeIDs...)
	c.waitForSummary(func(held *record.Summary) bool { return held.Manifest.Version == 1 }, "a")
	if held := testenv.Must(c.nodes["d"].store.GetSummary("m"))(t); held.GetLastFrame().Sequence != 9 {
		t.Errorf("d has frames up to %d at the fence; expected 9", held.GetLastFrame().Sequence)
	}
}

// The origin and a are cut from the coordinators, which have removed a. The origin reaches only a and c.
/* UNPORTED
func TestIsolatedOriginCountsNoVoteOfARemovedNode(t *testing.T) {
	c := startCluster(t, Config{SweepInterval: time.Hour})
	c.startIsolatedOrigin()
	c.startNode("d", archivetest.NewDisk())
	w := c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]")
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.ReplicaSet = cluster.ReplicaSet{
			Archives: []string{"d", "b", "c"}, Version: 1, AddedArchives: []string{"d"}, AddedVersions: map[string]uint32{"d": 1},
		}
	})
	c.reconcileReplacement()
	w.appendFrames(11, 20).requireUnchangedState("[{1 10}]")
}
*/

// The replacement d has never run.
/* UNPORTED
func TestPredecessorCountsAsAvailableInPlaceOfItsReplacement(t *testing.T) {
	c := startCluster(t, Config{})
	c.cutPower("b")
	testenv.WaitUntil(t, testTimeout, func() error { return c.replicator.CheckSetQuorum(replacementSet) })
	c.cutPower("a")
	testenv.WaitUntil(t, testTimeout, func() error {
		if c.replicator.CheckSetQuorum(replacementSet) == nil {
			return errors.New("c alone is a quorum")
		}
		return nil
	})
}
*/

// The replacement d has never run.
/* UNPORTED
func TestSavingIsNotSlowWhileAPredecessorCompletesTheQuorum(t *testing.T) {
	c := startCluster(t, Config{})
	for _, step := range []struct {
		stoppedNode string
		expected    bool
	}{{"b", false}, {"a", true}} {
		c.cutPower(step.stoppedNode)
		testenv.WaitUntil(t, testTimeout, func() error {
			if actual := c.replicator.IsSetSlow(replacementSet, false); actual != step.expected {
				return fmt.Errorf("after %s has stopped, IsSetSlow = %t", step.stoppedNode, actual)
			}
			return nil
		})
	}
}
*/

// The backup of a ends at frame 5. Nodes c and d have no trust.
/* UNPORTED
func TestRestoredPredecessorProvesNoAbsenceAfterItsTrustedEnd(t *testing.T) {
	end := &protocol.FrameID{Epoch: 1, Sequence: 5}
	replicas := []nodeapi.Replica{
		{Node: "a", Trust: record.TrustVote, TrustedEnd: end}, {Node: "b", Trust: record.TrustVote},
		{Node: "c"}, {Node: "d"},
	}
	for last, expected := range map[uint32]bool{5: true, 10: false} {
		replicas[2].Summary.Epochs = []record.EpochSummary{{Epoch: 1, Frames: record.RangeSet{{First: 1, Last: last}}}}
		if actual := nodeapi.CanProveAbsence(replacementSet, replicas); actual != expected {
			t.Errorf("with frames through %d on c, CanProveAbsence = %t", last, actual)
		}
	}
}
*/
