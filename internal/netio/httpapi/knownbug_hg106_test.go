//go:build knownbugs

package httpapi

import (
	"context"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The server of the first connection hangs after one response. Any new connection reaches a healthy one.
func TestKnownBugHG106RequestOnAnOpenConnectionToAHungServerFails(t *testing.T) {
	var failures []string
	synctest.Test(t, func(t *testing.T) {
		client, dialCount := NewClient(nil), 0
		defer client.CloseIdleConnections()
		client.Transport.(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
			dialCount++
			clientEnd, serverEnd := net.Pipe()
			go func(canHang bool) {
				buffer := make([]byte, 4096)
				for index := 0; ; index++ {
					if _, err := serverEnd.Read(buffer); err != nil {
						return
					} else if index == 0 || !canHang {
						_, _ = serverEnd.Write([]byte("HTTP/1.1 204 No Content\r\n\r\n")) // the next Read fails too
					}
				}
			}(dialCount == 1)
			return clientEnd, nil
		}
		servers, request := &ServerList{URLs: []string{"http://relays.test"}}, Request{Client: client, Method: http.MethodGet, Path: "/"}
		testenv.RequireNoError(t, testenv.Must(servers.SendToAny(t.Context(), request))(t).Body.Close())
		synctest.Wait()
		if response, err := servers.SendToAny(t.Context(), request); err != nil {
			failures = append(failures, err.Error())
		} else {
			testenv.RequireNoError(t, response.Body.Close())
		}
		testenv.RequireNoError(t, testenv.Must(servers.SendToAny(t.Context(), request))(t).Body.Close())
	})
	knownbug.Bug{ID: "HG106", Symptom: "no response within 15s$"}.ExpectFailures(t, failures)
}
