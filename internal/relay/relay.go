// Package relay is the relay role. It pulls each match on demand from a parent
// relay or from the origins, and serves it to viewers and child relays.
package relay

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/fanout"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/streamhost"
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
	Fanout fanout.Config `embed:""`
}

type relay struct {
	*streamhost.Host[*match]
	matchLimiter  *matchLimiter
	starvedCount  prometheus.Gauge
	parentChanges prometheus.Counter
}

// Run serves until ctx ends, then moves its subscribers to other relays and returns.
func Run(ctx context.Context, nodeRuntime *node.Runtime, config Config) (err error) {
	r := &relay{matchLimiter: newMatchLimiter()}
	if r.Host, err = streamhost.New(nodeRuntime, config.Fanout, lingerPeriod, r.createMatch); err != nil {
		return err
	}
	r.starvedCount = promauto.With(r.Metrics).NewGauge(prometheus.GaugeOpts{
		Name: "tuvalo_relay_starved_matches", Help: "Matches for which no parent delivers the whole stream.",
	})
	r.parentChanges = promauto.With(r.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_relay_parent_changes_total", Help: "Times that a match began to arrive from another node.",
	})
	r.ServeRelays(r.admitSubscriber)
	r.Go(func() error {
		return r.Engine.Serve(r.PublicListener, fanout.ListenerConfig{
			Kind: fanout.Viewers, TLS: r.Security.PublicServerTLS(), CheckRequest: r.Security.CheckRequest, Admit: r.admitViewer,
		})
	})
	return r.Supervise(ctx, maintenanceInterval, func() { r.maintainMatches(ctx) }, func() bool {
		stats := r.Engine.Stats()
		return stats.ViewerCount+stats.RelayCount == 0
	})
}

func (r *relay) admitViewer(subscribe *protocol.Subscribe, accept *protocol.Accept) (*fanout.Stream, error) {
	if err := r.Security.VerifyToken(subscribe.Token, auth.ScopeWatch, subscribe.Match); err != nil {
		return nil, err
	}
	if !r.HasMatch(subscribe.Match) && !r.matchLimiter.allowMatch(time.Now()) {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "this relay cannot get most of its matches; try another")
	}
	return r.admitSubscriber(subscribe, accept)
}

func (r *relay) admitSubscriber(subscribe *protocol.Subscribe, _ *protocol.Accept) (*fanout.Stream, error) {
	assignment, err := r.VerifyAssignment(auth.PurposeRoute, subscribe.Route, subscribe.Match)
	if err != nil {
		return nil, err
	}
	for {
		m := r.AcquireMatch(subscribe.Match)
		if m.offerRoute(assignment, subscribe.Route) {
			return m.stream, nil
		}
		r.DiscardMatch(m)
	}
}

func (r *relay) maintainMatches(ctx context.Context) {
	starvedCount, matches := 0, r.ListMatches()
	for _, m := range matches {
		if m.maintain(ctx) == protocol.StateStarved {
			starvedCount++
		}
	}
	r.matchLimiter.setCounts(starvedCount, len(matches))
	r.starvedCount.Set(float64(starvedCount))
}
