package relay

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/protocol"
)

// replayTracker knows the subjects of the replay requests in progress. It is safe for concurrent use.
type replayTracker struct {
	security *auth.Security
	// abortRequest closes the connection of the request that has ctx.
	abortRequest func(ctx context.Context)
	// subjects maps each *http.Request to its revocation.SubjectHash.
	subjects sync.Map
}

// trackRequests wraps the handler of protocol.RecordingPath. next verifies the URL token again once the
// request is tracked, so either it or abortRevokedRequests sees a revocation.
func (t *replayTracker) trackRequests(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		signed, _, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, protocol.RecordingPath), "/")
		if urlToken, _ := t.security.VerifyURLToken(signed, time.Now()); urlToken.Subject != "" { // next reports an error
			t.subjects.Store(request, urlToken.Subject)
			defer t.subjects.Delete(request)
		}
		next.ServeHTTP(w, request)
	})
}

func (t *replayTracker) abortRevokedRequests() {
	for request, subject := range t.subjects.Range {
		if t.security.CheckSubject(subject.(revocation.SubjectHash)) != nil {
			t.abortRequest(request.(*http.Request).Context())
		}
	}
}

// enforceRevocations closes the connections of revoked subjects until ctx ends.
func (r *relay) enforceRevocations(ctx context.Context, replays *replayTracker) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.Membership.RevocationsChanged():
			replays.abortRevokedRequests()
			r.Engine.CloseRevokedViewers()
		}
	}
}
