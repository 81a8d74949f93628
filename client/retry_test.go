package client

import (
	"net/http"
	"slices"
	"sync"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRefusedTicketRequestReachesFewServersAndMovesOn(t *testing.T) {
	for code, expected := range map[protocol.ErrorCode][]int{
		protocol.CodeOverloaded: {0, 1}, protocol.CodeUnavailable: {0, 1, 2, 3, 4, 5},
	} {
		askedIndexes := make(chan int, 20)
		var handlers []http.HandlerFunc
		for index := range 10 {
			handlers = append(handlers, func(w http.ResponseWriter, request *http.Request) {
				askedIndexes <- index
				refuseWith(code)(w, request)
			})
		}
		c := newTestClient(t, handlers...)
		for range 2 {
			_, err := c.GetTicket(t.Context(), "final")
			testenv.RequireCode(t, err, code)
		}
		var asked []int
		for len(askedIndexes) > 0 {
			asked = append(asked, <-askedIndexes)
		}
		if !slices.Equal(asked, expected) {
			t.Errorf("with %s, two requests reached servers %v; expected %v", code, asked, expected)
		}
	}
}

func TestConcurrentRefusedTicketRequestsShareFewConnections(t *testing.T) {
	var mutex sync.Mutex
	addresses := map[string]bool{}
	c := newTestClient(t, func(w http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		addresses[request.RemoteAddr] = true
		refuseWith(protocol.CodeOverloaded)(w, request)
	})
	var group sync.WaitGroup
	for range 500 {
		group.Go(func() { _, _ = c.GetTicket(t.Context(), "final") })
	}
	group.Wait()
	if len(addresses) > maxTicketConnections {
		t.Errorf("%d connections, expected at most %d", len(addresses), maxTicketConnections)
	}
}
