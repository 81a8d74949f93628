package store

import (
	"context"
	"errors"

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
	for index := 0; index < len(matches) && err != nil; index++ {
		if readError := s.fenceInMemory(&matches[index]); readError != nil {
			return errors.Join(err, readError)
		}
	}
	return err
}

// fenceInMemory keeps nothing for a match whose ledgers the disk has, or in which no process can vote.
func (s *Store) fenceInMemory(match *cluster.MatchRecord) error {
	if match.State == protocol.MatchDeleted || match.HasOnlyLegacyLedger() {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := match.Key()
	s.unsyncedLedgers[key], _ = s.unsyncedLedgers[key].Merge(match.Ledgers)
	durable, err := s.readSummary(key)
	s.releaseLedgerMemory(key, &durable)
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
	if durable.Deleted || len(s.getLedgers(match, durable).Open) < 2 {
		delete(s.lateCopies, match)
	}
}

// noteAddedFrame takes each new frame, also one of an origin that a fence has overtaken. It requires the write lock.
func (s *Store) noteAddedFrame(match cluster.MatchKey, durable *record.Summary) {
	if known := s.getLedgers(match, durable); len(known.Open) > 1 && known.GetLast().IsClosing() {
		s.lateCopies[match] = true
	}
}
