package httpapi

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// After an orderly close, the kernel would keep retransmitting the request.
func TestAbandonedRequestResetsItsConnection(t *testing.T) {
	listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_ = CallJSON(ctx, NewResettingClient(nil), http.MethodPost, "http://"+listener.Addr().String(), nil, nil)
	}()
	connection := testenv.Must(listener.Accept())(t)
	defer connection.Close()
	testenv.Must(http.ReadRequest(bufio.NewReader(connection)))(t)
	cancel()
	if _, err := io.ReadAll(connection); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read error = %v, expected a connection reset", err)
	}
}
