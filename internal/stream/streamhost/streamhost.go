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

// AdmitFunc returns the stream for a new subscriber.
type AdmitFunc = func(*protocol.Subscribe, *protocol.Accept) (*fanout.Stream, error)

// Host is safe for concurrent use.
type Host[M Match] struct {
	*node.Runtime
	Engine *fanout.Engine
	// IngressBytes counts the video bytes that the role received.
	IngressBytes atomic.Uint64
	// GetRoleUtilization, if set before Supervise, returns the use of resources that Engine does not know.
	GetRoleUtilization func() float64

	lingerPeriod time.Duration
	createMatch  func(key cluster.MatchKey) M
	failures     chan error

	mutex   sync.Mutex
	entries map[cluster.MatchKey]*entry[M] // guarded by mutex
}

type entry[M Match] struct {
	match  M
	usedAt time.Duration
}

// New returns a host that closes a match after lingerPeriod without use.
func New[M Match](nodeRuntime *node.Runtime, config fanout.Config, lingerPeriod time.Duration, createMatch func(key cluster.MatchKey) M) (*Host[M], error) {
	environment := fanout.Environment{NodeID: nodeRuntime.Self.ID, Logger: nodeRuntime.Logger, Metrics: nodeRuntime.Metrics}
	if !nodeRuntime.PublicListener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		environment.DeviceMbps = utilization.ReadDeviceMbps()
	}
	engine, err := fanout.New(config, environment)
	if err != nil {
		return nil, err
	}
	h := &Host[M]{
		Runtime: nodeRuntime, Engine: engine, lingerPeriod: lingerPeriod, createMatch: createMatch,
		failures: make(chan error, 1), entries: map[cluster.MatchKey]*entry[M]{},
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

// Go runs serve in the background. If it returns early, Supervise fails.
func (h *Host[M]) Go(serve func() error) {
	go func() {
		select {
		case h.failures <- serve():
		default:
		}
	}()
}

// ServeRelays accepts subscribers on the internal listener in the background.
func (h *Host[M]) ServeRelays(admit AdmitFunc) {
	h.Go(func() error {
		return h.Engine.Serve(h.InternalListener, fanout.ListenerConfig{
			Kind: fanout.Relays, TLS: h.Security.InternalServerTLS(), CheckRequest: h.Security.CheckRequest, Admit: admit,
		})
	})
}

// Supervise calls maintain every interval. When ctx ends it redirects the
// subscribers, continues until isDrained, and closes the host.
func (h *Host[M]) Supervise(ctx context.Context, interval time.Duration, maintain func(), isDrained func() bool) error {
	defer h.Engine.Close()
	defer h.closeMatches(func(*entry[M]) bool { return true })
	h.Membership.SetLoadSource(h.getLoad)
	h.SetReadiness(h.checkReadiness)
	go h.followProbePeers(ctx)

	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var drainDeadline <-chan time.Time
	for drainRequest := ctx.Done(); ; {
		select {
		case err := <-h.failures:
			return err
		case <-drainRequest:
			h.Engine.Drain()
			drainRequest, drainDeadline = nil, time.After(maxDrainDuration)
		case <-drainDeadline:
			h.Logger.Warn("stopping with clients that did not move", "drain_duration", maxDrainDuration)
			return nil
		case <-ticker.C:
			maintain()
			h.closeMatches(h.hasLingered)
			if drainDeadline != nil && isDrained() {
				return nil
			}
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

// HasMatch reports whether AcquireMatch would find the match with key.
func (h *Host[M]) HasMatch(key cluster.MatchKey) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.entries[key] != nil
}

// AcquireMatch returns the match with key, creating it if needed. It stays open
// for at least the linger period.
func (h *Host[M]) AcquireMatch(key cluster.MatchKey) M {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	e := h.entries[key]
	if e == nil {
		e = &entry[M]{match: h.createMatch(key)}
		h.entries[key] = e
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
	stats := h.Engine.Stats()
	load := cluster.Load{
		Utilization: stats.Utilization, Full: stats.Full, CoreCount: runtime.GOMAXPROCS(0), ViewerCount: stats.ViewerCount,
		IngressBytes: h.IngressBytes.Load(), EgressBytes: stats.EgressBytes, Drops: stats.Drops, SpareByteRate: stats.SpareByteRate,
	}
	if h.GetRoleUtilization != nil {
		load.Utilization = max(load.Utilization, h.GetRoleUtilization())
	}
	for _, match := range h.ListMatches() {
		load.Matches = append(load.Matches, match.GetLoad())
	}
	return load
}

// CountMatches returns the length of ListMatches.
func (h *Host[M]) CountMatches() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return len(h.entries)
}
