package store

import (
	"cmp"
	"context"
	"slices"

	"tuvalo.example/spectator/protocol"
)

const (
	// MaxInsertionCount matches have up to three conditions and two operations each, which leaves space in maxTransactionSize.
	MaxInsertionCount = 40
	// maxSharedRecordSize keeps a transaction, with two copies of each record, below etcd's default limit of 1.5 MiB.
	maxSharedRecordSize = 8 << 10
)

// InsertMatch stores match under its original ID, or under its alias if it has one or that ID
// is taken. It replaces its own schedule from a backup, or a cancelled one. It returns ErrConflict if its key has a record,
// or if it is scheduled and its ID is taken.
func (s *Store) InsertMatch(ctx context.Context, match Match) error {
	return s.InsertMatches(ctx, []Match{match})[0]
}

// InsertMatches returns the result of InsertMatch for each of at most MaxInsertionCount matches. Most share one
// transaction, so the conflict of one can be that of the others, and a match can conflict with an earlier one.
func (s *Store) InsertMatches(ctx context.Context, matches []Match) []error {
	var ids []string
	for index := range matches {
		key := matches[index].Key()
		ids = append(ids, key.Name(), key.FormatAlias())
	}
	stored, err := s.GetMatches(ctx, ids...)
	if err != nil {
		return slices.Repeat([]error{err}, len(matches))
	}
	results, writes := make([]error, len(matches)), make([]*matchWrite, len(matches))
	for index, match := range matches {
		writes[index], results[index] = s.planInsertion(match, ids[2*index:][:2], stored[2*index:][:2])
	}
	if err := s.prepareWrites(ctx, slices.DeleteFunc(slices.Clone(writes), func(write *matchWrite) bool { return write == nil })...); err != nil {
		return slices.Repeat([]error{err}, len(matches))
	}
	var shared []*matchWrite
	var sharedIndexes, separateIndexes []int
	for index, write := range writes {
		if write == nil {
			continue
		}
		// A transaction checks all its conditions before its first write.
		hasEarlierID := slices.Contains(ids[:2*index], ids[2*index]) || slices.Contains(ids[:2*index], ids[2*index+1])
		if hasEarlierID || write.size > maxSharedRecordSize || write.match.State == protocol.MatchScheduled {
			separateIndexes = append(separateIndexes, index)
		} else {
			shared, sharedIndexes = append(shared, write), append(sharedIndexes, index)
		}
	}
	if len(shared) > 0 {
		err = s.commitWrites(ctx, shared...)
	}
	for _, index := range sharedIndexes {
		results[index] = err
	}
	for _, index := range separateIndexes {
		results[index] = s.commitWrites(ctx, writes[index])
	}
	return results
}

// planInsertion takes the original ID and the alias of match, and the records that have them.
func (s *Store) planInsertion(match Match, ids []string, stored []Match) (*matchWrite, error) {
	key, target, other := match.Key(), 0, 1
	isOwnSchedule := stored[0].BackupKey.SharesStream(key) // earlier releases restored it under a new key
	if stored[0].Epoch == 0 && match.Epoch > 0 && (isOwnSchedule || stored[0].State == protocol.MatchDeleted && !match.IsRenamed()) {
		match.Revision, match.storedSchedule = stored[0].Revision, stored[0].storedSchedule
		if isOwnSchedule {
			match.Title, match.StartsAt, match.IsStartsAtUnknown = cmp.Or(match.Title, stored[0].Title), stored[0].StartsAt, false
		}
	} else if match.IsRenamed() || stored[0].Revision != 0 {
		target, other = 1, 0
	}
	if stored[0].Key() == key || stored[1].Key() == key || target == 1 && match.State == protocol.MatchScheduled {
		return nil, ErrConflict
	} else if stored[target].Revision != match.Revision {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "cannot import match %s, because another match has the ID %q", key, ids[target])
	}
	match.Match, match.Incarnation, match.isImported = ids[target], key, true
	write := &matchWrite{match: match}
	write.conditions = append(write.conditions, hasRevision(s.config.Prefix+historyPrefix+ids[other], stored[other].Revision))
	return write, nil
}
