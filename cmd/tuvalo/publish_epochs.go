package main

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
	epochChangeTimeout = protocol.MaxFrameAge / 2
	minSavingBackoff   = 10 * time.Second
	// ownConnectionTimeout exceeds the time for which an origin takes a closed connection for an active encoder.
	ownConnectionTimeout = 2 * protocol.StallTimeout
	grantRetryInterval   = 100 * time.Millisecond
)

// epochGate decides whether an epoch can close now. Closing it discards its unsaved
// frames, and stops the video until a coordinator grants the next one.
type epochGate struct {
	client *client.Client
	match  string
	log    *ackLog
	// isSavingStopped is set by the publisher's callback.
	isSavingStopped atomic.Bool
	// quorumResult is that of a request that may outlast one call of canCloseEpoch.
	quorumResult <-chan error
	// A wait that times out has frozen the video. After one, the quorum is only polled, and saving is awaited ever more rarely.
	isQuorumSlow     bool
	savingBackoff    time.Duration
	nextSavingWaitAt time.Time
}

func (g *epochGate) canCloseEpoch(ctx context.Context, isRecorded bool) bool {
	if isRecorded && g.isSavingStopped.Load() || time.Now().Before(g.nextSavingWaitAt) {
		return false
	}
	waitCtx, cancel := context.WithTimeout(ctx, epochChangeTimeout)
	defer cancel()
	if g.quorumResult == nil {
		g.quorumResult = wait.StartCall(func() error { return g.checkQuorum(ctx) })
	}
	if !g.receiveQuorumResult(waitCtx) {
		return false
	}
	if isRecorded && !g.log.waitForAcknowledgements(waitCtx) {
		g.savingBackoff = max(minSavingBackoff, 2*g.savingBackoff)
		g.nextSavingWaitAt = time.Now().Add(g.savingBackoff)
		return false
	}
	return true
}

func (g *epochGate) receiveQuorumResult(ctx context.Context) (hasQuorum bool) {
	var pollTimeout <-chan time.Time
	if g.isQuorumSlow {
		pollTimeout = time.After(time.Millisecond)
	}
	select {
	case err := <-g.quorumResult:
		g.quorumResult = nil
		return err == nil
	case <-pollTimeout:
	case <-ctx.Done():
		g.isQuorumSlow = true
	}
	return false
}

func (g *epochGate) checkQuorum(ctx context.Context) error {
	return g.client.Call(ctx, http.MethodGet, "/v1/matches/"+g.match+"/origins?require_quorum", g.match, nil)
}

// requestNextEpoch is Publish for a command that has just closed its own epoch. It waits through
// outages, and until the origins have noticed the closed connection.
func requestNextEpoch(
	ctx context.Context, clusterClient *client.Client, match string, options client.PublishOptions,
) (*client.Publisher, error) {
	for closedAt := time.Now(); ; {
		publisher, err := clusterClient.Publish(ctx, match, options)
		switch {
		case err == nil || ctx.Err() != nil:
			return publisher, err
		case protocol.AsError(err).Code == protocol.CodeEncoderActive && time.Since(closedAt) < ownConnectionTimeout:
		case protocol.AsError(err).IsRetryable():
			printWarning("cannot start the next epoch; retrying: " + err.Error())
		default:
			return nil, err
		}
		if wait.Sleep(ctx, grantRetryInterval) != nil {
			return nil, err
		}
	}
}
