package relay

import (
	"cmp"
	"context"
	"net/http"
	"sync"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/joins/gateway"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/relay/replay"
	"tuvalo.example/spectator/protocol"
)

// replayMemoryShare of 4 GiB holds 55 minutes at 2.5 Mbit/s.
const replayMemoryShare = 0.25

// startHTTP serves the API, the pages and recordings on the viewers' listener.
// stop waits briefly for the responses in progress.
func (r *relay) startHTTP(ctx context.Context, cacheMiB uint32) (stop func()) {
	listener := r.Engine.Listeners.HTTP
	listener.Open(r.PublicListener.Addr())
	service := replay.NewService(replay.Config{
		View: r.Membership.View, VerifyURLToken: r.Security.VerifyURLToken, TLS: r.Security.InternalClientTLS(cluster.RoleArchive),
		Logger: r.Logger, Metrics: r.Metrics,
		Capacity: listener, CacheBytes: cmp.Or(int64(cacheMiB)<<20, node.GetMemoryBudget(replayMemoryShare)),
		LookupMatch: r.Membership.LookupStartedMatch,
	})
	api, mux := gateway.New(r.Runtime, listener.Acquire, r.Engine.HasJoinBacklog), http.NewServeMux()
	replays := &replayTracker{security: r.Security, abortRequest: listener.AbortRequest}
	mux.Handle(protocol.RecordingPath, replays.trackRequests(service))
	mux.Handle("/", api)
	r.gateway, api.OnPeerAvailable = api, r.Engine.AnnouncePeer
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	tasks.Go(func() { api.FollowSnapshots(ctx) })
	tasks.Go(func() { r.enforceRevocations(ctx, replays) })
	tasks.Go(func() { _ = r.ServePublicHTTP(ctx, mux, nil, listener) }) // only the server closes this listener
	return func() {
		cancel()
		tasks.Wait()
		service.Close()
	}
}
