package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestWaitingViewerRetriesAfterAResponseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testenv.Must(New(Options{Coordinators: []string{"http://relay"}}))(t)
		c.ticketClient.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			connection, server := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, server) }()
			return connection, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := c.Watch(ctx, "final", WatchOptions{Wait: true}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error = %v, expected retries until the deadline of ctx", err)
		}
	})
}
