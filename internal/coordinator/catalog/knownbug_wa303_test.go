//go:build knownbugs

package catalog

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/s3test"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// etcd is lost, two nodes have disks from before the match's end, and the bucket fails during the import.
func TestKnownBugWA303TwoOldDisksHideAMovedMatchAfterAnOutage(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.moveMatch("final", "a1", "a2")
	f.wipeNodes("a0")
	f.startEtcd(largeQuota)
	f.openTier()
	f.SetFault(s3test.SimulateShutdown)
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	f.SetFault(nil)
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	var failures []string
	if match := f.findMatch(moved.Key()); match.Revision != 0 && match.IsConfirmed() && !match.IsStored() {
		failures = append(failures, "the old copies hide the recording")
	}
	knownbug.Bug{ID: "WA303", Symptom: "hide the recording$"}.ExpectFailures(t, failures)
}
