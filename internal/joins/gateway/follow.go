package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/joins/snapshot"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// responseTimeout detects a paused coordinator. transferTimeout allows for a full snapshot on a slow link.
	responseTimeout = snapshot.MaxUpdateWait + time.Second
	transferTimeout = 30 * time.Second
)

// receivedSnapshot is immutable.
type receivedSnapshot struct {
	*snapshot.Snapshot
	version    membership.Version
	receivedAt time.Duration
	// lists has the states of which the snapshot holds every match.
	lists map[protocol.MatchState]func() []protocol.MatchInfo
}

// FollowSnapshots takes updates from one coordinator until it fails, and then from the next, until ctx ends.
func (g *Gateway) FollowSnapshots(ctx context.Context) {
	httpClient := membership.NewHTTPClient(g.runtime.Security.InternalClientTLS(cluster.RoleCoordinator))
	httpClient.Transport.(*http.Transport).ResponseHeaderTimeout = responseTimeout
	defer httpClient.CloseIdleConnections()
	defer g.forwarder.closeIdleConnections()
	urls := g.runtime.Coordinators
	for index := rand.IntN(len(urls)); ctx.Err() == nil; {
		update, err := g.fetchUpdate(ctx, httpClient, urls[index])
		if err == nil {
			err = g.applyUpdate(update)
		}
		if err != nil {
			g.runtime.Logger.Debug("no snapshot update", "coordinator", urls[index], "error", err)
			index = (index + 1) % len(urls)
			_ = wait.Sleep(ctx, rand.N(snapshot.PublishInterval)) // the loop checks ctx
		}
	}
}

func (g *Gateway) fetchUpdate(ctx context.Context, httpClient *http.Client, url string) (*snapshot.Update, error) {
	var known membership.Version
	if latest := g.latest.Load(); latest != nil {
		known = latest.version
	}
	body, _ := json.Marshal(known) // two integers always encode
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	url = g.runtime.Self.Cluster.AddToURL(url + snapshot.UpdatePath)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if err := httpapi.ReadError(response); err != nil {
		return nil, err
	}
	return snapshot.DecodeUpdate(response.Body)
}

func (g *Gateway) applyUpdate(update *snapshot.Update) error {
	var previous *snapshot.Snapshot
	if latest := g.latest.Load(); latest != nil {
		previous = latest.Snapshot
	}
	next, err := update.Apply(previous)
	if err != nil {
		return err
	}
	lists := map[protocol.MatchState]func() []protocol.MatchInfo{}
	for _, state := range []protocol.MatchState{protocol.MatchLive, protocol.MatchScheduled} {
		lists[state] = sync.OnceValue(func() []protocol.MatchInfo { return next.ListMatches(state) })
	}
	g.issuer.Update(clock.Now(), &next.Relays, topology.EveryRelay)
	g.latest.Store(&receivedSnapshot{Snapshot: next, version: update.Version, receivedAt: clock.Now(), lists: lists})
	return nil
}

// GetRoute returns the signed route of match in the latest snapshot, or "".
func (g *Gateway) GetRoute(match string) string {
	if latest := g.latest.Load(); latest != nil {
		return latest.Matches[match].Route
	}
	return ""
}

func (g *Gateway) getSnapshotAgeSeconds() float64 {
	latest := g.latest.Load()
	if latest == nil {
		return math.Inf(1)
	}
	return (clock.Now() - latest.receivedAt).Seconds()
}
