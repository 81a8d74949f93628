package client

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestWaitingViewerRetriesAfterAResponseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := testenv.Must(New(Options{Coordinators: []string{"http://relay"}}))(t)
		c.sharesTickets.Store(true) // every connection is then one of ticketClient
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

func TestWaitingViewerOutlastsAHungCallOfTheTokenSource(t *testing.T) {
	checkViewerOutlastsHungCall(t, 1)
	checkViewerOutlastsHungCall(t, 2)
}

func checkViewerOutlastsHungCall(t *testing.T, hungCallNumber int32) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		c := testenv.Must(New(Options{Coordinators: []string{"http://relay"}, Token: func(ctx context.Context, _ string) (string, error) {
			switch callCount.Add(1) {
			case hungCallNumber:
				<-ctx.Done()
				return "", ctx.Err()
			case 1:
				return "", protocol.Errorf(protocol.CodeUnknownMatch, "polling starts")
			}
			return "token", nil
		}}))(t)
		c.sharesTickets.Store(true) // every connection is then one of ticketClient
		c.ticketClient.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			return nil, protocol.Errorf(protocol.CodeForbidden, "polling ends")
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.Watch(ctx, "final", WatchOptions{Wait: true})
		testenv.RequireCode(t, err, protocol.CodeForbidden)
	})
}
