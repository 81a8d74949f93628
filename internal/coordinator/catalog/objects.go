package catalog

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// ObjectStore is the part of objecttier.Tier that the catalog uses.
type ObjectStore interface {
	FindStored(context.Context, cluster.MatchKey) (store.StoredState, error)
	PurgeMatch(context.Context, store.Match) error
}

var errRecordAbsent = protocol.Errorf(protocol.CodeUnavailable,
	"the object store has neither the record nor the tombstone of a match whose frames it has stored")

// storedAnswer is the result of ObjectStore.FindStored. It is zero if the object store was not asked.
type storedAnswer struct {
	store.StoredState
	err error
}

// findStored asks the object store about the keys at the indexes for which isNeeded is true. The call must follow the
// reads of the records and of the replicas, because a move writes to the object store first.
func (b *importBatch) findStored(ctx context.Context, keys []cluster.MatchKey, isNeeded func(index int) bool) []storedAnswer {
	answers, objects := make([]storedAnswer, len(keys)), b.Objects
	if objects == nil {
		if err := b.Store.CheckNoneReleased(ctx); err != nil {
			for index := range answers {
				if isNeeded(index) {
					answers[index].err = err
				}
			}
		}
		return answers
	}
	ctx, cancel := b.limitDuration(ctx)
	defer cancel()
	var lookups errgroup.Group
	lookups.SetLimit(queryConcurrency)
	for index, key := range keys {
		if isNeeded(index) {
			lookups.Go(func() error {
				answers[index].StoredState, answers[index].err = objects.FindStored(ctx, key)
				return nil
			})
		}
	}
	_ = lookups.Wait() // answers has the errors
	return answers
}

func hasTombstone(replicas []nodeapi.Replica) bool {
	return slices.ContainsFunc(replicas, func(replica nodeapi.Replica) bool { return replica.Summary.Deleted })
}

// hasQuorumOfCopies reports whether replicas rule out a release, unless several disks were rolled back.
func hasQuorumOfCopies(replicas []nodeapi.Replica) bool {
	copies := slices.DeleteFunc(slices.Clone(replicas), func(replica nodeapi.Replica) bool { return len(replica.Summary.Epochs) == 0 })
	return len(copies) >= nodeapi.Quorum && !hasTombstone(replicas)
}

// mayHaveMoved reports whether an import of the match with key needs the object store's answer.
func (b *importBatch) mayHaveMoved(key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica) bool {
	_, isInBackup := b.backup[key]
	switch {
	case match.State == protocol.MatchDeleted && match.IsFinal():
		return false
	case match.Revision == 0:
		return isInBackup || len(replicas) > 0 && !hasTombstone(replicas)
	default:
		return match.Epoch == 0 || !match.IsConfirmed() || !hasQuorumOfCopies(replicas)
	}
}

// importStored applies answer to the match with key, and adds the copies that the object store replaces to stale.
// Unless isResolved, the import continues with remaining instead of replicas.
func (b *importBatch) importStored(
	ctx context.Context, key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica, answer storedAnswer, stale staleKeys,
) (remaining []nodeapi.Replica, isResolved bool, err error) {
	_, isInBackup := b.backup[key]
	if match.Revision == 0 {
		match.RequireUnreleased(answer.Guard)
	}
	isDeleted := match.State == protocol.MatchDeleted
	if answer.Record == nil && !answer.IsDeleted && match.IsStored() && !isDeleted && hasTombstone(replicas) {
		answer.err = cmp.Or(answer.err, errRecordAbsent) // a release leaves the same tombstones as a deletion
	}
	switch {
	case answer.err != nil && isInBackup && (match.Epoch == 0 || !match.IsConfirmed() || hasTombstone(replicas)):
		return nil, true, answer.err
	case answer.err != nil:
		isResolved, err = b.deferImport(ctx, key, *match, replicas, answer)
		return replicas, isResolved, err
	case answer.IsDeleted && (answer.IsOwned || match.Revision == 0 && len(replicas) == 0): // another cluster deletes nothing here
		return append(replicas, nodeapi.Replica{Summary: record.Summary{Deleted: true}}), false, nil
	case answer.Record == nil || !replacesCopies(key, &answer.StoredState, replicas):
		return replicas, false, nil
	}
	if answer.IsOwned || hasTombstone(replicas) {
		stale.addCopies(key, replicas)
	}
	if isInBackup {
		b.countRestoredRecord(key, false, false)
	}
	stored := *answer.Record
	stored.KeepVersion = max(nodeapi.MergeRecord(stored, replicas).KeepVersion, nodeapi.MergeSummaries(replicas).Manifest.KeepVersion)
	switch {
	case match.Revision != 0:
		_, err = b.applyStored(ctx, *match, &stored)
	case answer.IsOwned && len(replicas) > 0 && !hasTombstone(replicas) && (!answer.Guard.HasID || stored.KeepVersion > answer.Record.KeepVersion):
		match.MatchRecord = stored // the move may have stopped after its record, and the mover completes what etcd has
		err = b.Store.InsertMatch(ctx, *match)
	case !answer.IsOwned && len(replicas) > 0 && !answer.Guard.HasID: // the copies stay, and deferImport must not confirm them
		err = b.Store.AddReleasedIDs(ctx, []store.IDHash{store.HashID(key.Name())})
	}
	return nil, true, err
}

