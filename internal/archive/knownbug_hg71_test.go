//go:build knownbugs

package archive

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugHG71FullNodeWithoutBallastBlocksANewDisk(t *testing.T) {
	c := startWithFullNode(t)
	testenv.RequireNoError(t, c.nodes["a"].disk.Remove(archivetest.Directory+"/ballast"))
	c.nodes["b"].stop()
	c.startNode("b", archivetest.NewDisk())
	time.Sleep(time.Second)
	var failures []string
	if c.getTrust("b") == record.TrustNone {
		failures = append(failures, "b does not vote")
	}
	knownbug.Bug{ID: "HG71", Symptom: "does not vote"}.ExpectFailures(t, failures)
}
