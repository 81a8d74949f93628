package catalog

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// storeOldRemovals gives node a3 the tombstones of removals that etcd has lost.
func (f *fixture) storeOldRemovals(ids ...string) {
	for _, id := range ids {
		testenv.RequireNoError(f.t, f.StoreTombstones(f.t.Context(), "a3", []cluster.MatchKey{formatRemovalKey(id)}))
	}
}

// requireImportedRemovals makes every node but a3 silent, including a4, and compares the IDs that are then removed.
func (f *fixture) requireImportedRemovals(expected ...string) {
	f.t.Helper()
	for _, id := range holderIDs {
		delete(f.summaries, id)
	}
	testenv.RequireNoError(f.t, f.RegisterNodes(f.t.Context(), append([]string{"a4"}, holderIDs...), nil))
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
	testenv.RequireNoError(t, f.RestoreRemovals(t.Context(), []string{"a0", "a4"}, nil))
	if removed, down := f.listArchiveIDs(isRemoved), f.listArchiveIDs(isPresent); !slices.Equal(removed, []string{"a4"}) || !slices.Equal(down, []string{"a0"}) {
		t.Errorf("removed nodes = %v and silent nodes = %v, expected [a4] and [a0]", removed, down)
	}
}

// removeNode stores the removal of id, whose disk is "old", on the nodes that are up, and then loses etcd.
func (f *fixture) removeNode(id string) {
	removed := store.Node{Node: cluster.Node{ID: id, Role: cluster.RoleArchive}, Removed: true, LogEnd: cluster.LogEnd{Disk: "old"}}
	testenv.RequireNoError(f.t, f.Store.PutNode(f.t.Context(), removed))
	testenv.RequireNoError(f.t, f.StoreRemovals(f.t.Context()))
	f.startEtcd(largeQuota)
}

func TestRemovalAppliesOnlyToItsDisk(t *testing.T) {
	t.Parallel()
	for disk, expected := range map[string]bool{"old": true, "new": false} {
		for source, addNode := range map[string]func(*fixture) error{
			"backup": func(f *fixture) error {
				return f.RegisterNodes(t.Context(), []string{"a4"}, map[string]string{"a4": disk})
			},
			"snapshot of etcd": func(f *fixture) error {
				node := cluster.Node{ID: "a4", Role: cluster.RoleArchive, InternalURL: "http://a4.invalid"}
				return f.Store.PutNode(t.Context(), store.Node{Node: node, LogEnd: cluster.LogEnd{Disk: disk}})
			},
		} {
			f := newFixture(t, largeQuota)
			f.removeNode("a4")
			testenv.RequireNoError(t, addNode(f))
			testenv.RequireNoError(t, f.syncTombstones(t.Context()))
			if actual := f.Store.IsRemovedArchive("a4"); actual != expected {
				t.Errorf("with the %s disk in a %s, a4 is removed: %t; expected %t", disk, source, actual, expected)
			}
		}
	}
}

// sendHeartbeat reports disk as that of node a4.
func (f *fixture) sendHeartbeat(disk string) error {
	status := cluster.NodeStatus{Node: cluster.Node{ID: "a4"}}
	status.Load.Archive = &cluster.ArchiveHealth{LogEnd: cluster.LogEnd{Disk: disk}}
	return f.CheckNodeAdmitted(f.t.Context(), &status)
}

// The snapshot may predate the removal, or follow a reuse of the ID that no running node knows of.
func TestRemovalWithoutADiskAppliesToASnapshotUntilTheNodeReturns(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	f.storeOldRemovals("a4", "a5")
	logEnd := cluster.LogEnd{Disk: "disk", Offset: 100}
	for _, id := range []string{"a4", "a5"} {
		node := cluster.Node{ID: id, Role: cluster.RoleArchive, InternalURL: "http://" + id + ".invalid"}
		testenv.RequireNoError(t, f.Store.PutNode(t.Context(), store.Node{Node: node, LogEnd: logEnd}))
	}
	key := cluster.NewMatchKey("final", firstTime)
	f.addRecords([]string{"a0", "a1"}, record.NewEpoch(key, 1, &record.Descriptor{
		ReplicaSet: cluster.ReplicaSet{Archives: []string{"a0", "a1", "a5"}},
	}))
	for range 2 { // the second pass stores the imported removal's tombstones
		testenv.RequireNoError(t, f.syncTombstones(t.Context()))
	}
	if removed := f.listArchiveIDs(isRemoved); !slices.Equal(removed, []string{"a4"}) {
		t.Errorf("removed nodes = %v, expected only a4, which holds no match", removed)
	}
	batch := importBatch{Catalog: f.Catalog, nodes: f.listComparisons()}
	if disks := batch.listRemovedDisks(t.Context(), "a4"); len(disks) > 0 {
		t.Errorf("tombstones name the disks %v, which may never have been removed", disks)
	}
	testenv.RequireNoError(t, f.sendHeartbeat("disk"))
	if stored := f.Store.ListNodes()["a4"]; stored.Removed || stored.LogEnd != logEnd {
		t.Errorf("after its heartbeat, a4 is %+v; expected it to be present with log end %+v", stored, logEnd)
	}
}

func TestRemovalThatTheEarlierReleaseHasImportedIsRevokedByAHeartbeat(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	stored := store.Node{Node: cluster.Node{ID: "a4", Role: cluster.RoleArchive}, Removed: true, ChangeID: "of an operator"}
	testenv.RequireNoError(t, f.Store.PutNode(t.Context(), stored))
	testenv.RequireCode(t, f.sendHeartbeat("disk"), protocol.CodeForbidden)
	stored = f.Store.ListNodes()["a4"]
	stored.ChangeID = ""
	testenv.RequireNoError(t, f.Store.PutNode(t.Context(), stored))
	testenv.RequireNoError(t, f.sendHeartbeat("disk"))
}

// The backup predates the reuse of the ID, and no running node knows of that.
func TestImportedRemovalIsRevokedByAHeartbeatFromAnotherDisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, largeQuota)
	testenv.RequireNoError(t, f.RestoreRemovals(t.Context(), []string{"a4"}, map[string]string{"a4": "old"}))
	testenv.RequireCode(t, f.sendHeartbeat(""), protocol.CodeForbidden)
	testenv.RequireCode(t, f.sendHeartbeat("old"), protocol.CodeForbidden)
	testenv.RequireNoError(t, f.sendHeartbeat("new"))
	stored := f.Store.ListNodes()["a4"]
	if stored.Removed {
		t.Error("a4 is still removed")
	}
	stored.Removed = true // by an operator
	testenv.RequireNoError(t, f.Store.PutNode(t.Context(), stored))
	testenv.RequireCode(t, f.sendHeartbeat("third"), protocol.CodeForbidden)
}
