package catalog

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// storeOldRemovals gives node a3 the tombstones of removals that etcd has lost.
func (f *fixture) storeOldRemovals(ids ...string) {
	for _, id := range ids {
		testenv.RequireNoError(f.t, f.StoreTombstones(f.t.Context(), "a3", []cluster.MatchKey{formatRemovalKey(id)}))
	}
}

// requireImportedRemovals makes every node but a3 unheard, including a4, and compares the IDs that are then removed.
func (f *fixture) requireImportedRemovals(expected ...string) {
	f.t.Helper()
	for _, id := range holderIDs {
		delete(f.summaries, id)
	}
	testenv.RequireNoError(f.t, f.RegisterNodes(f.t.Context(), append([]string{"a4"}, holderIDs...)))
	testenv.RequireNoError(f.t, f.syncTombstones(f.t.Context()))
	if actual := f.listArchiveIDs(isRemoved); !slices.Equal(actual, expected) {
		f.t.Errorf("removed nodes = %v, expected %v", actual, expected)
	}
}

func TestOldRemovalDoesNotApplyToAHolderOfAMatch(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.storeOldRemovals("a0", "a1", "a4")
	f.saveEpoch(cluster.NewMatchKey("final", firstTime), 1, cluster.ReplicaSet{Archives: []string{"a0", "a1", "a3"}})
	f.requireImportedRemovals("a4")
}

func TestOldRemovalDoesNotApplyToAReusedIDWhoseMatchesAreUnknown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.storeOldRemovals("a0", "a1", "a2", "a4")
	testenv.RequireNoError(t, f.syncTombstones(t.Context()))
	f.saveMatch("final")
	f.requireImportedRemovals("a4")
}

func TestRemovalInABackupDoesNotApplyToAReusedID(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.storeOldRemovals("a0", "a4")
	testenv.RequireNoError(t, f.syncTombstones(t.Context()))
	delete(f.summaries, "a0")
	testenv.RequireNoError(t, f.RestoreRemovals(t.Context(), []string{"a0", "a4"}))
	if removed, down := f.listArchiveIDs(isRemoved), f.listArchiveIDs(isUnheard); !slices.Equal(removed, []string{"a4"}) || !slices.Equal(down, []string{"a0"}) {
		t.Errorf("removed nodes = %v and unheard nodes = %v, expected [a4] and [a0]", removed, down)
	}
}
