//go:build knownbugs

package coordinator

import (
	"net/http"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugWA52ScheduleLosesItsKeyWhileTwoArchiveNodesStayDown(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 3}, Config{})
	testenv.RequireNoError(t, f.callUntilFinal(http.MethodPost, "/v1/matches/final/schedule"))
	scheduledKey := f.getRecord(0, "final").Key()
	f.waitForCondition("the addresses are stored", func() bool { return f.hasSnapshotOf(0, "archive-0") && f.hasSnapshotOf(0, "archive-1") })
	f.stopNodes("coordinator-0", "archive-0", "archive-1")
	f.startNodes("coordinator-0")
	var failures []string
	if f.startMatch(0, "final"); f.getRecord(0, "final").Key() != scheduledKey {
		failures = append(failures, "the match has another key than its waiting viewers")
	}
	knownbug.Bug{ID: "WA52", Symptom: "has another key"}.ExpectFailures(t, failures)
}
