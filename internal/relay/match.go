package relay

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/protocol"
)

// casterPrefix precedes the key of a match's second stream, which has no spectator delay. No match ID has a slash.
const casterPrefix = "undelayed/"

// match joins one match's upstream to its local stream.
type match struct {
	id       string
	relay    *relay
	stream   *fanout.Stream
	observed upstream.Status // belongs to relay.maintainMatches
	// snapshotRoute is the signed snapshotAssignment. Both belong to relay.maintainMatches.
	snapshotRoute      string
	snapshotAssignment cluster.Assignment

	driver   *transport.Driver // guards every field below
	upstream *upstream.Upstream
	// answeredLookupAt is the start of the latest lookup that has its answer.
	answeredLookupAt time.Duration
}

func (r *relay) createMatch(key cluster.MatchKey) *match {
	parentTLS := r.Security.InternalClientTLS(cluster.RoleOrigin, cluster.RoleRelay)
	id, isUndelayed := strings.CutPrefix(key.Name(), casterPrefix)
	m := &match{id: id, relay: r, driver: transport.NewDriver(parentTLS)}
	m.stream = r.Engine.NewStream(key.Name(), fanout.StreamHooks{
		OnKeyframeRequest: func(after protocol.FrameID, urgent bool) {
			m.driver.Do(func(now time.Duration) { m.upstream.RequestKeyframe(now, after, urgent) })
		},
		OnReport: func(_ uint64, report *protocol.Report) {
			m.driver.Do(func(now time.Duration) { m.upstream.HandleReport(now, report) })
		},
	})
	m.upstream = upstream.New(clock.Now(), r.Self.ID, rand.Uint64(), m.driver, m.stream)
	m.upstream.IsUndelayed = isUndelayed
	m.driver.Start(m.upstream)
	return m
}

// offerRoute returns false if the match must be replaced by a new one.
func (m *match) offerRoute(assignment cluster.Assignment, route string) (usable bool) {
	m.driver.Do(func(now time.Duration) {
		usable = m.upstream.OfferRoute(now, m.relay.Membership.View(), assignment, route)
		m.stream.ExpectBitrate(m.upstream.Status().ScheduledKbps)
	})
	return usable
}

// maintain applies membership changes and added origins, records metrics, and updates observed.
func (m *match) maintain(ctx context.Context) {
	if route := m.relay.gateway.GetRoute(m.id); route != "" && route != m.snapshotRoute {
		if assignment, err := m.relay.VerifyAssignment(auth.PurposeRoute, route, m.id); err == nil {
			m.snapshotRoute, m.snapshotAssignment = route, assignment
		}
	}
	m.driver.Do(func(now time.Duration) {
		m.upstream.AddOrigins(now, m.snapshotAssignment, m.snapshotRoute)
		if m.upstream.Maintain(now, m.relay.Membership.View()) {
			go m.lookUp(ctx, now)
		}
		status := m.upstream.Status()
		m.relay.IngressBytes.Add(status.IngressBytes - m.observed.IngressBytes)
		if m.observed.Parent != "" && status.Parent != m.observed.Parent {
			m.relay.parentChanges.Inc()
			m.relay.Logger.Info("parent changed", "match", m.id, "from", m.observed.Parent, "to", status.Parent)
		}
		if status.State == protocol.StateStarved && m.observed.State != protocol.StateStarved {
			m.relay.Logger.Warn("match is starved; redirecting subscribers", "match", m.id, "parent", status.Parent)
		}
		m.observed = status
	})
}

// lookUp asks a coordinator about a silent match. Without an answer the relay keeps waiting.
func (m *match) lookUp(ctx context.Context, startedAt time.Duration) {
	const lookupTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	record, route, err := m.relay.Membership.LookupMatch(ctx, m.id)
	if err != nil {
		m.relay.Logger.Debug("match lookup failed", "match", m.id, "error", err)
		return
	}
	m.driver.Do(func(now time.Duration) {
		if startedAt > m.answeredLookupAt {
			m.answeredLookupAt = startedAt
			m.upstream.HandleLookup(now, &record, route)
			m.stream.ExpectBitrate(m.upstream.Status().ScheduledKbps)
		}
	})
}

func (m *match) GetLoad() cluster.MatchLoad {
	load := cluster.MatchLoad{Match: m.id, ViewerCount: m.stream.Audience().ViewerCount, Viewing: m.stream.GetViewing()}
	load.FrozenViewerCount = m.stream.CountFrozenViewers()
	m.driver.Do(func(time.Duration) {
		if m.upstream.IsUndelayed { // or the match's viewer count would fall when its casters see the end
			load.ViewerCount, load.FrozenViewerCount, load.Viewing = 0, 0, nil
		}
		status := m.upstream.Status()
		if load.Parent, load.State = status.Parent, status.State; !status.Ended {
			load.LastTimestamp = status.LastTimestamp
		}
	})
	return load
}

func (m *match) IsInUse() bool { return m.stream.SubscriberCount() > 0 }

func (m *match) Close() {
	m.driver.Stop()
	m.stream.Close()
}
