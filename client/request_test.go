package client

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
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
	c.coordinators.Store(&httpapi.ServerList{URLs: options.Coordinators})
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

func TestCallRetriesResetsAndOverloadButGetTicketDoesNot(t *testing.T) {
	var requestCount atomic.Int64
	c := newTestClient(t, func(w http.ResponseWriter, r *http.Request) {
		switch requestCount.Add(1) {
		case 1, 2:
			connection, _, _ := http.NewResponseController(w).Hijack()
			_ = connection.(*net.TCPConn).SetLinger(0)
			_ = connection.Close()
		case 3:
			refuseWith(protocol.CodeOverloaded)(w, r)
		default:
			w.WriteHeader(http.StatusNoContent)
		}
	}, refuseWith(protocol.CodeUnavailable))
	_, err := c.GetTicket(t.Context(), "final")
	testenv.RequireCode(t, err, protocol.CodeOverloaded)
	if testenv.RequireNoError(t, c.DeleteMatch(t.Context(), "final")); requestCount.Load() != 4 {
		t.Errorf("the coordinator got %d requests; expected 4", requestCount.Load())
	}
}

func TestOnlyViewerRequestsLackPriority(t *testing.T) {
	priorities := make(chan bool, 3)
	server := httptest.NewUnstartedServer(refuseWith(protocol.CodeUnknownMatch))
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (unchanged *tls.Config, err error) {
		priorities <- slices.Contains(hello.SupportedProtos, protocol.PriorityALPN)
		return unchanged, err
	}}
	server.StartTLS()
	defer server.Close()
	c := testenv.Must(New(Options{Coordinators: []string{server.URL}, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig}))(t)
	_, err := c.GetTicket(t.Context(), "final")
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)
	_, err = c.ListMatches(t.Context(), protocol.MatchLive)
	testenv.RequireCode(t, err, protocol.CodeUnknownMatch)
	testenv.RequireCode(t, c.DeleteMatch(t.Context(), "watch"), protocol.CodeUnknownMatch)
	if len(priorities) != 3 || [...]bool{<-priorities, <-priorities, <-priorities} != [...]bool{false, false, true} {
		t.Error("expected two connections without priority, and then one with it")
	}
}
