package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// maxOldestMatches bounds the memory of retention by size, and so its deletions per sweep.
const maxOldestMatches = 16384

// Retention says which ended matches a node deletes from the whole cluster. The
// zero value deletes nothing.
type Retention struct {
	// MaxAge counts from the end of a match.
	MaxAge time.Duration
	// MaxBytes bounds the frames on this node. The matches that ended first are deleted first.
	MaxBytes int64
}

// oldestMatches holds the ended matches with the earliest ends, in that order.
type oldestMatches []endedMatch

type endedMatch struct {
	id      cluster.MatchKey
	endedAt time.Time
}

func (o *oldestMatches) addEnded(page []cluster.MatchRecord) {
	for _, match := range page {
		if match.State == protocol.MatchEnded {
			*o = append(*o, endedMatch{match.Key(), match.EndedAt})
		}
	}
	slices.SortFunc(*o, func(first, second endedMatch) int {
		return cmp.Or(first.endedAt.Compare(second.endedAt), cmp.Compare(first.id, second.id))
	})
	*o = (*o)[:min(len(*o), maxOldestMatches)]
}

func (r *Repairer) deleteExpired(ctx context.Context, page []cluster.MatchRecord) error {
	for _, match := range page {
		if r.Retention.MaxAge > 0 && match.State == protocol.MatchEnded && time.Since(match.EndedAt) > r.Retention.MaxAge {
			if err := r.deleteMatch(ctx, match.Key(), "age"); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Repairer) deleteOldest(ctx context.Context, oldest oldestMatches) error {
	if r.Retention.MaxBytes == 0 {
		return nil
	}
	for _, match := range oldest {
		if err := r.Store.CountDeletions(ctx); err != nil || r.Store.GetUsage().Live <= r.Retention.MaxBytes {
			return err
		}
		if err := r.deleteMatch(ctx, match.id, "size"); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repairer) deleteMatch(ctx context.Context, match cluster.MatchKey, reason string) error {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	if err := r.Catalog.DeleteMatch(ctx, match.Name()); err != nil {
		return err
	}
	r.Logger.Info("match deleted by retention", "match", match, "reason", reason)
	return r.Store.Merge(ctx, record.Record{Type: record.TypeTombstone, Match: match})
}
