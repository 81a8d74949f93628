package relay

import (
	"cmp"
	"context"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/relay/replay"
)

// replayMemoryShare of 4 GiB holds 55 minutes at 2.5 Mbit/s.
const replayMemoryShare = 0.25

// startReplays serves recordings on the viewers' listener. stop waits briefly for the responses in progress.
func (r *relay) startReplays(ctx context.Context, cacheMiB uint32) (stop func()) {
	listener := r.Engine.ListenInBackground(r.PublicListener.Addr())
	service := replay.NewService(replay.Config{
		View: r.Membership.View, VerifyPass: r.Security.VerifyReplayPass, TLS: r.Security.InternalClientTLS(), Logger: r.Logger, Metrics: r.Metrics,
		Capacity: listener, CacheBytes: cmp.Or(int64(cacheMiB)<<20, node.GetLimits().GetMemoryBudget(replayMemoryShare)),
		LookupMatch: func(ctx context.Context, id string) (cluster.MatchRecord, error) {
			record, _, err := r.Membership.LookupMatch(ctx, id)
			return record, err
		},
	})
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = r.ServePublicHTTP(ctx, service, nil, listener) // only the server closes this listener
	}()
	return func() {
		cancel()
		<-stopped
		service.Close()
	}
}
