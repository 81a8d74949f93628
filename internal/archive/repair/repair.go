// Package repair keeps one archive node's store equal to the union of its peers'
// stores, for the matches that the coordinators assign to it. It also applies
// deletions. Each node only pulls frames, so nodes need not coordinate.
package repair

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/archive/store"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// retryInterval separates two attempts at initializeTrust, and two rounds of requested repairs.
	retryInterval = 250 * time.Millisecond
	// sweepPausePerMatch lengthens the pause between sweeps on a large node, which so
	// compares at most 1,000 matches per second on average.
	sweepPausePerMatch = time.Millisecond
	// maxRequestedMatches bounds the queue of Request. The sweep covers the rest.
	maxRequestedMatches = 65536
	catalogTimeout      = 10 * time.Second
	// coordinatorStartDuration covers the election of coordinators that start together with this node.
	coordinatorStartDuration = 10 * time.Second
)

// Catalog is the coordinators' record of matches. *membership.Agent implements it.
type Catalog interface {
	LookupMatch(ctx context.Context, match string) (found cluster.MatchRecord, route string, err error)
	ListArchiveMatches(ctx context.Context, archiveID, after string) (membership.MatchPage, error)
}

// Config configures a Repairer. Every field is required.
type Config struct {
	Node    string
	Store   *store.Store
	Catalog Catalog
	Peers   *nodeapi.Client
	Logger  *slog.Logger
	// SweepInterval is the least pause between two comparisons of all matches.
	SweepInterval  time.Duration
	BytesPerSecond rate.Limit
}

// Repairer is safe for concurrent use.
type Repairer struct {
	Config
	limiter       *rate.Limiter
	backlog       atomic.Int64 // as of initializeTrust or the last sweep
	copyingCount  atomic.Int64 // matches that running rounds have found incomplete
	copiedFrames  atomic.Int64
	inProgress    sync.Map // cluster.MatchKey -> struct{}
	requestsReady chan struct{}

	mutex     sync.Mutex
	requested map[cluster.MatchKey]struct{} // guarded by mutex
}

// New returns a Repairer that is idle until Run.
func New(config Config) *Repairer {
	return &Repairer{
		Config: config, limiter: rate.NewLimiter(config.BytesPerSecond, record.MaxSize),
		requestsReady: make(chan struct{}, 1), requested: map[cluster.MatchKey]struct{}{},
	}
}

// Backlog returns the number of matches that are not reconciled with all peers.
func (r *Repairer) Backlog() int { return int(max(r.backlog.Load(), r.copyingCount.Load())) }

// CopiedFrameCount returns the number of frames copied from peers.
func (r *Repairer) CopiedFrameCount() int64 { return r.copiedFrames.Load() }

// Request repairs match without waiting for the sweep to reach it. It never blocks.
func (r *Repairer) Request(match cluster.MatchKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.requested) < maxRequestedMatches {
		r.requested[match] = struct{}{}
		wait.Notify(r.requestsReady)
	}
}

// Run returns after ctx ends.
func (r *Repairer) Run(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	logError := func(message string, err error) {
		if err != nil && ctx.Err() == nil {
			logLimiter.Do(func() { r.Logger.Warn(message, "error", err) })
		}
	}
	startedAt := time.Now()
	for err := r.initializeTrust(ctx); err != nil; err = r.initializeTrust(ctx) {
		if time.Since(startedAt) > coordinatorStartDuration {
			logError("cannot initialize the trust of the assigned matches yet", err)
		}
		if wait.Sleep(ctx, retryInterval) != nil {
			return
		}
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	requests.Go(func() { r.serveRequests(ctx) })
	for ctx.Err() == nil {
		matchCount, err := r.sweepMatches(ctx)
		logError("repair sweep is incomplete", err)
		_ = wait.Sleep(ctx, max(r.SweepInterval, time.Duration(matchCount)*sweepPausePerMatch))
	}
}

func (r *Repairer) visitPages(ctx context.Context, visit func(page membership.MatchPage) error) error {
	for after := ""; ; {
		listContext, cancel := context.WithTimeout(ctx, catalogTimeout)
		page, err := r.Catalog.ListArchiveMatches(listContext, r.Node, after)
		cancel()
		if err == nil {
			err = visit(page)
		}
		after = page.Next
		if err != nil || after == "" {
			return err
		}
	}
}

// initializeTrust lowers the trust of every match that is older than this process,
// because a recent snapshot, once restored, looks like a restart.
func (r *Repairer) initializeTrust(ctx context.Context) error {
	r.backlog.Store(0)
	err := r.visitPages(ctx, func(page membership.MatchPage) error {
		r.Store.CompareLogEnds(page.LogEnds)
		r.backlog.Add(int64(len(page.Records)))
		var fences []record.Record
		for index := range page.Records {
			if err := r.Store.InitializeTrust(&page.Records[index]); err != nil {
				return err
			}
			fences = append(fences, r.listFences(&page.Records[index])...)
		}
		return r.Store.Merge(ctx, fences...)
	})
	if err != nil {
		return err
	}
	return r.Store.MarkTrustInitialized()
}

// listFences returns the records that have ended votes of this node on match. A restored snapshot may lack them.
func (r *Repairer) listFences(match *cluster.MatchRecord) (fences []record.Record) {
	if match.Epoch > 1 {
		fences = append(fences, record.NewSeal(match.Key(), match.Epoch-1, 0, 0))
	}
	if !slices.Contains(match.Archives, r.Node) && len(match.AddedArchives) == 0 {
		fences = append(fences, record.NewManifest(match.Key(), record.Manifest{ReplicaSet: match.ReplicaSet}))
	}
	return fences
}

// sweepMatches reconciles every assigned match.
func (r *Repairer) sweepMatches(ctx context.Context) (matchCount int, err error) {
	current := r.newRound()
	err = r.visitPages(ctx, func(page membership.MatchPage) error {
		matchCount += len(page.Records)
		current.reconcilePage(ctx, page.Records)
		return nil
	})
	if err == nil {
		r.backlog.Store(int64(current.pendingCount))
	}
	return matchCount, errors.Join(err, current.firstError)
}

func (r *Repairer) serveRequests(ctx context.Context) {
	for wait.Sleep(ctx, retryInterval) == nil {
		select {
		case <-r.requestsReady:
		case <-ctx.Done():
			return
		}
		r.mutex.Lock()
		matches := slices.Collect(maps.Keys(r.requested))
		r.requested = map[cluster.MatchKey]struct{}{}
		r.mutex.Unlock()
		r.newRound().reconcilePage(ctx, r.lookupMatches(ctx, matches))
	}
}

// lookupMatches omits the matches that it cannot look up in time; the sweep covers them.
func (r *Repairer) lookupMatches(ctx context.Context, matches []cluster.MatchKey) (page []cluster.MatchRecord) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	for _, match := range matches {
		found, _, err := r.Catalog.LookupMatch(ctx, match.Name())
		if err != nil || found.Key() != match || !slices.Contains(found.Archives, r.Node) {
			continue
		}
		page = append(page, found)
		// The End reaches this node first. Its time must reach the manifest, which a rebuild relies on.
		if held, _ := r.Store.GetSummary(match); found.State == protocol.MatchLive && held.GetEpoch(found.Epoch).Ended {
			r.Request(match)
		}
	}
	return page
}
