package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// copyBatchBytes bounds what one copying goroutine adds to a commit.
const copyBatchBytes = 512 << 10

// Copier writes records in batches that are small enough not to delay saving. It
// is not safe for concurrent use.
type Copier struct {
	store     *Store
	operation operation
	batch     []record.Record
	batchSize int
}

// NewCopier returns a Copier with the semantics of Merge.
func (s *Store) NewCopier() *Copier { return &Copier{store: s, operation: operationMerge} }

// ReplaceFrames stores frames in place of the held ones with their IDs.
func (s *Store) ReplaceFrames(ctx context.Context, frames ...record.Record) error {
	if err := s.execute(ctx, operationReplace, frames); err != nil {
		return err
	}
	return s.awaitCheckpoint(ctx) // which removes the earlier keyframes and samples
}

// Add takes ownership of the payload of added.
func (c *Copier) Add(ctx context.Context, added *record.Record) error {
	c.batch = append(c.batch, *added)
	c.batchSize += added.Size()
	if c.batchSize < copyBatchBytes {
		return nil
	}
	return c.Flush(ctx)
}

// Flush makes the added records durable.
func (c *Copier) Flush(ctx context.Context) error {
	batch := c.batch
	c.batch, c.batchSize = nil, 0
	return c.store.execute(ctx, c.operation, batch)
}

// indexedSegment is a segment as of the last checkpoint.
type indexedSegment struct {
	id uint32
	segmentUsage
}

func (s *Store) listSegments(isSelected func(segmentUsage) bool) ([]indexedSegment, error) {
	segments, err := s.listSegmentPage(0, math.MaxInt)
	return slices.DeleteFunc(segments, func(segment indexedSegment) bool { return !isSelected(segment.segmentUsage) }), err
}

// listSegmentPage returns at most limit segments from firstID on, in order.
func (s *Store) listSegmentPage(firstID uint32, limit int) (segments []indexedSegment, err error) {
	iterator, err := s.index.database.NewIter(&pebble.IterOptions{LowerBound: newSegmentKey(firstID), UpperBound: []byte{prefixSegment + 1}})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid() && err == nil && len(segments) < limit; iterator.Next() {
		segment := indexedSegment{id: binary.BigEndian.Uint32(iterator.Key()[1:])}
		err = json.Unmarshal(iterator.Value(), &segment.segmentUsage)
		segments = append(segments, segment)
	}
	return segments, errors.Join(err, iterator.Close())
}

// countDeletions makes the index reflect all durable tombstones.
func (s *Store) countDeletions(ctx context.Context) error {
	s.mutex.RLock()
	hasTombstone := len(s.active.tombstones) > 0 || len(s.frozen.tombstones) > 0 && !s.frozen.isIndexed.Load()
	s.mutex.RUnlock()
	if hasTombstone {
		return s.awaitCheckpoint(ctx)
	}
	// A checkpoint sets isIndexed before it commits, and holds this mutex until it has.
	s.index.mutex.Lock()
	defer s.index.mutex.Unlock()
	return nil
}

// Reclaim compacts every segment of which at least half is deleted, so it copies at
// most one byte for each byte that it frees. On a full disk a sixteenth is enough.
// It also removes each damaged segment whose frames have been copied again, and renews the ballast.
func (s *Store) Reclaim(ctx context.Context) error {
	if err := s.checkDirectories(); err != nil {
		return err
	}
	defer s.growBallast()
	s.fileCheckLimiter.Do(s.checkNextFiles)
	if err := s.countDeletions(ctx); err != nil {
		return err
	}
	return errors.Join(s.rewriteSuspectSegments(ctx), s.retryReads(ctx), s.removeRepairedSegments(ctx), s.compactDeletedFrames(ctx))
}

// listCompactable reads all segments only after a start or an error, and on a full disk.
func (s *Store) listCompactable() (segments []indexedSegment, err error) {
	s.index.mutex.Lock()
	shrunk := s.index.shrunkSegments
	s.index.shrunkSegments = map[uint32]bool{}
	s.index.mutex.Unlock()
	divisor, isFull := int64(2), errors.Is(s.CheckWritable(), ErrDiskFull)
	if isFull {
		divisor = 16
	}
	isCompactable := func(usage segmentUsage) bool { return usage.DeletedBytes >= usage.Size/divisor }
	if !s.index.isReclaimed.Swap(true) || isFull {
		return s.listSegments(isCompactable)
	}
	for _, id := range slices.Sorted(maps.Keys(shrunk)) {
		segment := indexedSegment{id: id}
		if err = errors.Join(err, s.index.readJSON(newSegmentKey(id), &segment.segmentUsage)); isCompactable(segment.segmentUsage) {
			segments = append(segments, segment)
		}
	}
	return segments, err
}

