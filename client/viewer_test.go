package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The relay refuses every connection. The token source answers its second call only after
// the coordinator has refused a second ticket request with the first token.
func TestTicketRequestDoesNotWaitForTheTokenSource(t *testing.T) {
	refused, reportRefusal := context.WithCancel(t.Context())
	renewed, reportRenewal := context.WithCancel(t.Context())
	var ticketCount, tokenCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method != http.MethodPost:
		case ticketCount.Add(1) == 1:
			relay := protocol.Endpoint{Node: "relay", URL: "ws://" + request.Host + protocol.SubscribePath}
			httpapi.WriteJSON(w, http.StatusOK, protocol.Ticket{Match: "m", Relays: []protocol.Endpoint{relay}})
			return
		case request.Header.Get("Authorization") == "Bearer first":
			defer time.AfterFunc(100*time.Millisecond, reportRefusal)
		default:
			reportRenewal()
		}
		httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnauthorized, "expired"))
	}))
	t.Cleanup(server.Close)
	getToken := func(context.Context, string) (string, error) {
		if tokenCount.Add(1) == 1 {
			return "first", nil
		}
		<-refused.Done()
		return "second", nil
	}
	viewerClient := testenv.Must(New(Options{Coordinators: []string{server.URL}, Token: getToken}))(t)
	viewer := testenv.Must(viewerClient.Watch(t.Context(), "m", WatchOptions{}))(t)
	defer viewer.Close()
	ctx, cancel := context.WithTimeout(renewed, 30*time.Second)
	defer cancel()
	if _, err := viewer.ReadFrame(ctx); renewed.Err() == nil {
		t.Fatalf("none of %d ticket requests had the second token: %v", ticketCount.Load(), err)
	}
}

// Watch keeps waiting only after an answer, so that must take precedence over the errors of servers that are down.
func TestWaitingViewerOutlastsTwoCoordinatorsThatAreDown(t *testing.T) {
	down := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(down.Close)
	var requestCount atomic.Int64
	survivor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			httpapi.WriteError(w, protocol.Errorf(protocol.CodeUnavailable, "no quorum"))
		} else {
			httpapi.WriteJSON(w, http.StatusOK, protocol.Ticket{Match: "m"})
		}
	}))
	t.Cleanup(survivor.Close)
	viewerClient := testenv.Must(New(Options{Coordinators: []string{survivor.URL}}))(t)
	viewerClient.coordinators.Load().URLs = []string{survivor.URL, down.URL, down.URL}
	viewerClient.sharesTickets.Store(true) // so that the first request is one for a ticket
	testenv.Must(viewerClient.Watch(t.Context(), "m", WatchOptions{Wait: true}))(t).Close()
}

func TestOnlyTheFirstOfAClientsViewersTriesAServerThatServesNoVideo(t *testing.T) {
	const viewerCount = 3
	var joinCount, ticketCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			ticketCount.Add(1)
			httpapi.WriteJSON(w, http.StatusOK, protocol.Ticket{Match: "m"})
			return
		}
		joinCount.Add(1)
		subscribe, err := protocol.ParseJoinSubprotocols(request.Header.Get("Sec-WebSocket-Protocol"))
		if err != nil || subscribe.Token != "secret" || request.RequestURI != protocol.SubscribePath {
			t.Errorf("the handshake for %s carries %+v, with error %v", request.RequestURI, subscribe, err)
		}
		http.NotFound(w, request)
	}))
	t.Cleanup(server.Close)
	viewerClient := testenv.Must(New(Options{Coordinators: []string{server.URL}, Token: StaticToken("secret")}))(t)
	for range viewerCount {
		defer testenv.Must(viewerClient.Watch(t.Context(), "m", WatchOptions{}))(t).Close()
	}
	testenv.WaitUntil(t, time.Minute, func() error {
		if joinCount.Load() != 1 || ticketCount.Load() != viewerCount {
			return fmt.Errorf("%d joins and %d ticket requests; expected 1 and %d", joinCount.Load(), ticketCount.Load(), viewerCount)
		}
		return nil
	})
}
