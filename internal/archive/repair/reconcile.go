package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// workerCount is the number of matches that one round copies concurrently. Each waits for at least three commits.
	workerCount = 32
	// inFlightDelay lets a live match's frames that a peer has synced first arrive from
	// the origin, so that they are not copied as well.
	inFlightDelay = 100 * time.Millisecond
)

var errInProgress = errors.New("another round is repairing the match")

// round is one pass over some matches.
type round struct {
	*Repairer
	// skipped holds this node, and the peers that have failed. The round does not ask them.
	skipped map[string]bool
	// isRequested is true if the matches come from Request, and their records from the node's own store.
	isRequested       bool
	storedRecordCount int

	roundMutex   sync.Mutex // guards the fields below
	pendingCount int
	firstError   error
}

func (r *Repairer) newRound() *round {
	return &round{Repairer: r, skipped: map[string]bool{r.Node: true}}
}

func (r *round) reconcilePage(ctx context.Context, page []cluster.MatchRecord) {
	if !r.isRequested {
		r.firstError = cmp.Or(r.firstError, r.storeRecords(ctx, page))
	}
	page = slices.DeleteFunc(page, func(match cluster.MatchRecord) bool {
		return match.State == protocol.MatchDeleted || !slices.Contains(match.Archives, r.Node) &&
			(!r.isRequested || !slices.Contains(match.Ledgers.ListNodes(), r.Node))
	})
	for matches := range slices.Chunk(page, nodeapi.MaxBatchSize) {
		replicas := r.Peers.QueryReplicas(ctx, matches, r.skipped)
		isLive := func(match cluster.MatchRecord) bool { return match.State == protocol.MatchLive }
		if slices.ContainsFunc(matches, isLive) {
			_ = wait.Sleep(ctx, inFlightDelay)
		}
		isIncomplete := make([]bool, len(matches))
		for index := range matches {
			isIncomplete[index] = r.mayLackFrames(&matches[index], replicas[index])
			if isIncomplete[index] {
				r.copyingCount.Add(1)
			}
		}
		var workers errgroup.Group
		workers.SetLimit(workerCount)
		for index, match := range matches {
			workers.Go(func() error {
				r.recordResult(match.Key(), r.reconcileMatch(ctx, &match, replicas[index]))
				if isIncomplete[index] {
					r.copyingCount.Add(-1)
				}
				return nil
			})
		}
		_ = workers.Wait()
	}
}

// storeRecords writes those of the coordinators' records that the node lacks.
func (r *round) storeRecords(ctx context.Context, page []cluster.MatchRecord) error {
	missing := slices.DeleteFunc(slices.Clone(page), func(match cluster.MatchRecord) bool {
		held, err := r.Store.GetSummary(match.Key())
		return err == nil && held.Contains(new(record.NewMatch(&match)))
	})
	r.copyingCount.Add(int64(len(missing)))
	defer r.copyingCount.Add(-int64(len(missing)))
	if err := r.Store.MergeMatches(ctx, missing); err != nil && len(missing) > 0 {
		return fmt.Errorf("store the records of %d matches: %w", len(missing), err)
	}
	r.storedRecordCount += len(missing)
	return nil
}

// mayLackFrames reports whether peers hold a frame of match that this node lacks, or an absent holder can.
func (r *round) mayLackFrames(match *cluster.MatchRecord, peers []nodeapi.Replica) bool {
	own, _ := r.Store.GetReplica(match.Key()) // reconcileMatch reports the error
	plan := r.newPlan(match, own, peers)
	return !own.Summary.Deleted && (len(plan.listMissing()) > 0 || plan.checkAbsentHolders() != nil)
}

func (r *round) recordResult(match cluster.MatchKey, err error) {
	if err == nil {
		return
	}
	r.roundMutex.Lock()
	defer r.roundMutex.Unlock()
	r.pendingCount++
	if errors.Is(err, errInProgress) {
		r.Request(match) // the other round may have read an older record of the match
	} else if r.firstError == nil {
		r.firstError = fmt.Errorf("match %q: %w", match, err)
	}
}

// reconcileMatch copies what peers hold and this node lacks. It returns nil only if no holder can have more.
func (r *round) reconcileMatch(ctx context.Context, match *cluster.MatchRecord, peers []nodeapi.Replica) error {
	key := match.Key()
	if _, isInProgress := r.inProgress.LoadOrStore(key, struct{}{}); isInProgress {
		return errInProgress
	}
	defer r.inProgress.Delete(key)
	own, err := r.Store.GetReplica(key)
	if err != nil || own.Summary.Deleted {
		return err
	}
	plan := r.newPlan(match, own, peers)
	if plan.match.Decision.Through == (cluster.LedgerID{}) && plan.union.HasLegacyRecords() && !plan.held.HasLegacyRecords() {
		if err := r.Store.DistrustLegacyCopy(key); err != nil {
			return err
		}
	}
	markers, ends := plan.listMissingMarkers()
	if err := r.Store.Merge(ctx, markers...); err != nil || plan.union.Deleted {
		return err
	}
	if !slices.Equal(plan.match.ListHolders(), match.ListHolders()) {
		r.Request(key)
	}
	if len(plan.listMissing()) > 0 || plan.mayHoldLosingFrames(r.Store) {
		if err := r.copyFrames(ctx, plan); err != nil {
			return err
		}
	}
	if err := r.Store.Merge(ctx, ends...); err != nil {
		return err
	}
	return plan.checkAbsentHolders()
}

// copyFrames copies the missing frames of plan, and replaces those whose content has lost a conflict.
func (r *round) copyFrames(ctx context.Context, unchecked *plan) error {
	if err := r.Store.CheckWritable(); err != nil {
		return err
	}
	replicas := r.Peers.ExcludeConflicts(ctx, &unchecked.match, unchecked.replicas)
	if len(replicas) < len(unchecked.replicas) {
		return errors.New("a holder did not answer for its checksums")
	}
	checked := r.newPlan(&unchecked.match, replicas[0], replicas[1:])
	copier, sources := r.Store.NewCopier(), checked.orderSources()
	for _, query := range checked.listMissing() {
		held := unchecked.replicas[0].Summary.GetEpoch(query.Epoch).Frames
		err := r.Peers.ReadFrames(ctx, sources, query, func(frame *record.Record) error {
			if err := r.limiter.WaitN(ctx, frame.Size()); err != nil {
				return err
			}
			if r.copiedFrames.Add(1); held.Contains(frame.Sequence) {
				r.Logger.Warn("replacing an unsaved version of a frame", "match", frame.Match, "epoch", frame.Epoch, "sequence", frame.Sequence)
				return r.Store.ReplaceFrames(ctx, *frame)
			}
			return copier.Add(ctx, frame)
		})
		if err != nil {
			return errors.Join(err, copier.Flush(ctx))
		}
	}
	return copier.Flush(ctx)
}
