package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// A waiting viewer stops only at a refused ticket, which a coordinator without a quorum never gives.
func TestRequestAfterAStaleAnswerGoesToAnotherServer(t *testing.T) {
	var servers ServerList
	for _, name := range []string{"stale", "current"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if name == "stale" {
				w.Header().Set(protocol.StaleHeader, "true")
			}
			WriteJSON(w, http.StatusOK, name)
		}))
		defer server.Close()
		servers.URLs = append(servers.URLs, server.URL)
	}
	request, answers := Request{Client: NewClient(nil), Method: http.MethodGet, Path: "/"}, make([]string, 2)
	for index := range answers {
		response := testenv.Must(servers.SendToAny(t.Context(), request))(t) //nolint:bodyclose // ReadResponse closes it
		testenv.RequireNoError(t, ReadResponse(response, &answers[index]))
	}
	if !slices.Equal(answers, []string{"stale", "current"}) {
		t.Errorf("answers = %v, expected [stale current]", answers)
	}
}
