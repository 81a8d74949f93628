package main

import (
	"context"
	"errors"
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
}

func (g *epochGate) canCloseEpoch(ctx context.Context, isRecorded bool) bool {
	if isRecorded && g.isSavingStopped.Load() {
		return false
	}
	if g.quorumResult == nil {
		g.quorumResult = wait.StartCall(func() error { return g.checkQuorum(ctx) })
	}
	waitCtx, cancel := context.WithTimeout(ctx, epochChangeTimeout)
	defer cancel()
	select {
	case <-waitCtx.Done():
		return false
	case err := <-g.quorumResult:
		g.quorumResult = nil
		return err == nil && (!isRecorded || g.log.waitForAcknowledgements(waitCtx))
	}
}

func (g *epochGate) checkQuorum(ctx context.Context) error {
	var list protocol.OriginList
	err := g.client.Call(ctx, http.MethodGet, "/v1/matches/"+g.match+"/origins", g.match, &list)
	if list.NoQuorum {
		return errors.New("the coordinators have no quorum")
	}
	return err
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