func (s *Store) compactDeletedFrames(ctx context.Context) error {
	segments, err := s.listCompactable()
	// On a full disk, the segments with the least to copy make space for the others.
	slices.SortStableFunc(segments, func(first, second indexedSegment) int {
		return cmp.Compare(first.Size-first.DeletedBytes, second.Size-second.DeletedBytes)
	})
	for index := 0; index < len(segments) && err == nil; index++ {
		// A copy that stops halfway frees nothing. One of only markers is too small to matter.
		if liveBytes := segments[index].Size - segments[index].DeletedBytes; liveBytes > s.options.SegmentBytes/64 {
			err = s.makeRelocationSpace(liveBytes)
		}
		if err == nil {
			err = s.compactSegment(ctx, segments[index].id, false)
		}
	}
	if err != nil {
		s.index.isReclaimed.Store(false)
	}
	return err
}

// compactSegment copies the valid records that are not deleted to the end of the
// log, and then removes the segment. A crash at any point leaves duplicates at worst.
// A damaged segment stays, and is read again only if shouldReread. After a read error, retryReads repeats the call.
func (s *Store) compactSegment(ctx context.Context, id uint32, shouldReread bool) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.damaged[id] != nil && !shouldReread {
		return nil
	}
	if id >= s.index.getEnd().Segment { // it may be open
		if err := s.rotateSegment(ctx); err != nil {
			return err
		}
	}
	var usage segmentUsage
	if err := s.index.readJSON(newSegmentKey(id), &usage); err != nil || usage.Size == 0 {
		return err // nil if another goroutine has compacted it
	}
	blocks, isDamaged, err := s.relocateRecords(ctx, indexedSegment{id, usage})
	switch {
	case errors.Is(err, errRetrying):
		return nil
	case err != nil:
		return err
	case isDamaged:
		return s.quarantineSegment(ctx, id, blocks)
	}
	return s.removeSegment(id, blocks)
}

// removeSegment requires maintenanceMutex.
func (s *Store) removeSegment(id uint32, blocks blockSet) error {
	if err := s.options.FileSystem.Remove(s.segments.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := syncDirectory(s.options.FileSystem, s.segments.path); err != nil {
		return err
	}
	delete(s.damaged, id)
	return s.index.deleteSegment(id, blocks)
}

// newSummaryCache returns a GetSummary that reads each match once.
func (s *Store) newSummaryCache() func(cluster.MatchKey) (*record.Summary, error) {
	summaries := map[cluster.MatchKey]*record.Summary{}
	return func(match cluster.MatchKey) (*record.Summary, error) {
		if summaries[match] == nil {
			summary, err := s.GetSummary(match)
			if err != nil {
				return nil, err
			}
			summaries[match] = &summary
		}
		return summaries[match], nil
	}
}

// relocateRecords also returns the blocks in which it found a frame. It returns once the index has the new location of
// each. A start that cannot read an unindexed record would otherwise claim a frame without a location, which no scrub finds.
func (s *Store) relocateRecords(
	ctx context.Context, segment indexedSegment,
) (blocks blockSet, isDamaged bool, err error) {
	blocks = blockSet{}
	copier, getSummary := Copier{store: s, operation: operationRelocate}, s.newSummaryCache()
	newest, hasFrames := map[matchBlock]*blockLocations{}, false
	hasMergedRecord := map[cluster.MatchKey]bool{}
	relocateRecord := func(found record.Record) error {
		block := matchBlock{found.Match, location{FrameID: found.FrameID, segment: segment.id}.getBlockID()}
		blocks[block] = struct{}{}
		summary, err := getSummary(found.Match)
		if err != nil || summary.Deleted && found.Type != record.TypeTombstone {
			return cmp.Or(err, ctx.Err())
		}
		hasFrames = hasFrames || found.Type == record.TypeFrame
		if found.Type == record.TypeFrame && summary.Contains(&found) {
			if newest[block] == nil {
				newest[block], err = s.locateBlock(found.Match, found.FrameID)
			}
			if err != nil || newest[block][found.Sequence%blockFrameCount].segment > segment.id {
				return err
			}
		}
		if isReplacedByMerge(&found, summary) {
			if hasMergedRecord[found.Match] {
				return nil
			}
			found, hasMergedRecord[found.Match] = record.NewMatch(summary.Record), true
		}
		found.Payload = slices.Clone(found.Payload)
		return copier.Add(ctx, &found)
	}
	// A write error is kept apart, so that it is not mistaken for damage to the segment.
	var writeError error
	result, err := s.segments.scanSegment(segment.id, 0, func(found *record.Record, _ int64) error {
		writeError = relocateRecord(*found)
		return writeError
	})
	if writeError != nil || err != nil && !isDataLoss(err) {
		return nil, false, err
	}
	isDamaged = err != nil || result.isDamaged || result.end < segment.Size
	if isDamaged && (result.hasReadError || isMediumError(err)) && !s.noteReadError(segment.id, result.failedOffset, true) {
		return nil, false, cmp.Or(copier.Flush(ctx), errRetrying)
	}
	if err = copier.Flush(ctx); err == nil && hasFrames {
		err = s.awaitCheckpoint(ctx)
	}
	return blocks, isDamaged, err
}
