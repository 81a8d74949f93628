package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestStaleAnswersHaveTheHeaderWhoeverGivesThem(t *testing.T) {
	f := newFixture(t)
	f.coordinator.HandleFunc(snapshot.ForwardPrefix+"/", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(protocol.StaleHeader, "true")
		httpapi.WriteJSON(w, forwardedStatus, forwardedBody)
	})
	requireHeader := func(expectedStatus int) {
		t.Helper()
		request, response := httptest.NewRequest(http.MethodPost, "/v1/matches/final/watch", nil), httptest.NewRecorder()
		request.Header.Set("Authorization", "Bearer "+f.mintToken(auth.ScopeWatch))
		f.ServeHTTP(response, request)
		testenv.RequireEqual(t, "status", response.Code, expectedStatus)
		testenv.RequireEqual(t, protocol.StaleHeader, response.Header().Get(protocol.StaleHeader), "true")
	}
	requireHeader(forwardedStatus)
	f.setSnapshot(maxSnapshotAge)
	requireHeader(http.StatusOK)
}
