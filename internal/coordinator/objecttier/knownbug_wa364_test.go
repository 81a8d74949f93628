//go:build knownbugs

package objecttier

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/storetest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The coordinators are empty, and the nodes have only their segments, so none of them names the directory.
func TestKnownBugWA364RestoreOfOnlyTheSegmentsDisownsTheDirectory(t *testing.T) {
	f := openMemoryFixture(t)
	f.putReleased("final")
	f.Store, _ = storetest.Start(t, 1<<30)
	f.ListArchives = func() []membership.Report {
		return newReports("- - -", func(load *cluster.Load, _ string) { load.ObjectStore = &cluster.ObjectStoreHealth{} })
	}
	testenv.RequireNoError(t, f.updateDirectories(t.Context()))
	var failures []string
	if owned := testenv.Must(f.Store.ListDirectories(t.Context()))(t); len(owned) == 1 && owned[0] != f.directory {
		failures = append(failures, "the cluster has taken a new directory")
	}
	knownbug.Bug{ID: "WA364", Symptom: "a new directory$"}.ExpectFailures(t, failures)
}
