//go:build knownbugs

package gateway

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The coordinators may have deleted the match and reused its ID since the snapshot.
func TestKnownBugWA46RelayWithoutACurrentPeerIssuesStaleTickets(t *testing.T) {
	f := newFixture(t)
	f.setMembers(cluster.Node{ID: "origin", Role: cluster.RoleOrigin, InternalURL: f.startServer(nil).URL})
	f.coordinatorServer.Close()
	f.setSnapshot(time.Minute)
	f.updatePartitionState(t.Context())
	var failures []string
	if status := f.sendRequest(http.MethodPost, "/v1/matches/final/watch", f.mintToken(auth.ScopeWatch), ""); status != http.StatusServiceUnavailable {
		failures = append(failures, fmt.Sprint("the ticket request has status ", status))
	}
	// If its probe of the origin times out, the relay counts as isolated.
	knownbug.Bug{ID: "WA46", Symptom: "status 200$", IsTimingDependent: true}.ExpectFailures(t, failures)
}
