package store

import (
	"context"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// MergeMatches stores the coordinators' records, which fences every ledger but the last of each.
// After an error those ledgers are still fenced, in memory. That suffices, because no later process votes in them.
func (s *Store) MergeMatches(ctx context.Context, matches []cluster.MatchRecord) error {
	err := s.CheckProgress()
	if err == nil {
		markers := make([]record.Record, len(matches))
		for index := range matches {
			markers[index] = record.NewMatch(&matches[index])
		}
		err = s.Merge(ctx, markers...)
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for index := range matches {
			if key := matches[index].Key(); matches[index].State != protocol.MatchDeleted {
				s.unsyncedLedgers[key], _ = s.unsyncedLedgers[key].Merge(matches[index].Ledgers)
			}
		}
	}
	return err
}

// getLedgers returns all that the process knows of the ledgers of match. It requires the read lock.
func (s *Store) getLedgers(match cluster.MatchKey, durable *record.Summary) cluster.LedgerSet {
	if unsynced, hasUnsynced := s.unsyncedLedgers[match]; hasUnsynced {
		merged, _ := durable.Ledgers.Merge(unsynced)
		return merged
	}
	return durable.Ledgers
}

// releaseLedgerMemory forgets what durable has made obsolete. It requires the write lock.
func (s *Store) releaseLedgerMemory(match cluster.MatchKey, durable *record.Summary) {
	if _, isNeeded := durable.Ledgers.Merge(s.unsyncedLedgers[match]); !isNeeded || durable.Deleted {
		delete(s.unsyncedLedgers, match)
	}
	if durable.Deleted || durable.GetDecision().Through.Compare(s.resumptions[match].Ledger) >= 0 {
		delete(s.resumptions, match)
	}
}
