package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/protocol"
)

// matchWrite is the part of a transaction that stores one record.
type matchWrite struct {
	match      Match
	conditions []clientv3.Cmp
	operations []clientv3.Op
	// size is that of the encoded record.
	size int
}

func (s *Store) putMatch(ctx context.Context, match Match, operations []clientv3.Op, conditions ...clientv3.Cmp) (Match, error) {
	write := &matchWrite{match: match, conditions: conditions, operations: operations}
	if err := s.prepareWrites(ctx, write); err != nil {
		return Match{}, err
	} else if err := s.commitWrites(ctx, write); err != nil {
		return Match{}, err
	}
	return write.match, nil
}

// prepareWrites gives each match its next RecordVersion, and adds the conditions and operations that store it.
func (s *Store) prepareWrites(ctx context.Context, writes ...*matchWrite) error {
	matches := make([]*Match, len(writes))
	for index, write := range writes {
		write.match.prepareWrite()
		matches[index] = &write.match
	}
	if err := s.markEnds(ctx, matches); err != nil {
		return err
	}
	for _, write := range writes {
		match := &write.match
		if match.isImported = false; match.State == protocol.MatchScheduled && match.Revision == 0 {
			write.operations = append(write.operations, clientv3.OpPut(s.config.Prefix+scheduleCounterKey, ""))
		}
		value, err := encodeRecord(match)
		if err != nil {
			return err
		}
		historyKey, liveKey := s.config.Prefix+historyPrefix+match.Match, s.config.Prefix+livePrefix+match.Match
		updateLive := clientv3.OpDelete(liveKey)
		if match.isCached() {
			updateLive = clientv3.OpPut(liveKey, string(value))
		}
		write.operations = append(write.operations, clientv3.OpPut(historyKey, prependEntry(match, value)), updateLive)
		for _, guard := range []RefusalGuard{match.Guard, match.releaseCondition} {
			if guard.Key != "" {
				write.conditions = append(write.conditions, hasRevision(guard.Key, guard.Revision))
			}
		}
		match.Guard, match.releaseCondition, match.IsRecalled = RefusalGuard{}, RefusalGuard{}, false
		write.conditions, write.size = append(write.conditions, hasRevision(historyKey, match.Revision)), len(value)
	}
	return nil
}

// commitWrites applies all of the prepared writes or none. No two may change the same key.
func (s *Store) commitWrites(ctx context.Context, writes ...*matchWrite) error {
	var conditions []clientv3.Cmp
	var operations []clientv3.Op
	for _, write := range writes {
		conditions, operations = append(conditions, write.conditions...), append(operations, write.operations...)
	}
	revision, err := s.commitTransaction(ctx, conditions, append(operations, clientv3.OpPut(s.config.Prefix+historyMarkerKey, ""))...)
	if err != nil {
		return err
	}
	for _, write := range writes {
		match, previousSchedule := &write.match, write.match.storedSchedule
		match.Revision, match.storedSchedule = revision, ""
		match.completeDecoding()
		s.applyOwnWrite(*match)
		if s.config.OnWrite != nil {
			s.config.OnWrite(*match, previousSchedule)
		}
	}
	return nil
}
