//go:build knownbugs

package catalog

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugHG50OldRemovalAppliesWhileOnlyDownNodesKnowTheReuse(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.storeOldRemovals("a0")
	testenv.RequireNoError(t, f.StoreTombstones(t.Context(), "a1", []cluster.MatchKey{formatRemovalKey("a0")}))
	f.setDownNodes("a3") // it misses the reuse of a0
	testenv.RequireNoError(t, f.syncTombstones(t.Context()))
	f.saveMatch("final")

	f.setDownNodes()
	for _, id := range holderIDs { // only a backup names them
		delete(f.summaries, id)
	}
	testenv.RequireNoError(t, f.RegisterNodes(t.Context(), holderIDs))
	testenv.RequireNoError(t, f.syncTombstones(t.Context()))
	var failures []string
	if f.Store.IsRemovedArchive("a0") {
		failures = append(failures, "a0 is removed although it holds a match")
	}
	knownbug.Bug{ID: "HG50", Symptom: "^a0 is removed"}.ExpectFailures(t, failures)
}
