//go:build knownbugs

package coordinator

import (
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugHG60CoordinatorThatCrashedInItsRejoinCannotVote(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	f.requireMatchesEverywhere("a")
	f.stopNodes("coordinator-1")
	// Coordinator 1 asks for a new identity, and crashes before it has a log.
	peerClient := httpapi.NewClient(f.loadSecurity(cluster.RoleCoordinator).InternalClientTLS(cluster.RoleCoordinator))
	defer peerClient.CloseIdleConnections()
	testenv.WaitUntil(t, testTimeout, func() error {
		return httpapi.CallJSON(t.Context(), peerClient, http.MethodPost,
			f.formatInternalURL("/internal/v1/etcd/replace"), map[string]string{"url": f.internalURLs[1]}, nil)
	})
	f.stopNodes("coordinator-2")
	f.waitForQuorum(0, false)
	f.startNodes("coordinator-1")
	time.Sleep(quorumObservationPeriod)
	var failures []string
	if !f.getStatus(0).HasQuorum {
		failures = append(failures, "two running coordinators have no quorum")
	}
	knownbug.Bug{ID: "HG60", Symptom: "no quorum$"}.ExpectFailures(t, failures)
}
