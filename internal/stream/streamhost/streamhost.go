// Package streamhost is what origins and relays share: a fan-out engine, a table
// of matches that exist on demand, load reports and the drain sequence.
package streamhost

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/stream/fanout"
	"tuvalo.example/spectator/protocol"
)

// maxDrainDuration bounds the wait for clients that have nowhere to move.
const maxDrainDuration = 5 * time.Second

// Match is a role's state for one match. Its methods are safe for concurrent use.
type Match interface {
	comparable
	// IsInUse reports whether the match has a subscriber or an encoder.
	IsInUse() bool
	GetLoad() cluster.MatchLoad
	Close()
}

// Host is safe for concurrent use.
type Host[M Match] struct {
	*node.Runtime
	Engine *fanout.Engine
	// IngressBytes counts the video bytes that the role received.
	IngressBytes atomic.Uint64
	// AddRoleLoad, if set before Supervise, adds what Engine does not know to a heartbeat's load.
	AddRoleLoad func(*cluster.Load)

	lingerPeriod time.Duration
	createMatch  func(key cluster.MatchKey) M

	mutex   sync.Mutex
	entries map[cluster.MatchKey]*entry[M] // guarded by mutex
}

type entry[M Match] struct {
	match M
	// key is that of a schedule until AcquireMatch has been called for one of its broadcasts.
	key    cluster.MatchKey
	usedAt time.Duration
}

// New returns a host that closes a match after lingerPeriod without use. The caller must close its Engine.
func New[M Match](nodeRuntime *node.Runtime, config fanout.Config, lingerPeriod time.Duration, createMatch func(key cluster.MatchKey) M) (*Host[M], error) {
	engine, err := fanout.New(config, fanout.Environment{
		NodeID: nodeRuntime.Self.ID, Logger: nodeRuntime.Logger, Metrics: nodeRuntime.Metrics,
		ReadCoreCount: utilization.ReadCoreCount, MaxCoreCount: runtime.NumCPU(), CheckSubject: nodeRuntime.Security.CheckSubject,
		DeviceMbps: utilization.ReadDeviceMbps(nodeRuntime.PublicListener.Addr().(*net.TCPAddr).IP),
	})
	if err != nil {
		return nil, err
	}
	h := &Host[M]{
		Runtime: nodeRuntime, Engine: engine, lingerPeriod: lingerPeriod, createMatch: createMatch,
		entries: map[cluster.MatchKey]*entry[M]{},
	}
	metrics := promauto.With(h.Metrics)
	metrics.NewCounterFunc(prometheus.CounterOpts{
		Name: "tuvalo_ingress_bytes_total", Help: "Video bytes received from encoders, origins or parent relays.",
	}, func() float64 { return float64(h.IngressBytes.Load()) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_hosted_matches", Help: "Matches that this origin or relay holds.",
	}, func() float64 { return float64(len(h.ListMatches())) })
	return h, nil
}

// StartRelayListener accepts child relays in the background. admit returns a child relay's stream.
func (h *Host[M]) StartRelayListener(admit func(*protocol.Subscribe, *protocol.Accept) (*fanout.Stream, error)) error {
	return h.Engine.StartListener(h.InternalListener, fanout.ListenerConfig{
		Kind: fanout.Relays, TLS: h.Security.InternalServerTLS(), CheckRequest: h.Security.CheckRequest, Admit: admit,
	})
}

// Supervise calls maintain every interval. When ctx ends it redirects the
// subscribers, continues until isDrained, and closes the matches.
func (h *Host[M]) Supervise(ctx context.Context, interval time.Duration, maintain func(), isDrained func() bool) {
	defer h.closeMatches(func(*entry[M]) bool { return true })
	h.Membership.SetLoadSource(h.getLoad)
	h.SetReadiness(h.checkReadiness)
	go h.followProbePeers(ctx)
	context.AfterFunc(ctx, h.Engine.Drain)

	for range time.Tick(interval) {
		drainDuration := h.Engine.GetDrainDuration() // read first, so that maintain runs at least once during a drain
		maintain()
		h.closeMatches(h.hasLingered)
		if drainDuration > 0 && isDrained() {
			return
		}
		if drainDuration > maxDrainDuration {
			h.Logger.Warn("stopping with clients that did not move", "drain_duration", maxDrainDuration)
			return
		}
	}
}

func (h *Host[M]) checkReadiness() error {
	if len(h.Membership.View().Nodes) == 0 {
		return protocol.Errorf(protocol.CodeUnavailable, "%s has not reached a coordinator yet", h.Self.ID)
	}
	return nil
}

// VerifyAssignment verifies a signed grant or route, which must be for match.
func (h *Host[M]) VerifyAssignment(purpose auth.Purpose, signed, match string) (cluster.Assignment, error) {
	assignment, err := h.Security.VerifyAssignment(purpose, signed)
	if err == nil && assignment.Match != match {
		err = protocol.Errorf(protocol.CodeForbidden, "the %v is for match %q, not %.140q", purpose, assignment.Match, match)
	}
	return assignment, err
}

// AcquireMatch returns the match with key, creating it if needed. It stays open
// for at least the linger period. A schedule shares its match with the first of its broadcasts.
func (h *Host[M]) AcquireMatch(key cluster.MatchKey) M {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := key.StreamKey()
	if shared := h.entries[index]; h.entries[key] != nil || shared != nil && !shared.key.SharesStream(key) {
		index = key
	}
	e := h.entries[index]
	if e == nil {
		e = &entry[M]{match: h.createMatch(key), key: key}
		h.entries[index] = e
	} else if key != key.StreamKey() {
		e.key = key
	}
	e.usedAt = clock.Now()
	return e.match
}

// DiscardMatch closes match now, if it is still open.
func (h *Host[M]) DiscardMatch(match M) {
	h.closeMatches(func(e *entry[M]) bool { return e.match == match })
}

// ListMatches returns the open matches in no order.
func (h *Host[M]) ListMatches() []M {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	matches := make([]M, 0, len(h.entries))
	for _, e := range h.entries {
		matches = append(matches, e.match)
	}
	return matches
}

func (h *Host[M]) hasLingered(e *entry[M]) bool {
	now := clock.Now()
	if e.match.IsInUse() {
		e.usedAt = now
	}
	return now > e.usedAt+h.lingerPeriod
}

func (h *Host[M]) closeMatches(shouldClose func(*entry[M]) bool) {
	var removed []M
	h.mutex.Lock()
	for id, e := range h.entries {
		if shouldClose(e) {
			removed = append(removed, e.match)
			delete(h.entries, id)
		}
	}
	h.mutex.Unlock()
	for _, match := range removed {
		match.Close()
	}
}

func (h *Host[M]) getLoad() cluster.Load {
	load := h.Engine.GetLoad()
	load.IngressBytes = h.IngressBytes.Load()
	if h.AddRoleLoad != nil {
		h.AddRoleLoad(&load)
	}
	for _, match := range h.ListMatches() {
		load.Matches = append(load.Matches, match.GetLoad())
	}
	return load
}
