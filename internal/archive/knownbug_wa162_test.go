//go:build knownbugs

package archive

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA162MatchThatResumesBeforeTwoIndexesAreRebuiltReportsALoss(t *testing.T) {
	c := startCluster(t, Config{})
	c.interruptMatch("m")
	for _, id := range []string{"a", "b"} {
		c.nodes[id].stop()
		testenv.RequireNoError(t, c.nodes[id].disk.RemoveAll(archivetest.Directory+"/index"))
	}
	c.updateMatch("m", func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchLive, false, time.Time{}
	})
	c.restorePower("a", "b")
	c.waitForRepair("m", 5, nodeIDs...)
	knownbug.Bug{ID: "WA162", Symptom: `^map\[1:\[\{1 5\}\]\] .* data_loss$`}.ExpectFailures(t, c.listReplayFailures("map[1:[{1 5}]] [] complete"))
}
