package webhook

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc/test/bufconn"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// droppableConn discards its writes while isDropped, as a firewall does that has lost the connection's state.
type droppableConn struct {
	net.Conn
	isDropped atomic.Bool
}

func (c *droppableConn) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSenderLeavesAnHTTP2ConnectionThatWasDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := bufconn.Listen(1 << 16)
		receiver := &httptest.Server{Listener: listener, EnableHTTP2: true, Config: &http.Server{Handler: http.HandlerFunc(
			func(_ http.ResponseWriter, request *http.Request) {
				if request.ProtoMajor != 2 {
					t.Errorf("the request has the protocol %s, expected HTTP/2", request.Proto)
				}
			})}}
		receiver.StartTLS()
		defer receiver.Close()
		defer receiver.CloseClientConnections()

		var latest atomic.Pointer[droppableConn]
		transport := newTransport()
		transport.Proxy, transport.TLSClientConfig = nil, receiver.Client().Transport.(*http.Transport).TLSClientConfig
		transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			latest.Store(&droppableConn{Conn: connection})
			return latest.Load(), err
		}
		sender := Sender{url: "https://example.com", client: http.Client{Transport: transport}}
		sendEvent := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), attemptTimeout)
			defer cancel()
			return sender.Send(ctx, "id", new(protocol.Event))
		}
		testenv.RequireNoError(t, sendEvent())
		latest.Load().isDropped.Store(true)
		if sendEvent() == nil {
			t.Fatal("an event has passed the dropped connection")
		}
		_ = sendEvent() // the connection is found dead during this attempt
		testenv.RequireNoError(t, sendEvent())
	})
}
