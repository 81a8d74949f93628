package store

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// A damaged segment is quarantined: its valid records are copied to the end of the log, and
// the others are forgotten, so that repair fetches them. The file stays until repair has,
// because a read error can be temporary and the file may hold the last copy.

// listRemainingFrames returns the frames of block whose newest copy is in the block's segment.
func (s *Store) listRemainingFrames(block matchBlock) (remaining []location, err error) {
	firstFrame := protocol.FrameID{Epoch: block.epoch, Sequence: block.block * blockFrameCount}
	locations, err := s.locateBlock(block.match, firstFrame)
	for _, newest := range locations {
		if newest.segment == block.segment {
			remaining = append(remaining, newest)
		}
	}
	return remaining, err
}

// quarantineSegment forgets the frames that relocation has left in a segment, and adds their
// blocks to blocks. Damage is rare, so it reads the whole index. It requires maintenanceMutex.
func (s *Store) quarantineSegment(ctx context.Context, id uint32, blocks blockSet) error {
	s.options.Logger.Error("segment is damaged", "path", s.segments.getPath(id))
	startKey := []byte{prefixFrames}
	endKey := []byte{prefixFrames + 1}
	err := s.index.visitLocations(startKey, endKey, func(match cluster.MatchKey, found location) {
		if found.segment == id {
			blocks[matchBlock{match, found.getBlockID()}] = struct{}{}
		}
	})
	if err != nil {
		return err
	}
	for block := range blocks {
		remaining, err := s.listRemainingFrames(block)
		for index := 0; index < len(remaining) && err == nil; index++ {
			err = s.forgetFrame(block.match, remaining[index], record.ErrCorrupt)
		}
		if err != nil {
			return err
		}
	}
	s.damaged[id] = blocks
	return s.awaitCheckpoint(ctx) // or a crash would make the node claim the frames again
}

func (s *Store) removeRepairedSegments(ctx context.Context) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	rewriteMarkers := sync.OnceValue(func() error { return s.rewriteMarkers(ctx) })
	mayLackFrames := sync.OnceValue(s.mayLackFrames)
	for id, blocks := range s.damaged {
		isRepaired, err := s.isRepaired(blocks)
		if isRepaired && !mayLackFrames() {
			err = rewriteMarkers()
			if err == nil {
				err = s.removeSegment(id, blocks)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MarkRecordsComplete says that the store has had the coordinators' record of each of the node's matches since Open.
func (s *Store) MarkRecordsComplete() { s.hasAllRecords.Store(true) }

// mayLackFrames reports whether a match may need a frame that was never indexed, and so can be in any
// damaged segment. It requires maintenanceMutex.
func (s *Store) mayLackFrames() bool {
	isIncomplete := func(match cluster.MatchKey) bool {
		summary, err := s.GetSummary(match)
		s.incompleteMatch = match
		return err != nil || s.isIncomplete(&summary)
	}
	return !s.hasAllRecords.Load() || isIncomplete(s.incompleteMatch) || slices.ContainsFunc(s.listPendingMatches(), isIncomplete)
}

// isIncomplete reports whether held lacks a decided frame, or has an open ledger whose votes the disk may have lost.
func (s *Store) isIncomplete(held *record.Summary) bool {
	self := s.GetMember()
	if held.Record != nil && !slices.Contains(held.Record.ListHolders(), self.Node) {
		return false
	}
	lacksFrames := func(epoch cluster.DecidedEpoch) bool {
		return len(epoch.ListEligible().Subtract(held.GetEpoch(epoch.Epoch).Frames)) > 0
	}
	lacksVotes := func(ledger cluster.Ledger) bool {
		return ledger.LedgerID == cluster.LegacyLedgerID || !ledger.FindMember(self.Node).HasVotesOn(self.Disk)
	}
	return held.Record == nil && len(held.Epochs) > 0 || held.HasLostFrames() && !held.GetDecision().IsFinal() ||
		slices.ContainsFunc(held.GetDecision().Epochs, lacksFrames) || slices.ContainsFunc(held.Ledgers.Open, lacksVotes)
}

// isRepaired reports whether every frame of blocks has a copy in another segment, or is no longer needed.
func (s *Store) isRepaired(blocks blockSet) (bool, error) {
	getSummary := s.newSummaryCache()
	for block := range blocks {
		summary, err := getSummary(block.match)
		if err != nil {
			return false, err
		} else if summary.Deleted {
			continue
		}
		relevant := nodeapi.ListRelevantFrames(summary.GetDecision(), block.epoch)
		remaining, err := s.listRemainingFrames(block)
		if err != nil || slices.ContainsFunc(remaining, func(frame location) bool { return relevant.Contains(frame.Sequence) }) {
			return false, err
		}
	}
	return true, nil
}

// rewriteMarkers writes every record other than a frame again, because the index does not say
// which of them a damaged segment held. They take about a kilobyte per match.
func (s *Store) rewriteMarkers(ctx context.Context) error {
	copier := Copier{store: s, operation: operationRelocate}
	err := s.visitMatches(func(match cluster.MatchKey) error {
		summary, err := s.GetSummary(match)
		for _, marker := range summary.ListMarkers(match) {
			err = cmp.Or(err, copier.Add(ctx, &marker))
		}
		return err
	})
	return cmp.Or(err, copier.Flush(ctx))
}
