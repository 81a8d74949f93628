package archive

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

const shutdownPath = archivetest.Directory + "/shutdown.json"

func (c *testCluster) removeIndexes(ids ...string) {
	for _, id := range ids {
		testenv.RequireNoError(c.t, c.nodes[id].disk.RemoveAll(archivetest.Directory+"/index"))
	}
}

// resumeMatch reverts the catalog's part of interruptMatch.
func (c *testCluster) resumeMatch() {
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchLive, false, time.Time{}
	})
}

func TestMatchThatResumesBeforeTwoIndexesAreRebuiltHasNoLoss(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch()
	for _, id := range []string{"a", "b"} {
		c.nodes[id].stop()
		c.reportLogEnd(id)
		c.removeIndexes(id)
	}
	c.resumeMatch()
	c.restorePower("a", "b")
	c.waitForRepair("m", 5, nodeIDs...)
	c.requireReplay("m", "map[1:[{1 5}]] [] complete")
}

// Node a stops during the interruption. Each case changes what it finds when it rebuilds its index after the match has resumed.
func TestRebuiltIndexTrustsAResumedMatchOnlyAfterItsLatestShutdown(t *testing.T) {
	t.Parallel()
	// storeLaterFrames runs a once more, and returns a copy of its directory from before.
	storeLaterFrames := func(c *testCluster) *archivetest.Disk {
		snapshot := c.nodes["a"].disk.CloneAfterPowerLoss(nil)
		c.restorePower("a")
		c.storeFrames(6, 10, "a")
		c.cutPower("a")
		return snapshot
	}
	for name, test := range map[string]struct {
		change   func(*testCluster)
		expected record.Trust
	}{
		"unchanged": {func(*testCluster) {}, record.TrustVote},
		"start_without_coordinators": {func(c *testCluster) {
			c.isCatalogDown.Store(true)
			c.removeIndexes("a")
			c.restorePower("a")
			c.nodes["a"].stop()
			c.isCatalogDown.Store(false)
		}, record.TrustVote},
		"invalid_file":        {func(c *testCluster) { c.nodes["a"].disk.WriteFile(c.t, shutdownPath, []byte(`{"log_end":`)) }, record.TrustNone},
		"no_reported_log_end": {func(c *testCluster) { c.setLogEnds("a", cluster.LogEnd{}) }, record.TrustNone},
		"report_of_another_disk": {func(c *testCluster) {
			c.setLogEnds("a", c.nodes["a"].store.GetLogEnd(), cluster.LogEnd{Disk: "other"})
		}, record.TrustNone},
		"snapshot_of_the_directory": {func(c *testCluster) {
			snapshot := storeLaterFrames(c)
			c.reportLogEnd("a")
			c.nodes["a"].disk = snapshot
		}, record.TrustNone},
		// The log ends alone would accept this backup.
		"backup_after_unreported_frames": {func(c *testCluster) {
			snapshot, segmentDirectory := storeLaterFrames(c), archivetest.Directory+"/segments"
			testenv.RequireNoError(c.t, c.nodes["a"].disk.RemoveAll(segmentDirectory))
			for path, content := range snapshot.ReadFiles(c.t, segmentDirectory) {
				c.nodes["a"].disk.WriteFile(c.t, path, content)
			}
		}, record.TrustNone},
		"distrusted_before_the_shutdown": {func(c *testCluster) {
			c.restorePower("a")
			held := testenv.Must(c.nodes["a"].store.GetSummary("m"))(c.t)
			c.nodes["a"].store.TrackInterruption("m", &held)
			testenv.RequireNoError(c.t, c.nodes["a"].store.DistrustMatch("m"))
			c.nodes["a"].stop()
			c.reportLogEnd("a")
		}, record.TrustNone},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.interruptMatch()
			for _, id := range nodeIDs { // without its peers, a cannot reconcile
				c.nodes[id].stop()
			}
			c.reportLogEnd("a")
			test.change(c)
			c.removeIndexes("a")
			c.resumeMatch()
			c.restorePower("a")
			if actual := testenv.Must(c.nodes["a"].store.GetTrust("m", c.getMatch("m").ReplicaSet))(t); actual != test.expected {
				t.Errorf("the trust is %d; expected %d", actual, test.expected)
			}
		})
	}
}
