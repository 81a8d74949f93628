//go:build knownbugs

package catalog

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The nodes have a backup of video from before the match's end, and the cluster has another directory.
func TestKnownBugWA382CoordinatorWithoutAnObjectStoreImportsOutdatedCopies(t *testing.T) {
	t.Parallel()
	f := newMovingFixture(t)
	moved := f.moveMatch("final", holderIDs...)
	f.directory = bucket.NewDirectory()
	f.startEtcd(largeQuota)
	f.openTier()
	f.requireRestore(moved.live)
	f.requireRecording(moved, "the restore")
	f.Objects = nil // as without --object-store
	testenv.RequireNoError(t, f.ImportMatches(t.Context()))
	var failures []string
	if lookup, err := f.LookUpMatch(t.Context(), "final"); err != nil {
		testenv.RequireCode(t, err, protocol.CodeUnavailable)
	} else if lookup.Revision != 0 && !lookup.IsFinished() {
		failures = append(failures, fmt.Sprintf("the moved match has the state %s", lookup.State))
	}
	knownbug.Bug{ID: "WA382", Symptom: `^the moved match has the state live$`}.ExpectFailures(t, failures)
}
