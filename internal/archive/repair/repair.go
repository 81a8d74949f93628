// Package repair gives one archive node the frames that its peers hold, as far as the decisions of its
// matches allow. It also applies deletions. Each node only pulls frames, so nodes need not coordinate.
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
	// retryInterval separates two attempts at finishStart.
	retryInterval = 250 * time.Millisecond
	// requestInterval separates two rounds of requested repairs. A decision may wait for one.
	requestInterval = 50 * time.Millisecond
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
	ListCurrentMatches(ctx context.Context) (membership.MatchPage, error)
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
	backlog       atomic.Int64 // as of finishStart or the last sweep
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
	for err := r.finishStart(ctx); err != nil; err = r.finishStart(ctx) {
		if time.Since(startedAt) > coordinatorStartDuration {
			logError("cannot list the current matches yet", err)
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

// finishStart stores the records of the matches that have open ledgers, whose fences a restored snapshot may lack.
// Its work does not depend on the number of finished matches.
func (r *Repairer) finishStart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	page, err := r.Catalog.ListCurrentMatches(ctx)
	if err != nil {
		return err
	}
	if err := r.Store.MergeMatches(ctx, page.Records); err != nil {
		return err
	}
	r.backlog.Store(int64(len(page.Records)))
	for index := range page.Records {
		r.Request(page.Records[index].Key())
	}
	return r.Store.FinishStart(page.LogEnds)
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
	if err == nil && current.firstError == nil {
		r.Store.MarkRecordsComplete()
	}
	return matchCount, errors.Join(err, current.firstError)
}

func (r *Repairer) serveRequests(ctx context.Context) {
	for wait.Sleep(ctx, requestInterval) == nil {
		select {
		case <-r.requestsReady:
		case <-ctx.Done():
			return
		}
		r.mutex.Lock()
		matches := slices.Collect(maps.Keys(r.requested))
		r.requested = map[cluster.MatchKey]struct{}{}
		r.mutex.Unlock()
		current := r.newRound()
		current.isRequested = true
		current.reconcilePage(ctx, r.readMatches(matches))
	}
}

// readMatches returns the stored record of each match, with all its ledgers. Without one, the result has no epoch.
func (r *Repairer) readMatches(keys []cluster.MatchKey) (page []cluster.MatchRecord) {
	for _, key := range keys {
		if own, err := r.Store.GetReplica(key); err == nil && !own.Summary.Ledgers.IsEmpty() { // or else the sweep covers it
			unrecorded := cluster.MatchRecord{Assignment: cluster.Assignment{Match: key.Name(), Incarnation: key}, State: protocol.MatchLive}
			page = append(page, nodeapi.MergeRecord(unrecorded, []nodeapi.Replica{own}))
		}
	}
	return page
}
