package gateway

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// setSnapshot gives f a snapshot of age in which match "final" is live.
func (f *fixture) setSnapshot(age time.Duration) {
	match := snapshot.Match{Route: "route"}
	match.Match, match.State = "final", protocol.MatchLive
	relays := snapshot.Relays{Members: []snapshot.Member{{Node: f.runtime.Self}}, Loads: []snapshot.Load{{}}}
	update := &snapshot.Update{IsFull: true, Relays: relays, Matches: []snapshot.Match{match}}
	testenv.RequireNoError(f.t, f.applyUpdate(update, clock.Now()-age))
}

type endpointStatuses struct{ list, description, ticket, readiness int }

func (f *fixture) waitForStatuses(expected endpointStatuses) {
	f.t.Helper()
	token := f.mintToken(auth.ScopeWatch)
	testenv.WaitUntil(f.t, 20*time.Second, func() error {
		f.updatePartitionState(f.t.Context())
		actual := endpointStatuses{
			f.sendRequest(http.MethodGet, "/v1/matches", token, ""),
			f.sendRequest(http.MethodGet, "/v1/matches/final", token, ""),
			f.sendRequest(http.MethodPost, "/v1/matches/final/watch", token, ""),
			f.sendRequest(http.MethodGet, "/readyz", "", ""),
		}
		if actual != expected {
			return fmt.Errorf("statuses = %+v, expected %+v", actual, expected)
		}
		return nil
	})
}

// The coordinators may have deleted the match and reused its ID since the snapshot.
func TestTicketFromAStaleSnapshotIsMarked(t *testing.T) {
	for age, expected := range map[time.Duration]bool{-time.Minute: false, time.Minute: true} {
		f := newFixture(t)
		f.setSnapshot(age)
		request, response := httptest.NewRequest(http.MethodPost, "/v1/matches/final/watch", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+f.mintToken(auth.ScopeWatch))
		f.ServeHTTP(response, request)
		var ticket protocol.Ticket
		testenv.RequireNoError(t, json.Unmarshal(response.Body.Bytes(), &ticket))
		if ticket.Route != "route" || ticket.Stale != expected {
			t.Errorf("snapshot age %v gave ticket %+v; expected stale = %t", age, ticket, expected)
		}
	}
}

func TestStaleSnapshotGivesOnlyTicketsAndOnlyWithoutACurrentPeer(t *testing.T) {
	f, peer := newFixture(t), newFixture(t)
	peer.setSnapshot(time.Minute)
	peerMux := http.NewServeMux()
	peerMux.Handle("/readyz", peer)
	peerMux.HandleFunc("/v1/", func(w http.ResponseWriter, _ *http.Request) { httpapi.WriteJSON(w, forwardedStatus, forwardedBody) })
	f.setMembers(
		cluster.Node{ID: "peer", Role: cluster.RoleRelay, PublicURL: f.startServer(peerMux).URL},
		cluster.Node{ID: "origin", Role: cluster.RoleOrigin, InternalURL: f.startServer(nil).URL},
	)
	f.coordinatorServer.Close()
	f.setSnapshot(time.Minute)
	f.waitForStatuses(endpointStatuses{http.StatusServiceUnavailable, http.StatusServiceUnavailable, http.StatusOK, http.StatusOK})
	peer.setSnapshot(-time.Hour)
	f.waitForStatuses(endpointStatuses{forwardedStatus, forwardedStatus, forwardedStatus, http.StatusOK})
}

func TestIsolatedRelayIsNotReadyAndClosesConnections(t *testing.T) {
	const unavailable = http.StatusServiceUnavailable
	f := newFixture(t)
	f.coordinatorServer.Close()
	f.setSnapshot(time.Minute)
	f.waitForStatuses(endpointStatuses{unavailable, unavailable, unavailable, unavailable})
	response := httptest.NewRecorder()
	f.ServeHTTP(response, httptest.NewRequest(http.MethodPost, "/v1/matches/final/watch", nil))
	if response.Header().Get("Connection") != "close" {
		t.Errorf("headers = %v, expected Connection: close", response.Header())
	}
	f.setSnapshot(-time.Hour)
	f.waitForStatuses(endpointStatuses{http.StatusOK, http.StatusOK, http.StatusOK, http.StatusOK})
}

func TestUpdateFromABacklogIsNotCurrent(t *testing.T) {
	f, log := newFixture(t), snapshot.NewLog(1)
	f.acceptForwardedRequests(func(*http.Request) {})
	f.coordinator.HandleFunc(snapshot.UpdatePath, func(w http.ResponseWriter, request *http.Request) {
		_ = log.Append(&snapshot.Snapshot{})
		w.Header().Set(snapshot.LatestRevisionHeader, "20")
		_, _ = w.Write(log.WaitForUpdate(request.Context(), snapshot.Request{}))
	})
	httpClient := membership.NewHTTPClient(f.runtime.Security.InternalClientTLS(cluster.RoleCoordinator))
	update, currentAt, err := f.fetchUpdate(t.Context(), httpClient, f.internalURL, nil)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, f.applyUpdate(update, currentAt))
	if status := f.sendRequest(http.MethodGet, "/v1/matches", f.mintToken(auth.ScopeWatch), ""); status != forwardedStatus {
		t.Errorf("status %d, expected %d", status, forwardedStatus)
	}
}
