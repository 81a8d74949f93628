//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugHG29UnfinishedMatchNeedsItsThirdNodeAfterARestart(t *testing.T) {
	c := startCluster(t, Config{})
	c.startEpoch("m", 0).appendFrames(1, 10).waitForState("[{1 10}]").Close()
	c.cutPower(nodeIDs...)
	c.restorePower("a", "b")
	failures := c.listReplayFailures("map[1:[{1 10}]] [] complete")
	if _, err := c.fenceEpoch("m"); err != nil {
		failures = append(failures, err.Error())
	}
	bug := knownbug.Bug{ID: "HG29", Symptom: `^map\[1:\[\{1 10\}\]\] \[\] unavailable$|^too few reconciled archive nodes`}
	bug.ExpectFailures(t, failures)
}
