package replication

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

const (
	// closingRate is the number of old matches per second that get a closing ledger. Each costs two writes in etcd.
	closingRate = 200
	// maxClosingBacklog bounds the ended matches that wait in the cache for their decision.
	maxClosingBacklog = 1000
)

// needsClosingLedger reports whether match has ended in a release without ledgers, or before it had one.
func needsClosingLedger(match *store.Match) bool {
	return match.State == protocol.MatchEnded && (match.Ledgers.IsEmpty() || match.HasOnlyLegacyLedger())
}

// closeLegacyMatches hands the matches with needsClosingLedger to the Driver, if their nodes can decide them now.
// Until then readers derive the same contents from the old records, so the next audit may as well continue it.
func (a *Auditor) closeLegacyMatches(ctx context.Context, snapshot *matchindex.Snapshot) error {
	var writes errgroup.Group
	writes.SetLimit(writeConcurrency)
	limiter := rate.NewLimiter(closingRate, writeConcurrency)
	err := a.visitMatches(ctx, selectUnsettled(snapshot).listIDs(), a.listRemovedNodes(), map[string]bool{}, needsClosingLedger, func(match store.Match, copies *matchCopies) {
		if copies.doubt != nil || copies.isOutdated || limiter.Wait(ctx) != nil ||
			len(a.Store.ListMatches(protocol.MatchEnded)) >= maxClosingBacklog {
			return
		}
		if match.IsFinished() && match.LastSequence == 0 { // the first release did not record it
			match.LastSequence = copies.union.GetEpoch(match.Epoch).EndSequence
		}
		match.CloseLedger()
		writes.Go(func() error {
			if _, err := a.Store.PutMatch(ctx, match); !errors.Is(err, store.ErrConflict) {
				return err
			}
			return nil
		})
	})
	return errors.Join(err, writes.Wait())
}
