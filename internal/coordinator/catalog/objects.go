package catalog

import (
	"cmp"
	"context"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// ObjectStore is the part of objecttier.Tier that the catalog uses.
type ObjectStore interface {
	FindStored(context.Context, cluster.MatchKey) (*cluster.MatchRecord, error)
	PurgeMatch(context.Context, store.Match) error
}

// importRelease is true if a tombstone among replicas must not delete match, because the object store has it or may have it.
// A release leaves the same tombstones as a deletion. It then corrects the record, and adds the remaining copies to stale.
func (b *importBatch) importRelease(
	ctx context.Context, key cluster.MatchKey, match store.Match, replicas []nodeapi.Replica, stale staleKeys,
) (isReleased bool, err error) {
	_, isInBackup := b.backup[key]
	isDeleted := match.State == protocol.MatchDeleted && match.IsFinal()
	hasTombstone := slices.ContainsFunc(replicas, func(replica nodeapi.Replica) bool { return replica.Summary.Deleted })
	if !hasTombstone || isDeleted || match.Revision == 0 && !isInBackup {
		return false, nil
	} else if b.Objects == nil {
		return match.IsStored(), nil
	}
	stored, err := b.Objects.FindStored(ctx, key)
	if err != nil && isInBackup {
		return true, err
	} else if b.objectError = cmp.Or(b.objectError, err); stored == nil { // an outage must not stop the import of other matches
		return err != nil, nil
	}
	if stale.addCopies(key, replicas); isInBackup {
		b.countRestoredRecord(key, false, false)
	}
	if match.Revision == 0 || !match.MergeStored(stored) && match.IsConfirmed() {
		return true, nil
	}
	match.MatchRecord, match.AnsweredNodes, match.Ending = match.ToReleased(), nil, false
	return true, b.Store.CorrectMatch(ctx, match)
}
