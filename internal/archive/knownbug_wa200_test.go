//go:build knownbugs

package archive

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// Only a and its replacement d have frames 26 to 45, and the seal reaches only b and c.
func TestKnownBugWA200SealWithdrawsFramesThatOnlyAReplacementAndItsPredecessorHold(t *testing.T) {
	c := startWithoutRepair(t, 25)
	c.startNode("d", archivetest.NewDisk())
	c.updateMatch("m", func(match *cluster.MatchRecord) { match.ReplicaSet = replacementSet })
	c.storeFrames(26, 45, "a")
	c.storeFrames(1, 45, "d")
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	testenv.WaitUntil(t, testTimeout, func() error { // a listing can omit the answer of a slow node
		index, err := recording.GetIndex(t.Context(), "")
		if err == nil && len(index.Segments) != 4 {
			return fmt.Errorf("the segments are %+v; expected 4, through frame 40", index.Segments)
		}
		return err
	})
	revealPredecessor, revealReplacement := c.hideNode("a"), c.hideNode("d")
	testenv.Must(c.fenceEpoch("m"))(t)
	revealPredecessor()
	revealReplacement()
	knownbug.Bug{ID: "WA200", Symptom: `^\Qmap[1:[{1 25}]] [] complete\E$`}.ExpectFailures(t, c.listReplayFailures("map[1:[{1 45}]] [] complete"))
}
