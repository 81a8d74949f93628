//go:build knownbugs

package catalog

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugBP46EtcdSnapshotForgetsARemoval(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	snapshotRecord := store.Node{Node: cluster.Node{ID: "a4", Role: cluster.RoleArchive, InternalURL: "http://a4.invalid"}}
	testenv.RequireNoError(t, f.Store.PutNode(t.Context(), snapshotRecord))
	f.storeOldRemovals("a4")
	testenv.RequireNoError(t, f.syncTombstones(t.Context()))
	var failures []string
	if !f.Store.IsRemovedArchive("a4") {
		failures = append(failures, "the removed node a4 is listed again")
	}
	knownbug.Bug{ID: "BP46", Symptom: "is listed again"}.ExpectFailures(t, failures)
}
