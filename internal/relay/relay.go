// Package relay is the relay role. It pulls each match on demand from a parent
// relay or from the origins, and serves it to viewers and child relays.
package relay

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/internal/stream/streamhost"
	"tuvalo.example/spectator/protocol"
)

const (
	// maintenanceInterval is how often the relay applies membership changes.
	maintenanceInterval = 250 * time.Millisecond
	// lingerPeriod is how long a match without subscribers is still pulled.
	lingerPeriod = 3 * time.Second
)

// Config holds the relay's own flags.
type Config struct {
	Fanout         fanout.Config `embed:""`
	ReplayCacheMiB uint32        `name:"replay-cache-mib" help:"Memory in MiB for segments of recordings (default: a quarter of the node's memory)." placeholder:"N"`
}

type relay struct {
	*streamhost.Host[*match]
	downlink      *downlink
	starvedCount  prometheus.Gauge
	parentChanges prometheus.Counter
	congestions   prometheus.Counter
}

// Run serves until ctx ends, then moves its subscribers to other relays and returns.
func Run(ctx context.Context, nodeRuntime *node.Runtime, config Config) (err error) {
	r := &relay{downlink: newDownlink()}
	if r.Host, err = streamhost.New(nodeRuntime, config.Fanout, lingerPeriod, r.createMatch); err != nil {
		return err
	}
	r.starvedCount = promauto.With(r.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_relay_starved_matches", Help: "Matches for which no parent delivers the whole stream.",
	})
	r.parentChanges = promauto.With(r.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_relay_parent_changes_total", Help: "Times that a match began to arrive from another node.",
	})
	r.congestions = promauto.With(r.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_relay_congestions_total", Help: "Times that the relay began to limit new matches because its own link seemed full.",
	})
	defer r.startReplays(ctx, config.ReplayCacheMiB)()
	r.ServeRelays(r.admitSubscriber)
	r.Go(func() error {
		return r.Engine.Serve(r.PublicListener, fanout.ListenerConfig{
			Kind: fanout.Viewers, TLS: r.Security.PublicServerTLS(), CheckRequest: r.Security.CheckRequest,
			Authorize: r.authorizeViewer, Admit: r.admitSubscriber,
			CanAddStream: func() bool { return r.downlink.hasRoom(r.CountMatches()) },
		})
	})
	return r.Supervise(ctx, maintenanceInterval, func() { r.maintainMatches(ctx) }, func() bool {
		stats := r.Engine.Stats()
		return stats.ViewerCount+stats.RelayCount == 0
	})
}

func (r *relay) authorizeViewer(subscribe *protocol.Subscribe) error {
	if err := r.Security.VerifyToken(subscribe.Token, auth.ScopeWatch, subscribe.Match); err != nil {
		return err
	}
	_, err := r.VerifyAssignment(auth.PurposeRoute, subscribe.Route, subscribe.Match)
	return err
}

func (r *relay) admitSubscriber(subscribe *protocol.Subscribe, _ *protocol.Accept) (*fanout.Stream, error) {
	assignment, err := r.VerifyAssignment(auth.PurposeRoute, subscribe.Route, subscribe.Match)
	if err != nil {
		return nil, err
	}
	if !r.HasMatch(assignment.Key()) && !r.downlink.admitMatch(r.CountMatches(), subscribe) {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "this relay is congested and starts no more matches now; try another")
	}
	for {
		m := r.AcquireMatch(assignment.Key())
		if m.offerRoute(assignment, subscribe.Route) {
			return m.stream, nil
		}
		r.DiscardMatch(m)
	}
}

func (r *relay) maintainMatches(ctx context.Context) {
	matches, starvedCount := r.ListMatches(), 0
	statuses := make(map[*match]upstream.Status, len(matches))
	for _, m := range matches {
		if statuses[m] = m.maintain(ctx); statuses[m].State == protocol.StateStarved {
			starvedCount++
		}
	}
	r.starvedCount.Set(float64(starvedCount))
	r.shareDownlink(statuses)
}

// shareDownlink takes T1 from the matches with the fewest viewers first.
func (r *relay) shareDownlink(statuses map[*match]upstream.Status) {
	wasFull := r.downlink.isFull()
	r.downlink.update(clock.Now(), slices.Collect(maps.Values(statuses)))
	if !wasFull && !r.downlink.isFull() {
		return
	}
	if !wasFull {
		r.congestions.Inc()
		r.Logger.Warn("the link from other nodes has a lasting queue; limiting new matches", "match_count", len(statuses))
	}
	matches := slices.SortedFunc(maps.Keys(statuses), func(a, b *match) int {
		return cmp.Or(cmp.Compare(statuses[a].ViewerCount, statuses[b].ViewerCount), cmp.Compare(a.id, b.id))
	})
	for index, m := range matches {
		if r.downlink.shouldDrop(statuses[m]) {
			r.DiscardMatch(m)
		} else {
			m.setBaseLayerOnly(index < r.downlink.countBaseOnly(len(matches)))
		}
	}
}
