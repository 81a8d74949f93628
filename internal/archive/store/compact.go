package store

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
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

// Add takes ownership of the payload of added.
func (c *Copier) Add(ctx context.Context, added *record.Record) error {
	c.batch = append(c.batch, *added)
	if c.batchSize += added.Size(); c.batchSize < copyBatchBytes {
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

func (s *Store) listSegments(isSelected func(segmentUsage) bool) (segments []indexedSegment, err error) {
	err = s.index.visitKeys([]byte{prefixSegment}, []byte{prefixSegment + 1}, func(key, value []byte) error {
		segment := indexedSegment{id: binary.BigEndian.Uint32(key[1:])}
		err := json.Unmarshal(value, &segment.segmentUsage)
		if isSelected(segment.segmentUsage) {
			segments = append(segments, segment)
		}
		return err
	})
	return segments, err
}

// CountDeletions makes GetUsage reflect all durable tombstones.
func (s *Store) CountDeletions(ctx context.Context) error {
	s.mutex.RLock()
	hasTombstone := s.active.hasTombstone || s.frozen.hasTombstone && !s.frozen.isIndexed.Load()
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
func (s *Store) Reclaim(ctx context.Context) error {
	if err := s.CountDeletions(ctx); err != nil {
		return err
	}
	divisor := int64(2)
	if errors.Is(s.CheckWritable(), ErrDiskFull) {
		divisor = 16
	} else if s.index.isReclaimed.Swap(true) {
		return nil
	}
	segments, err := s.listSegments(func(usage segmentUsage) bool { return usage.DeletedBytes >= usage.Size/divisor })
	for index := 0; index < len(segments) && err == nil; index++ {
		err = s.compactSegment(ctx, segments[index].id)
	}
	if err != nil {
		s.index.isReclaimed.Store(false)
	}
	return err
}

// Scrub verifies the checksums of all segments, at most bytesPerSecond. It
// replaces a damaged segment with its valid records, and forgets the others.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond rate.Limit) error {
	if err := s.awaitCheckpoint(ctx); err != nil {
		return err
	}
	limiter := rate.NewLimiter(bytesPerSecond, record.MaxSize)
	segments, firstError := s.listSegments(func(segmentUsage) bool { return true })
	// In random order, a node that restarts before a scrub ends still covers every segment over time.
	for _, index := range rand.Perm(len(segments)) {
		segment := segments[index]
		result, err := s.segments.scanSegment(segment.id, 0, func(found *record.Record, _ int64) error {
			return limiter.WaitN(ctx, found.Size())
		})
		if isDataLoss(err) || err == nil && (result.isDamaged || result.end < segment.Size) {
			err = s.compactSegment(ctx, segment.id)
		}
		if ctx.Err() != nil {
			return ctx.Err()
		} else if firstError == nil {
			firstError = err
		}
	}
	return firstError
}

// compactSegment copies the valid records that are not deleted to the end of the
// log, and then removes the segment. A crash at any point leaves duplicates at worst.
func (s *Store) compactSegment(ctx context.Context, id uint32) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.index.mutex.Lock()
	mayBeOpen := id >= s.index.end.Segment
	s.index.mutex.Unlock()
	if mayBeOpen {
		if err := s.rotateSegment(ctx); err != nil {
			return err
		}
	}
	var usage segmentUsage
	if err := s.index.readJSON(newSegmentKey(id), &usage); err != nil || usage.Size == 0 {
		return err // nil if another goroutine has compacted it
	}
	blocks, isDamaged, err := s.relocateRecords(ctx, indexedSegment{id, usage})
	if err == nil && isDamaged {
		s.options.Logger.Error("segment is damaged", "path", s.segments.getPath(id))
		err = s.forgetRemainingFrames(ctx, id, blocks)
	}
	if err != nil {
		return err
	}
	if err := s.options.FileSystem.Remove(s.segments.getPath(id)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := syncDirectory(s.options.FileSystem, s.segments.path); err != nil {
		return err
	}
	return s.index.deleteSegment(id, blocks)
}

// relocateRecords also returns the blocks in which it found a frame.
func (s *Store) relocateRecords(ctx context.Context, segment indexedSegment) (blocks map[matchBlock]struct{}, isDamaged bool, err error) {
	blocks = map[matchBlock]struct{}{}
	copier := Copier{store: s, operation: operationRelocate}
	isDeleted := map[cluster.MatchKey]bool{}
	relocateRecord := func(found record.Record) error {
		if _, isKnown := isDeleted[found.Match]; !isKnown {
			summary, err := s.GetSummary(found.Match)
			if err != nil {
				return err
			}
			isDeleted[found.Match] = summary.Deleted
		}
		blocks[matchBlock{found.Match, location{FrameID: found.FrameID, segment: segment.id}.getBlockID()}] = struct{}{}
		if isDeleted[found.Match] && found.Type != record.TypeTombstone {
			return ctx.Err()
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
	return blocks, err != nil || result.isDamaged || result.end < segment.Size, copier.Flush(ctx)
}

// forgetRemainingFrames forgets the frames whose newest copy is still in a damaged
// segment, and adds their blocks to blocks. Damage is rare, so it reads the whole index.
func (s *Store) forgetRemainingFrames(ctx context.Context, id uint32, blocks map[matchBlock]struct{}) error {
	err := s.index.visitLocations([]byte{prefixFrames}, []byte{prefixFrames + 1}, func(match cluster.MatchKey, found location) {
		if found.segment == id {
			blocks[matchBlock{match, found.getBlockID()}] = struct{}{}
		}
	})
	if err != nil {
		return err
	}
	for block := range blocks {
		first := protocol.FrameID{Epoch: block.epoch, Sequence: block.block * blockFrameCount}
		locations, err := s.locateBlock(block.match, first)
		for _, newest := range locations {
			if err == nil && newest.segment == id {
				err = s.forgetFrame(block.match, newest.FrameID, record.ErrCorrupt)
			}
		}
		if err != nil {
			return err
		}
	}
	return s.awaitCheckpoint(ctx) // without the segment, no scrub would find the loss again
}
