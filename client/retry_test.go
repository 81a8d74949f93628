package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func TestResetHandshakeEndsATicketRequest(t *testing.T) {
	var handshakeCount atomic.Int64
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeCount.Add(1)
		_ = hello.Conn.(*net.TCPConn).SetLinger(0)
		_ = hello.Conn.Close()
		return nil, net.ErrClosed
	}}
	server.StartTLS()
	defer server.Close()
	const serverCount = 20
	c, startTime := testenv.Must(New(Options{Coordinators: slices.Repeat([]string{server.URL}, serverCount)}))(t), time.Now()
	_, err := c.GetTicket(t.Context(), "final")
	testenv.RequireCode(t, err, protocol.CodeOverloaded)
	if hedgeCount := int64(time.Since(startTime) / time.Second); handshakeCount.Load() > 1+hedgeCount {
		t.Errorf("%d handshakes, expected at most %d", handshakeCount.Load(), 1+hedgeCount)
	}
}

func TestWaitingViewerBacksOffDuringAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		refusal, retryCount := protocol.Errorf(protocol.CodeOverloaded, "refused"), 0
		_ = pollForMatch(ctx, refusal, func() error {
			retryCount++
			return refusal
		})
		if retryCount < 3 || retryCount > 4 {
			t.Errorf("%d retries in 20 s, expected 3 or 4", retryCount)
		}
	})
}
