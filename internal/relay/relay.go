// Package relay is the relay role. It pulls each match on demand from a parent
// relay or from the origins, and serves it to viewers and child relays.
package relay

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/revocation"
	"tuvalo.example/spectator/internal/joins/gateway"
	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/internal/stream/overload"
	"tuvalo.example/spectator/internal/stream/streamhost"
	"tuvalo.example/spectator/protocol"
)

// lingerPeriod is how long a match without subscribers is still pulled.
const lingerPeriod = 3 * time.Second

// flowsPerCore covers the viewers and standbys of a full core, and takes 2 MiB.
const flowsPerCore = 4096

// Config holds the relay's own flags.
type Config struct {
	Fanout         fanout.Config `embed:""`
	ReplayCacheMiB uint32        `name:"replay-cache-mib" help:"Memory in MiB for segments of recordings (default: a quarter of the node's memory)." placeholder:"N"`
	// The acknowledgement filter saves about a sixth of the CPU. It is off by default, because it needs privileges and
	// attaching it can briefly reset a device. Set this on every dedicated relay. See journal/decisions/acknowledgement-filter.md.
	PublicDevice string `name:"public-device" help:"Network device on which viewers' packets arrive. The relay drops their superseded TCP acknowledgements there, to save CPU. It needs Linux, CAP_BPF and CAP_NET_ADMIN." placeholder:"NAME"`
}

type relay struct {
	*streamhost.Host[*match]
	starvedCount  prometheus.Gauge
	parentChanges prometheus.Counter
	congestions   prometheus.Counter
	gateway       *gateway.Gateway
	// isCongested belongs to maintainMatches.
	isCongested bool
}

// Run serves until ctx ends, then moves its subscribers to other relays and returns.
func Run(ctx context.Context, nodeRuntime *node.Runtime, config Config) (err error) {
	r := new(relay)
	nodeRuntime.Security.SetRevocationSource(nodeRuntime.Membership.GetRevocations)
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
	ackFilter := r.attachAckFilter(config.PublicDevice)
	if ackFilter != nil {
		defer ackFilter.Close()
	}
	defer r.startHTTP(ctx, config.ReplayCacheMiB)()
	defer r.Engine.Close()
	viewers := fanout.ListenerConfig{
		Kind: fanout.Viewers, TLS: r.Security.PublicServerTLS(), CheckRequest: r.Security.CheckRequest,
		IssueTicket: r.issueTicket, Authorize: r.authorizeViewer, Admit: r.admitSubscriber, AckFilter: ackFilter,
	}
	err = cmp.Or(r.StartRelayListener(r.admitSubscriber), r.Engine.StartListener(r.PublicListener, viewers))
	if err != nil {
		return err
	}
	r.Supervise(ctx, overload.DownlinkInterval, func() {
		r.maintainMatches(ctx)
		r.Engine.Rebalance(r.gateway.GetPeerUtilization)
	}, func() bool {
		status := r.Engine.Controller.GetStatus()
		return status.ViewerCount+status.RelayCount == 0
	})
	return nil
}

// attachAckFilter returns nil if the relay runs without the filter.
func (r *relay) attachAckFilter(device string) *ackfilter.Filter {
	if device == "" {
		return nil
	}
	filter, err := ackfilter.Attach(device, min(flowsPerCore*runtime.GOMAXPROCS(0), node.GetDescriptorLimit()))
	if err != nil {
		r.Logger.Warn("running without the acknowledgement filter of --public-device, so each viewer costs more CPU", "error", err)
		return nil
	}
	r.Logger.Info("filtering viewers' TCP acknowledgements", "device", device, "hook", filter.Hook)
	return filter
}

func (r *relay) issueTicket(subscribe *protocol.Subscribe) (protocol.Ticket, error) {
	return r.gateway.IssueTicket(subscribe, func(token auth.VerifiedToken) bool {
		return token.IsUndelayed && r.Engine.CarriesMatch(casterPrefix+subscribe.Match) || r.Engine.CarriesMatch(subscribe.Match)
	})
}

func (r *relay) authorizeViewer(subscribe *protocol.Subscribe) (revocation.SubjectHash, error) {
	token, err := r.Security.AuthorizeToken(subscribe.Token, subscribe.Match, auth.ScopeWatch)
	if err != nil {
		return "", err
	}
	subscribe.Undelayed = token.IsUndelayed
	if r.Membership.View().Nodes[subscribe.Relay].Role != cluster.RoleRelay {
		subscribe.Relay = "" // so that clients cannot add to the controller's accounts
	}
	_, err = r.VerifyAssignment(auth.PurposeRoute, subscribe.Route, subscribe.Match)
	return token.Subject, err
}

func (r *relay) admitSubscriber(subscribe *protocol.Subscribe, _ *protocol.Accept) (*fanout.Stream, error) {
	assignment, err := r.VerifyAssignment(auth.PurposeRoute, subscribe.Route, subscribe.Match)
	if err != nil {
		return nil, err
	}
	// A viewer keeps the route of its ticket, whose origins may since have been replaced.
	route := subscribe.Route
	if published := r.gateway.GetRoute(subscribe.Match); published != "" && published != route {
		newer, err := r.VerifyAssignment(auth.PurposeRoute, published, subscribe.Match)
		order := cmp.Or(cmp.Compare(newer.Epoch, assignment.Epoch), cmp.Compare(len(newer.Origins), len(assignment.Origins)))
		if err == nil && newer.Key().SharesStream(assignment.Key()) && order > 0 {
			assignment, route = newer, published
		}
	}
	key := assignment.Key()
	if subscribe.Undelayed && assignment.MayBeDelayed() {
		key = casterPrefix + key
	}
	for {
		m := r.AcquireMatch(key)
		if m.offerRoute(assignment, route) {
			return m.stream, nil
		}
		r.DiscardMatch(m)
	}
}

// maintainMatches also shares a full downlink: it takes T1 from the matches with the fewest viewers first.
func (r *relay) maintainMatches(ctx context.Context) {
	matches, starvedCount := r.ListMatches(), 0
	sources := make([]overload.Source, len(matches))
	for index, m := range matches {
		m.maintain(ctx)
		sources[index] = overload.Source{Parent: m.observed.Parent, QueueDelay: m.observed.QueueDelay, Lag: m.observed.Lag}
		if m.observed.State == protocol.StateStarved {
			starvedCount++
		}
	}
	r.starvedCount.Set(float64(starvedCount))

	slices.SortFunc(matches, func(a, b *match) int {
		return cmp.Or(cmp.Compare(a.observed.ViewerCount, b.observed.ViewerCount), cmp.Compare(a.id, b.id))
	})
	baseOnlyCount, wasCongested := r.Engine.Controller.UpdateDownlink(clock.Now(), sources), r.isCongested
	r.isCongested = !r.Engine.HasCapacityForMatch()
	if r.isCongested && !wasCongested {
		r.congestions.Inc()
		r.Logger.Warn("the link from other nodes holds many matches back; limiting new matches", "match_count", len(matches))
	}
	for index, m := range matches {
		// Paused viewers would keep a starved match open by testing it in turn.
		if baseOnlyCount > 0 && m.observed.State == protocol.StateStarved && m.observed.ViewerCount == 0 {
			r.DiscardMatch(m)
		} else {
			m.driver.Do(func(now time.Duration) { m.upstream.SetBaseLayerOnly(now, index < baseOnlyCount) })
		}
	}
}
