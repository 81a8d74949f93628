package client

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/test/bufconn"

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

// It uses virtual time, because net/http replaces a connection whose writing goroutine is not scheduled for 50 ms.
func TestConcurrentRefusedTicketRequestsShareFewConnections(t *testing.T) {
	// The race detector can crash if the timers of one synctest bubble run on several threads (golang/go#78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 16)
		server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			time.Sleep(time.Millisecond) // until every request has begun
			refuseWith(protocol.CodeOverloaded)(w, request)
		})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		c := testenv.Must(New(Options{Coordinators: []string{"http://relay"}}))(t)
		defer c.Close()
		var connectionCount atomic.Int32
		c.ticketClient.Transport.(*http.Transport).DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			connectionCount.Add(1)
			return listener.DialContext(ctx)
		}
		var group sync.WaitGroup
		for range 500 {
			group.Go(func() {
				if _, err := c.GetTicket(t.Context(), "final"); err == nil || protocol.AsError(err).Code != protocol.CodeOverloaded {
					t.Errorf("error = %v, expected the server's refusal", err)
				}
			})
		}
		group.Wait()
		if count := connectionCount.Load(); count > maxTicketConnections {
			t.Errorf("%d connections, expected at most %d", count, maxTicketConnections)
		}
	})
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
