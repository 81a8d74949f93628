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
	// sweepPausePerMatch lengthens the pause between sweeps, which so compare at most 1,000 matches per second in vain.
	sweepPausePerMatch = time.Millisecond
	// maxRequestedMatches bounds a requestQueue. The sweep covers the rest.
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
	// SweepInterval is the least pause between two sweeps over the matches that may need repair.
	SweepInterval  time.Duration
	BytesPerSecond rate.Limit
}

// Repairer is safe for concurrent use.
type Repairer struct {
	Config
	limiter      *rate.Limiter
	backlog      atomic.Int64 // as of finishStart or the last sweep
	copyingCount atomic.Int64 // matches that running rounds have found incomplete
	copiedFrames atomic.Int64
	inProgress   sync.Map // cluster.MatchKey -> struct{}
	// requests passes the settled matches on to settledRequests, so that no decision waits for the copy of a whole recording.
	requests, settledRequests *requestQueue
}

// requestQueue is safe for concurrent use.
type requestQueue struct {
	ready   chan struct{}
	mutex   sync.Mutex
	matches map[cluster.MatchKey]struct{}
}

func newRequestQueue() *requestQueue {
	return &requestQueue{ready: make(chan struct{}, 1), matches: map[cluster.MatchKey]struct{}{}}
}

func (q *requestQueue) addMatch(match cluster.MatchKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.matches) < maxRequestedMatches {
		q.matches[match] = struct{}{}
		wait.Notify(q.ready)
	}
}

// serve calls handle with all queued matches whenever there are some, until ctx ends.
func (q *requestQueue) serve(ctx context.Context, handle func([]cluster.MatchKey)) {
	for wait.Sleep(ctx, requestInterval) == nil {
		select {
		case <-q.ready:
		case <-ctx.Done():
			return
		}
		q.mutex.Lock()
		matches := slices.Collect(maps.Keys(q.matches))
		q.matches = map[cluster.MatchKey]struct{}{}
		q.mutex.Unlock()
		handle(matches)
	}
}

// New returns a Repairer that is idle until Run.
func New(config Config) *Repairer {
	return &Repairer{
		Config: config, limiter: rate.NewLimiter(config.BytesPerSecond, record.MaxSize),
		requests: newRequestQueue(), settledRequests: newRequestQueue(),
	}
}

// Backlog returns the number of matches that are not reconciled with all peers.
func (r *Repairer) Backlog() int { return int(max(r.backlog.Load(), r.copyingCount.Load())) }

// CopiedFrameCount returns the number of frames copied from peers.
func (r *Repairer) CopiedFrameCount() int64 { return r.copiedFrames.Load() }

// Request repairs match without waiting for the sweep to reach it. It never blocks.
func (r *Repairer) Request(match cluster.MatchKey) { r.requests.addMatch(match) }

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
	requests.Go(func() {
		r.requests.serve(ctx, func(keys []cluster.MatchKey) { r.repairRequested(ctx, keys, r.settledRequests) })
	})
	requests.Go(func() {
		r.settledRequests.serve(ctx, func(keys []cluster.MatchKey) { r.repairRequested(ctx, keys, nil) })
	})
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

// sweepMatches reconciles the matches that the catalog lists. matchCount omits those whose records the node lacked.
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
	return matchCount - current.storedRecordCount, errors.Join(err, current.firstError)
}

// repairRequested leaves the settled matches to settledQueue, unless that is nil.
func (r *Repairer) repairRequested(ctx context.Context, keys []cluster.MatchKey, settledQueue *requestQueue) {
	current := r.newRound()
	current.isRequested = true
	for page := range slices.Chunk(keys, nodeapi.MaxBatchSize) {
		current.reconcilePage(ctx, slices.DeleteFunc(r.readMatches(page), func(match cluster.MatchRecord) bool {
			isDeferred := settledQueue != nil && match.IsSettled()
			if isDeferred {
				settledQueue.addMatch(match.Key())
			}
			return isDeferred
		}))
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
