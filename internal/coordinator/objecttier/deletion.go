package objecttier

import (
	"context"
	"errors"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/internal/objectstore"
	"tuvalo.example/spectator/internal/objectstore/bucket"
	"tuvalo.example/spectator/protocol"
)

const (
	// purgeInterval is how soon one coordinator finds the deletions that another has left incomplete.
	purgeInterval = 30 * time.Second
	// expiryInterval separates the passes that find nothing to expire, each of which costs a request.
	expiryInterval = time.Second
	// expiryRate is the most deletions per second, which is six times the peak's rate of ends.
	expiryRate = 20
	// sweepInterval separates two pages of runUploadSweeps, which therefore checks a million recordings in three hours.
	sweepInterval = 10 * time.Second
)

// PurgeMatch deletes a match whose record is deleted from the object store.
// An upload can be in progress at any time after the end, so every match gets a tombstone.
func (t *Tier) PurgeMatch(ctx context.Context, match store.Match) error {
	err := t.bucket.GetProbeError()
	if err == nil && len(t.listOwned()) == 0 {
		err = errors.New("the coordinator does not know its directory yet")
	} else if err == nil {
		err = t.bucket.DeleteMatch(ctx, match.Key(), match.EndedAt)
	}
	if err != nil {
		t.hasFailedPurge.Store(true)
		return protocol.Errorf(protocol.CodeUnavailable,
			"match %q is deleted, but the object store has not stored that yet; repeat it (%v)", match.Match, err)
	}
	if match.NeedsPurge && t.Store.FinishPurge(ctx, match) != nil {
		t.hasFailedPurge.Store(true)
	}
	return nil
}

// CheckForeignCopies fails if a directory of another cluster still has the deleted match, as after a restore of video.
func (t *Tier) CheckForeignCopies(ctx context.Context, match *store.Match) error {
	if match.Epoch == 0 || string(match.Key()) == match.Key().Name() { // two clusters can have the same key of segment format 1
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	directory, err := t.bucket.FindForeignDirectory(ctx, match.Key())
	if directory == "" {
		return t.redactError(err)
	}
	return protocol.Errorf(protocol.CodeForbidden, "match %q is deleted here, but the directory of another cluster still has its video; "+
		"if that no longer runs, start the coordinators with --object-store-adopt=%s, and repeat the deletion", match.Match, directory)
}

// newPurgePass returns the pass over the deleted records, whose number is bounded while the object store works.
func (t *Tier) newPurgePass() pass {
	var dueAt time.Duration
	return func(ctx context.Context) (skippedCount int, err error) {
		isDue := t.GetRank() == 0 && clock.Now() >= dueAt
		if !t.hasFailedPurge.Swap(false) && !isDue && t.purges.getFailure() == nil {
			return 0, errPassOmitted
		}
		query := cluster.ListQuery{States: []protocol.MatchState{protocol.MatchDeleted}}
		err = visitMatches(ctx, t.Store.FindMatchPage, query, t.isAvailable, func(match store.Match) {
			if !match.NeedsPurge || !t.purges.startTask(ctx, match.Key(), func() error { return t.PurgeMatch(ctx, match) }) {
				skippedCount++
			}
		})
		if dueAt = clock.Now() + purgeInterval; err != nil {
			t.hasFailedPurge.Store(true)
		}
		return skippedCount, err
	}
}

// runUploadSweeps removes the uploads that the object store has executed after the deletion of their match.
func (t *Tier) runUploadSweeps(ctx context.Context) {
	cursors := map[string]string{}
	for wait.Sleep(ctx, sweepInterval) == nil {
		for _, directory := range t.listOwned() {
			if !t.isWorker() {
				break
			} else if next, err := t.bucket.DeleteLateUploads(ctx, directory, cursors[directory], objectstore.MaxPageSize); err == nil {
				cursors[directory] = next
			} else if ctx.Err() == nil {
				t.logFailure(err)
			}
		}
	}
}

// getMaxAge returns the lowest --retention-age that most archive nodes agree to, or 0. A node that is down agrees to none.
func (t *Tier) getMaxAge() time.Duration {
	reports := t.ListArchives()
	var limits []time.Duration
	for _, report := range reports {
		if health := report.Load.Archive; report.Live && health != nil && health.Retention.MaxAge > 0 {
			limits = append(limits, health.Retention.MaxAge)
		}
	}
	slices.Sort(limits)
	if majority := countMajority(len(reports)); len(limits) >= majority {
		return limits[majority-1]
	}
	return 0
}

// expireMatches is a pass over the part of the index by end time that is older than the limit.
func (t *Tier) expireMatches(ctx context.Context) (skippedCount int, err error) {
	maxAge := t.getMaxAge()
	if maxAge == 0 || wait.Sleep(ctx, expiryInterval) != nil || t.MayLackRecords() {
		return 0, nil
	}
	for _, directory := range t.listOwned() {
		limit, err := t.readAgeLimit(ctx, directory, maxAge)
		if err != nil || limit.uptime <= maxAge {
			return skippedCount, err
		}
		for after := cluster.FormatEndCursor(limit.endedBefore, ""); after != ""; {
			var ends []bucket.End
			if ends, after, err = t.bucket.ListEnds(ctx, directory, after, objectstore.MaxPageSize); err != nil {
				return skippedCount, err
			}
			for _, end := range ends {
				if !t.isWorker() || t.MayLackRecords() || t.getMaxAge() != maxAge {
					return skippedCount, errPassOmitted
				} else if end.IsKept || !limit.isExceeded(newEndMark(end)) ||
					!t.expiries.startTask(ctx, end.Key, func() error { return t.expireMatch(ctx, end, maxAge) }) {
					skippedCount++
				}
			}
		}
	}
	return skippedCount, nil
}

// expireMatch decides by the record, because end may be outdated.
func (t *Tier) expireMatch(ctx context.Context, end bucket.End, maxAge time.Duration) error {
	if err := t.expiryLimiter.Wait(ctx); err != nil {
		return err
	}
	match, guard, err := t.LookUpKey(ctx, end.Key)
	if err != nil {
		return err
	} else if match.Revision == 0 { // a deletion has stopped halfway, or a late write has followed it
		if isDeleted, err := t.bucket.HasTombstone(ctx, end.Key); !isDeleted {
			return err
		}
		return t.bucket.DeleteMatch(ctx, end.Key, end.EndedAt)
	}
	// A record in etcd may be older than the bucket's, and is released soon.
	if match.Revision != store.ReleasedRevision || !t.bucket.IsOwned(match.Object.Directory) || match.IsKept() {
		return nil
	}
	// The record can be in another directory than end.
	if limit, err := t.readAgeLimit(ctx, match.Object.Directory, maxAge); err != nil || !limit.isExceeded(match.EndMark) {
		return err
	}
	if match, err = t.recallReleased(ctx, match, guard); err == nil {
		err = t.DeleteMatch(ctx, match)
	}
	if err == nil {
		t.Logger.Info("match deleted by retention", "match", end.Key, "object_store", true)
	}
	return err
}
