package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// The grant's origin refuses every connection, so the publisher looks up its origins, and renews its expired token.
func TestPublisherLimitsItsOwnCallsOfTheTokenSource(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			http.NotFound(w, request)
			return
		}
		origin := protocol.NewEndpoint("origin-0", "http://"+request.Host, protocol.PublishPath)
		httpapi.WriteJSON(w, http.StatusOK, protocol.Grant{Match: "final", Epoch: 1, Origins: []protocol.Endpoint{origin}})
	}))
	defer server.Close()
	claims := jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(time.Now())}
	token := testenv.Must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("key")))(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var callCount, unlimitedCount atomic.Int32
	c := testenv.Must(New(Options{Coordinators: []string{server.URL}, Token: func(callContext context.Context, _ string) (string, error) {
		if callCount.Add(1) == 1 { // the caller's context limits the grant
			return token, nil
		}
		if _, hasDeadline := callContext.Deadline(); !hasDeadline {
			unlimitedCount.Add(1)
		}
		if callCount.Load() > 2 { // one call blocks each of the two goroutines
			cancel()
		}
		<-callContext.Done()
		return "", callContext.Err()
	}}))(t)
	_, err := c.Publish(ctx, "final", PublishOptions{Config: protocol.StreamConfig{Codec: "vp8", Width: 16, Height: 16}})
	if callCount.Load() < 2 || unlimitedCount.Load() > 0 {
		t.Errorf("%d of %d calls have no deadline; Publish returned %v", unlimitedCount.Load(), callCount.Load(), err)
	}
}
