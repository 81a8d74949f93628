package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestScheduleWithoutAnAnswerIsNotReportedAsLost(t *testing.T) {
	coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/matches" {
			httpapi.WriteJSON(w, http.StatusOK, protocol.MatchList{})
		} else {
			httpapi.WriteJSON(w, http.StatusServiceUnavailable, protocol.Errorf(protocol.CodeUnavailable, "the object store does not answer"))
		}
	}))
	defer coordinator.Close()
	flags := clientFlags{Coordinator: []string{coordinator.URL}}
	_, err := hasLostSchedule(t.Context(), testenv.Must(flags.newClient())(t), map[string]bool{"final": true})
	testenv.RequireErrorContains(t, err, "the object store does not answer")
}
