package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestReplayRepeatsAHungCallOfTheTokenSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int32
		c := testenv.Must(New(Options{Coordinators: []string{"http://coordinator"}, Token: func(ctx context.Context, _ string) (string, error) {
			if callCount.Add(1) == 1 {
				<-ctx.Done()
				return "", ctx.Err()
			}
			return "token", nil
		}}))(t)
		c.ticketClient.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			return nil, protocol.Errorf(protocol.CodeForbidden, "the renewal has reached a coordinator")
		}
		c.replayClient = &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			return nil, protocol.Errorf(protocol.CodeUnauthorized, "the ticket has expired")
		}}}
		urls := []string{"http://relay/"}
		recording := &Recording{client: c, ticket: protocol.ReplayTicket{Match: "final", URLs: urls}, relays: &httpapi.ServerList{URLs: urls}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := recording.GetIndex(ctx, "")
		testenv.RequireCode(t, err, protocol.CodeForbidden)
	})
}
