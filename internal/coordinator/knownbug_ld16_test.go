//go:build knownbugs

package coordinator

import (
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugLD16LateCopyUndoesTheCancellationOfADecommission(t *testing.T) {
	t.Parallel()
	const path = "/v1/nodes/archive-0/decommission"
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 4}, Config{})
	isDecommissioning := func() bool { return f.lastStore.ListNodes()["archive-0"].Decommissioning }
	delayed, deliverCopies := f.newRecordedClient(auth.ScopeAdmin)
	testenv.WaitUntil(t, testTimeout, func() error { return delayed.Call(t.Context(), http.MethodPost, path, auth.AnyMatch, nil) })
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodDelete, path))
	requireEqual(t, "decommissioning after the cancellation", isDecommissioning(), false)
	var failures []string
	if deliverCopies(); isDecommissioning() {
		failures = append(failures, "the node is decommissioning again")
	}
	knownbug.Bug{ID: "LD16", Symptom: "decommissioning again"}.ExpectFailures(t, failures)
}
