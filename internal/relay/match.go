package relay

import (
	"context"
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/protocol"
)

// lookupInterval is how long a match is silent before the relay asks a
// coordinator whether it has ended or moved, and the least time between two such questions.
const lookupInterval = time.Second

// match joins one match's upstream to its local stream.
type match struct {
	id     string
	key    cluster.MatchKey
	relay  *relay
	stream *fanout.Stream

	driver     *transport.Driver // guards every field below
	upstream   *upstream.Upstream
	assignment cluster.Assignment
	route      string
	view       *cluster.View // from which the sources were last computed
	lookupAt   time.Duration
	observed   upstream.Status // at the last maintenance
}

func (r *relay) createMatch(key cluster.MatchKey) *match {
	m := &match{id: key.Name(), key: key, relay: r, driver: transport.NewDriver(r.Security.InternalClientTLS())}
	m.stream = r.Engine.NewStream(m.id, fanout.StreamHooks{
		OnKeyframeRequest: func(after protocol.FrameID, urgent bool) {
			m.driver.Do(func(now time.Duration) { m.upstream.RequestKeyframe(now, after, urgent) })
		},
		OnReport: func(_ uint64, report *protocol.Report) {
			m.driver.Do(func(now time.Duration) { m.upstream.HandleReport(now, report) })
		},
	})
	m.upstream = upstream.New(clock.Now(), r.Self.ID, rand.Uint64(), m.driver, m.stream)
	m.driver.Start(m.upstream)
	return m
}

// offerRoute adopts a verified route if its epoch is the highest so far. It
// returns false if the stream has ended and its last frames have expired: an
// encoder can continue a match that the coordinators ended as abandoned.
func (m *match) offerRoute(assignment cluster.Assignment, route string) (usable bool) {
	m.driver.Do(func(now time.Duration) {
		status := m.upstream.Status()
		usable = !status.Ended || now < status.LastFrameAt+protocol.MaxFrameAge
		if usable && assignment.Epoch > m.assignment.Epoch {
			m.assignment, m.route = assignment, route
			m.updateSources(now)
		}
	})
	return usable
}

func (m *match) updateSources(now time.Duration) {
	m.view = m.relay.Membership.View()
	m.upstream.SetSources(now, upstream.FindSources(m.view, m.relay.Self.ID, &m.assignment, m.route))
}

// maintain applies membership changes, records metrics, and returns the match's status.
func (m *match) maintain(ctx context.Context) (status upstream.Status) {
	m.driver.Do(func(now time.Duration) {
		if m.view != nil && m.view != m.relay.Membership.View() {
			m.updateSources(now)
		}
		status = m.upstream.Status()
		if silence := now - status.LastFrameAt; silence >= lookupInterval && now >= m.lookupAt && !status.Ended {
			const backoffDivisor = 8 // a match silent for a minute is looked up every 8.5 s
			m.lookupAt = now + lookupInterval + silence/backoffDivisor
			go m.lookUp(ctx)
		}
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
	return status
}

func (m *match) setBaseLayerOnly(baseLayerOnly bool) {
	m.driver.Do(func(now time.Duration) { m.upstream.SetBaseLayerOnly(now, baseLayerOnly) })
}

// lookUp asks a coordinator about a silent match. Without an answer the relay keeps waiting.
func (m *match) lookUp(ctx context.Context) {
	const lookupTimeout = 3 * time.Second
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	record, route, err := m.relay.Membership.LookupMatch(ctx, m.id)
	switch {
	case err != nil:
		m.relay.Logger.Debug("match lookup failed", "match", m.id, "error", err)
	case record.Key() != m.key: // the ID now names another match
		m.driver.Do(func(time.Duration) { m.upstream.End(protocol.End{Last: m.upstream.Status().Newest}) })
	case record.State == protocol.MatchLive:
		m.offerRoute(record.Assignment, route)
	default:
		m.driver.Do(func(time.Duration) {
			last := protocol.FrameID{Epoch: record.Epoch, Sequence: record.LastSequence}
			if newest := m.upstream.Status().Newest; newest.Compare(last) > 0 {
				last = newest // an abandoned match has no End
			}
			m.upstream.End(protocol.End{Last: last})
		})
	}
}

func (m *match) GetLoad() cluster.MatchLoad {
	load := cluster.MatchLoad{Match: m.id, ViewerCount: m.stream.Audience().ViewerCount}
	m.driver.Do(func(time.Duration) {
		status := m.upstream.Status()
		load.Parent, load.State = status.Parent, status.State
	})
	return load
}

func (m *match) IsInUse() bool { return m.stream.SubscriberCount() > 0 }

func (m *match) Close() {
	m.driver.Stop()
	m.stream.Close()
}
