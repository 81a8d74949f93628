package gateway

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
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
	// maxSnapshotAge allows for a change of coordinator. With timely updates, the age is below two intervals.
	maxSnapshotAge = 5 * snapshot.PublishInterval
)

// receivedSnapshot is immutable.
type receivedSnapshot struct {
	*snapshot.Snapshot
	receivedAt time.Duration
	// currentAt is a time at which the coordinator had published no later version.
	currentAt time.Duration
	// lists has the states of which the snapshot holds every match.
	lists map[protocol.MatchState]func() []protocol.MatchInfo
}

// isNewerThan is false if s is nil.
func (s *receivedSnapshot) isNewerThan(maxAge time.Duration) bool {
	return s != nil && clock.Now()-s.currentAt < maxAge
}

// FollowSnapshots takes updates from one coordinator until it fails, and then from the next, until ctx ends.
func (g *Gateway) FollowSnapshots(ctx context.Context) {
	httpClient := membership.NewHTTPClient(g.runtime.Security.InternalClientTLS(cluster.RoleCoordinator))
	httpClient.Transport.(*http.Transport).ResponseHeaderTimeout = responseTimeout
	defer httpClient.CloseIdleConnections()
	defer g.forwarder.closeIdleConnections()
	var monitor sync.WaitGroup
	defer monitor.Wait()
	monitor.Go(func() { g.monitorPartition(ctx) })
	urls := g.runtime.Coordinators
	for follower := (&snapshot.Follower{Index: rand.IntN(len(urls))}); ctx.Err() == nil; {
		url := urls[follower.Index%len(urls)]
		update, currentAt, err := g.fetchUpdate(ctx, httpClient, url, follower.EncodeRequest(g.getSnapshot()))
		if err == nil {
			err = g.applyUpdate(update, currentAt)
		}
		if err != nil {
			g.runtime.Logger.Debug("no snapshot update", "coordinator", url, "error", err)
		}
		_ = wait.Sleep(ctx, follower.RecordResult(err)) // the loop checks ctx
	}
}

// getSnapshot returns nil before the first update.
func (g *Gateway) getSnapshot() *snapshot.Snapshot {
	if latest := g.latest.Load(); latest != nil {
		return latest.Snapshot
	}
	return nil
}

// fetchUpdate also returns the update's currentAt, which accounts for a slow transfer and for a backlog of updates.
func (g *Gateway) fetchUpdate(
	ctx context.Context, httpClient *http.Client, url string, body []byte,
) (*snapshot.Update, time.Duration, error) {
	currentAt := clock.Now()
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	url = g.runtime.Self.Cluster.AddToURL(url + snapshot.UpdatePath)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, 0, err
	}
	defer response.Body.Close()
	if err := httpapi.ReadError(response); err != nil {
		return nil, 0, err
	}
	update, err := snapshot.DecodeUpdate(response.Body)
	latestRevision, _ := strconv.ParseUint(response.Header.Get(snapshot.LatestRevisionHeader), 10, 32) // 0 if it is absent
	if err == nil && latestRevision > update.Version.Revision {
		currentAt -= time.Duration(latestRevision-update.Version.Revision) * snapshot.PublishInterval
	}
	return update, currentAt, err
}

func (g *Gateway) applyUpdate(update *snapshot.Update, currentAt time.Duration) error {
	previous := g.getSnapshot()
	next, err := update.Apply(previous)
	if err != nil {
		return err
	}
	lists := map[protocol.MatchState]func() []protocol.MatchInfo{}
	for _, state := range []protocol.MatchState{protocol.MatchLive, protocol.MatchScheduled} {
		lists[state] = sync.OnceValue(func() []protocol.MatchInfo { return next.ListMatches(state) })
	}
	g.issuer.Update(clock.Now(), &next.Relays, topology.EveryRelay)
	g.latest.Store(&receivedSnapshot{
		Snapshot: next, receivedAt: clock.Now(), currentAt: currentAt, lists: lists,
	})
	if g.OnPeerAvailable != nil && previous != nil && next.HasGainedPeer(&previous.Relays, g.runtime.Self) {
		g.OnPeerAvailable()
	}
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
