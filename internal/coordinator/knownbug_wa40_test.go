//go:build knownbugs

package coordinator

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugWA40RestoredCoordinatorAssignsARemovedNodeInAnArchiveOutage(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 1, Relays: 1, Archives: 4}, Config{})
	f.stopAndWaitUntilDead("archive-0")
	f.stopNodes("coordinator-0")
	restoreDisk := f.backUpDisk(0)
	f.startNodes("coordinator-0")
	testenv.WaitUntil(t, testTimeout, func() error {
		return f.callAPI(0, http.MethodDelete, "/v1/nodes/archive-0?accept_data_loss=true", nil)
	})
	f.stopNodes("coordinator-0", "archive-1", "archive-2", "archive-3")
	restoreDisk()
	f.startNodes("coordinator-0")
	var failures []string
	for index := range 20 {
		if match := f.getRecord(0, f.startMatch(0, fmt.Sprint("match-", index)).Match); slices.Contains(match.Archives, "archive-0") {
			failures = append(failures, match.Match+" has the removed node")
		}
	}
	knownbug.Bug{ID: "WA40", Symptom: "has the removed node"}.ExpectFailures(t, failures)
}