// mayHaveBroadcast reports whether an import of the schedule with key would create or cancel it. match has its ID.
func (b *importBatch) mayHaveBroadcast(key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica) bool {
	if _, isInBackup := b.backup[key]; match.State == "" {
		return isInBackup || len(replicas) > 0
	}
	return match.State == protocol.MatchScheduled && match.Key() == key.StreamKey() && hasTombstone(replicas)
}

// importStoredSchedule is importStored for a schedule for which mayHaveBroadcast is true. Without an answer, none is
// cancelled, and its copies still count unless etcd has released its ID, because a start retires them.
func (b *importBatch) importStoredSchedule(
	ctx context.Context, key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica, answer storedAnswer, stale staleKeys,
) (isResolved bool, err error) {
	_, isInBackup := b.backup[key]
	isStored := match.Revision != 0
	switch match.RequireUnreleased(answer.Guard); {
	case answer.err != nil && isInBackup:
		return true, answer.err
	case answer.Record == nil && (isStored || !answer.IsDeleted):
		return answer.err != nil && (isStored || answer.Guard.HasID), nil
	case isStored:
		if _, err := b.applyStored(ctx, *match, answer.Record); err != nil {
			return true, err
		}
	}
	if stale.addCopies(key, replicas); isInBackup {
		b.countRestoredRecord(key, false, answer.IsDeleted)
	}
	return true, nil
}

// replacesCopies reports whether the object store's record outranks replicas. It does unless they have a later epoch, or are
// a quorum with a final decision, as in a move or a clone. Another cluster can also have the same key of segment format 1.
func replacesCopies(key cluster.MatchKey, stored *store.StoredState, replicas []nodeapi.Replica) bool {
	union := nodeapi.MergeSummaries(replicas)
	if union.Deleted || len(union.Epochs) == 0 {
		return true
	}
	isFinished := hasQuorumOfCopies(replicas) && new(nodeapi.MergeRecord(newUnknownRecord(key), replicas)).Decision.IsFinal()
	return !isFinished && union.GetLastFrame().Epoch <= stored.Record.Epoch && (stored.IsOwned || string(key) != key.Name())
}

// applyStored makes match, which etcd has, a released record that is no older than stored.
func (c *Catalog) applyStored(ctx context.Context, match store.Match, stored *cluster.MatchRecord) (isChanged bool, err error) {
	if !match.IsStored() && match.Decision.IsFinal() { // a decision without the released copies can lack their frames
		own := match.MatchRecord
		match.MatchRecord = *stored
		match.Match, match.Incarnation = own.Match, own.Incarnation
		match.KeepVersion, match.RecordVersion = max(own.KeepVersion, stored.KeepVersion), max(own.RecordVersion, stored.RecordVersion)
	} else if !match.MergeStored(stored) && match.IsConfirmed() {
		return false, nil
	}
	match.MatchRecord, match.AnsweredNodes, match.Ending, match.BackupKey = match.ToReleased(), nil, false, ""
	return true, c.Store.CorrectMatch(ctx, match)
}

// deferImport is importStored while the object store does not answer. A record that it could contradict only reserves
// its ID, and each import asks again. isResolved is false for any other, so that an outage stops no live match.
func (b *importBatch) deferImport(
	ctx context.Context, key cluster.MatchKey, match store.Match, replicas []nodeapi.Replica, answer storedAnswer,
) (isResolved bool, err error) {
	hasOwnRecord := match.Epoch > 0 && match.IsConfirmed()
	if hasOwnRecord && !hasTombstone(replicas) || hasQuorumOfCopies(replicas) && !answer.Guard.HasID {
		return false, nil
	}
	b.objectError = cmp.Or(b.objectError, answer.err)
	if hasOwnRecord && match.IsFinal() || !match.IsConfirmed() || len(replicas) == 0 {
		return true, nil
	}
	isMissing := match.Revision == 0
	if isMissing {
		match.MatchRecord = newUnknownRecord(key)
	}
	copies := slices.DeleteFunc(slices.Clone(replicas), func(replica nodeapi.Replica) bool { return replica.Summary.Deleted })
	mergeCopies(&match, nil, append(copies, nodeapi.Replica{})) // even a tombstone shows that a schedule has started
	for _, replica := range replicas {
		match.AnsweredNodes = append(match.AnsweredNodes, replica.Node)
	}
	if isMissing {
		return true, b.Store.InsertMatch(ctx, match)
	}
	return true, b.Store.CorrectMatch(ctx, match)
}

// CheckStoredState returns nil if the object store knows no more of match than its record. If it does, the record is
// corrected, and the result is store.ErrConflict.
func (c *Catalog) CheckStoredState(ctx context.Context, match store.Match) error {
	batch := importBatch{Catalog: c, nodeTimeout: nodeapi.ResponseTimeout}
	answer := batch.findStored(ctx, []cluster.MatchKey{match.Key()}, func(int) bool { return true })[0]
	if answer.err != nil || answer.Record == nil || !answer.IsOwned { // a deletion changes nothing in another cluster's directory
		return answer.err
	} else if isChanged, err := c.applyStored(ctx, match, answer.Record); isChanged {
		return cmp.Or(err, store.ErrConflict)
	}
	return nil
}
