package client

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/httpapi"
	"tuvalo.example/spectator/internal/testenv"
	"tuvalo.example/spectator/protocol"
)

// newTestClient returns a client that asks handlers in order.
func newTestClient(t *testing.T, handlers ...http.HandlerFunc) *Client {
	t.Helper()
	var options Options
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		options.Coordinators = append(options.Coordinators, server.URL)
	}
	c := testenv.Must(New(options))(t)
	c.preferred.Store(0)
	return c
}

func refuseWith(code protocol.ErrorCode) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { httpapi.WriteError(w, protocol.Errorf(code, "refused")) }
}

func TestRequestPassesOverPausedAndUnavailableCoordinators(t *testing.T) {
	var pausedRequestCount atomic.Int64
	c := newTestClient(t,
		func(_ http.ResponseWriter, r *http.Request) {
			pausedRequestCount.Add(1)
			<-r.Context().Done()
		},
		refuseWith(protocol.CodeUnavailable),
		func(w http.ResponseWriter, _ *http.Request) {
			httpapi.WriteJSON(w, http.StatusOK, protocol.Ticket{Route: "third"})
		})
	for range 2 {
		if ticket := testenv.Must(c.GetTicket(t.Context(), "final"))(t); ticket.Route != "third" {
			t.Errorf("ticket %+v", ticket)
		}
	}
	if count := pausedRequestCount.Load(); count != 1 {
		t.Errorf("the paused coordinator got %d requests; expected 1", count)
	}
}

func TestFinalErrorIsNotRetriedElsewhere(t *testing.T) {
	_, err := newTestClient(t, refuseWith(protocol.CodeUnknownMatch), refuseWith(protocol.CodeForbidden)).GetTicket(t.Context(), "final")
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)
}
