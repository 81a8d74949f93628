package publish

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// epochChangeTimeout is the longest that a keyframe waits for the conditions of a new epoch.
	epochChangeTimeout                 = protocol.MaxFrameAge / 2
	minChangeBackoff, maxChangeBackoff = 10 * time.Second, time.Minute
	// TakeoverTimeout exceeds the time for which an origin takes a closed or hung connection for an active encoder.
	TakeoverTimeout    = 2 * protocol.StallTimeout
	grantRetryInterval = 100 * time.Millisecond
)

// epochGate decides whether an epoch can close now. Closing it discards its unsaved
// frames, and stops the video until a coordinator grants the next one.
type epochGate struct {
	checkQuorum func() error
	counter     *frameCounter
	// isSavingStopped is set by the publisher's callback.
	isSavingStopped atomic.Bool
	// A wait that times out has frozen the video, so the next one is ever later.
	backoff                   time.Duration
	nextWaitAt, lastRequestAt time.Time
}

func (g *epochGate) canCloseEpoch(ctx context.Context, isRecorded bool) bool {
	if isRecorded && g.isSavingStopped.Load() {
		return false
	}
	if time.Now().Before(g.nextWaitAt) {
		// The handshakes of a new connection could exceed epochChangeTimeout, so this keeps one open.
		if time.Since(g.lastRequestAt) >= minChangeBackoff {
			g.lastRequestAt = time.Now()
			wait.StartCall(g.checkQuorum)
		}
		return false
	}
	g.lastRequestAt = time.Now()
	ctx, cancel := context.WithTimeout(ctx, epochChangeTimeout)
	defer cancel()
	select {
	case <-ctx.Done(): // the request continues, so that the client finds a coordinator for the next one
	case err := <-wait.StartCall(g.checkQuorum):
		if err != nil || !isRecorded || g.counter.waitForAcknowledgements(ctx) {
			return err == nil
		}
	}
	g.backoff = min(max(minChangeBackoff, 2*g.backoff), maxChangeBackoff)
	g.nextWaitAt = time.Now().Add(g.backoff)
	return false
}

func checkQuorum(ctx context.Context, clusterClient *client.Client, match string) error {
	return clusterClient.Call(ctx, http.MethodGet, "/v1/matches/"+match+"/origins?require_quorum", match, nil)
}

// requestNextEpoch is Publish for an encoder that has just closed its own epoch. It waits through
// outages, and until the origins have noticed the closed connection.
func (s *Session) requestNextEpoch(ctx context.Context, options client.PublishOptions) (*client.Publisher, error) {
	return retryGrant(ctx, func() (*client.Publisher, error) { return s.Client.Publish(ctx, s.Match, options) }, s.OnWarning)
}

// retryGrant counts TakeoverTimeout from the first refusal, because an outage may have delayed the previous encoder too.
func retryGrant(ctx context.Context, request func() (*client.Publisher, error), warn func(message string)) (*client.Publisher, error) {
	var takeoverDeadline time.Time
	for {
		publisher, err := request()
		switch {
		case err == nil || ctx.Err() != nil:
			return publisher, err
		case protocol.AsError(err).Code == protocol.CodeEncoderActive && takeoverDeadline.IsZero():
			takeoverDeadline = time.Now().Add(TakeoverTimeout)
		case protocol.AsError(err).Code == protocol.CodeEncoderActive && time.Now().Before(takeoverDeadline):
		case protocol.AsError(err).IsRetryable():
			warn("cannot start the next epoch; retrying: " + err.Error())
		default:
			return nil, err
		}
		if wait.Sleep(ctx, grantRetryInterval) != nil {
			return nil, err
		}
	}
}
