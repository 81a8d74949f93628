// Package replicator is the origin's side of the archive. It sends each frame to
// the match's three archive nodes and reports it saved once two voters of one
// ledger have synced it and all earlier frames are saved.
// Nothing in it blocks the caller on a node.
package replicator

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// maintenanceInterval is the period of timeouts, retries and membership checks.
	maintenanceInterval = 100 * time.Millisecond
	// quorumSilence is the silence after which CheckQuorum does not count a node.
	quorumSilence = 5 * nodeapi.ReceiptInterval
)

// Config configures a Replicator. Only View is required.
type Config struct {
	View    func() *cluster.View
	TLS     *tls.Config
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// BudgetBytes bounds the unsaved frames of all writers. With 0 it is the bound of one.
	BudgetBytes int64
}

// Replicator holds one connection to each archive node. It and its writers are
// safe for concurrent use.
type Replicator struct {
	config     Config
	httpClient *http.Client
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	hooksReady chan struct{}

	savedFrames, droppedFrames prometheus.Counter
	saveLatency                prometheus.Histogram

	// mutex guards the fields below, and the mutable fields of links, writers and entries.
	mutex        sync.Mutex
	links        map[string]*link
	unsavedBytes int64
	hookCalls    []func()
}

// New starts a Replicator, which connects to every archive node in the view.
func New(config Config) *Replicator {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.BudgetBytes = cmp.Or(config.BudgetBytes, maxWriterBytes)
	r := &Replicator{
		config: config, httpClient: httpapi.NewClient(config.TLS),
		hooksReady: make(chan struct{}, 1), links: map[string]*link{},
	}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	r.registerMetrics()
	r.goroutines.Go(r.runMaintenance)
	r.goroutines.Go(r.runHooks)
	return r
}

func (r *Replicator) registerMetrics() {
	factory := promauto.With(r.config.Metrics)
	r.savedFrames = factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_replicator_saved_frames_total", Help: "Frames synced by two archive nodes.",
	})
	r.droppedFrames = factory.NewCounter(prometheus.CounterOpts{
		Name: "tuvalo_replicator_dropped_frames_total", Help: "Frames not taken because a buffer was full or a reference was missing. A publisher may backfill them.",
	})
	r.saveLatency = factory.NewHistogram(prometheus.HistogramOpts{
		Name: "tuvalo_replicator_save_seconds", Help: "Time from a frame's arrival at the origin until it is saved.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_replicator_unsaved_bytes", Help: "Memory held by frames that are not saved yet.",
	}, func() float64 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return float64(r.unsavedBytes)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tuvalo_replicator_oldest_unsaved_seconds", Help: "Age of the oldest frame that is not saved yet.",
	}, func() float64 { return r.measureUnsavedAge().Seconds() })
}

// Close disconnects from all nodes. No hook runs after it returns.
func (r *Replicator) Close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.goroutines.Wait()
}

// CheckQuorum returns nil if two of archives have recently said that they can
// write. Otherwise its error gives the reason for each of the others.
func (r *Replicator) CheckQuorum(archives []string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var reasons []string
	now := clock.Now()
	for _, node := range archives {
		if err := r.ensureLink(node).checkHealth(now); err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", node, err))
		}
	}
	return checkAvailableCount(len(archives), reasons)
}

// checkAvailableCount takes one reason for each node that is unavailable.
func checkAvailableCount(nodeCount int, reasons []string) error {
	availableCount := nodeCount - len(reasons)
	if availableCount >= nodeapi.Quorum {
		return nil
	}
	return protocol.Errorf(protocol.CodeUnavailable, "saving needs %d archive nodes and %d of %d are available (%s)",
		nodeapi.Quorum, availableCount, nodeCount, strings.Join(reasons, "; "))
}

// ensureLink requires the mutex.
func (r *Replicator) ensureLink(node string) *link {
	if existing := r.links[node]; existing != nil {
		return existing
	}
	ctx, cancel := context.WithCancel(r.ctx)
	created := &link{
		replicator: r, node: node, cancel: cancel, failure: errNotConnected,
		queueReady: make(chan struct{}, 1), replicas: map[*replica]struct{}{},
		backlogLimiter: rate.NewLimiter(minBacklogBytesPerSecond, batchBytes+protocol.MaxFrameSize),
	}
	r.links[node] = created
	if ctx.Err() == nil {
		r.goroutines.Go(func() { created.run(ctx) })
	}
	return created
}

func (r *Replicator) runMaintenance() {
	ticker := time.NewTicker(maintenanceInterval)
	defer ticker.Stop()
	for {
		r.maintainLinks(r.config.View())
		select {
		case <-ticker.C:
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *Replicator) maintainLinks(view *cluster.View) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, node := range view.Nodes {
		if node.Role == cluster.RoleArchive {
			r.ensureLink(id)
		}
	}
	for id, link := range r.links {
		if node, isMember := view.Nodes[id]; !isMember && len(link.replicas) == 0 {
			link.cancel()
			delete(r.links, id)
		} else {
			link.maintain(clock.Now(), node.InternalURL, isMember)
		}
	}
}

// queueHook requires the mutex.
func (r *Replicator) queueHook(call func()) {
	r.hookCalls = append(r.hookCalls, call)
	wait.Notify(r.hooksReady)
}

// runHooks calls hooks in order and without the mutex, so that they may take locks
// that are held around calls to this package.
func (r *Replicator) runHooks() {
	for {
		select {
		case <-r.hooksReady:
		case <-r.ctx.Done():
			return
		}
		r.mutex.Lock()
		calls := r.hookCalls
		r.hookCalls = nil
		r.mutex.Unlock()
		for _, call := range calls {
			call()
		}
	}
}
