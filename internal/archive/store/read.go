package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// FindKeyframe returns the sequence of the epoch's last keyframe at or before
// timestamp, or 0.
func (s *Store) FindKeyframe(match cluster.MatchKey, epoch uint32, timestamp protocol.Microseconds) (uint32, error) {
	if timestamp < 0 {
		return 0, nil
	}
	var recent uint32
	s.mutex.RLock()
	for _, state := range s.listStates(match) {
		for _, candidate := range state.keyframes {
			if candidate.Epoch == epoch && candidate.timestamp <= timestamp {
				recent = max(recent, candidate.Sequence)
			}
		}
	}
	s.mutex.RUnlock()
	indexed, err := s.index.findKeyframe(match, epoch, timestamp)
	return max(recent, indexed), err
}

// ListKeyframes returns the epoch's first limit keyframes at or after timestamp, which must not be negative.
func (s *Store) ListKeyframes(
	match cluster.MatchKey, epoch uint32, timestamp protocol.Microseconds, limit int,
) ([]record.Keyframe, error) {
	var recent, indexed []record.Keyframe
	s.mutex.RLock()
	for _, state := range s.listStates(match) {
		for _, candidate := range state.keyframes {
			if candidate.Epoch == epoch && candidate.timestamp >= timestamp {
				recent = append(recent, record.Keyframe{
					Sequence: candidate.Sequence, Timestamp: candidate.timestamp, IndexedAt: candidate.indexedAt,
				})
			}
		}
	}
	s.mutex.RUnlock()
	iterator, err := s.index.database.NewIter(&pebble.IterOptions{
		LowerBound: newKeyframeKey(match, epoch, timestamp), UpperBound: newKeyframeKey(match, epoch, math.MaxInt64),
	})
	if err != nil {
		return nil, err
	}
	for iterator.First(); iterator.Valid() && len(indexed) < limit; iterator.Next() {
		stored := binary.BigEndian.Uint64(iterator.Key()[len(iterator.Key())-8:])
		value := iterator.Value()
		found := record.Keyframe{Sequence: binary.BigEndian.Uint32(value), Timestamp: protocol.Microseconds(stored)}
		if len(value) > 4 {
			found.IndexedAt = int64(binary.BigEndian.Uint64(value[4:]))
		}
		indexed = append(indexed, found)
	}
	keyframes := record.SortKeyframes(append(indexed, recent...))
	return keyframes[:min(len(keyframes), limit)], iterator.Close()
}

// blockLocations holds the newest location of each frame of a block, or the zero location.
type blockLocations [blockFrameCount]location

// locateBlock returns the locations of the block that contains id.
func (s *Store) locateBlock(match cluster.MatchKey, id protocol.FrameID) (*blockLocations, error) {
	block, locations := id.Sequence/blockFrameCount, new(blockLocations)
	addLocation := func(_ cluster.MatchKey, found location) {
		current := &locations[found.Sequence%blockFrameCount]
		if found.Epoch == id.Epoch && found.Sequence/blockFrameCount == block && found.isNewerThan(*current) {
			*current = found
		}
	}
	s.visitRecentLocations(match, addLocation)
	startKey := newMatchKey(prefixFrames, match, id.Epoch, block)
	endKey := newMatchKey(prefixFrames, match, id.Epoch, block+1)
	return locations, s.index.visitLocations(startKey, endKey, addLocation)
}

// visitRecentLocations visits the locations that no checkpoint has written to the index yet.
func (s *Store) visitRecentLocations(match cluster.MatchKey, visit func(cluster.MatchKey, location)) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, state := range s.listStates(match) {
		for _, found := range state.locations {
			visit(match, found)
		}
	}
}

// ReadFrames calls visit with the verified encoding of each frame of ranges, in
// order, and yields to saving. The bytes are valid during the call. It stops with
// ErrNotHeld at a frame that is missing, or is corrupt and is therefore forgotten, and with another error while a read is retried.
func (s *Store) ReadFrames(
	ctx context.Context, match cluster.MatchKey, epoch uint32, ranges record.RangeSet, visit func(encoded []byte) error,
) error {
	summary, err := s.GetSummary(match)
	if err != nil {
		return err
	}
	held := summary.GetEpoch(epoch).Frames
	reader := frameReader{store: s, match: match, locations: new(blockLocations)}
	defer reader.closeFile()
	for sequence := range ranges.All() {
		if !held.Contains(sequence) {
			return ErrNotHeld
		}
		id := protocol.FrameID{Epoch: epoch, Sequence: sequence}
		if err := reader.readFrame(id); err != nil {
			// Damage usually covers consecutive frames. Finding them all saves the caller a failure for each.
			for next := err; errors.Is(next, ErrNotHeld) && ctx.Err() == nil && held.Contains(id.Sequence+1); {
				id.Sequence++
				next = reader.readFrame(id)
			}
			return err
		}
		if err := visit(reader.buffer); err != nil {
			return err
		}
		if err := s.yieldToSaving(ctx, len(reader.buffer)); err != nil {
			return err
		}
	}
	return nil
}

// frameReader caches one block's locations and one open segment.
type frameReader struct {
	store     *Store
	match     cluster.MatchKey
	locations *blockLocations
	segment   uint32
	file      vfs.File
	buffer    []byte
	// failedOffset is where the last read of segment has failed with a medium error.
	failedOffset int64
}

func (r *frameReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
}

// readFrame fills the buffer. After a failure it consults the index again, because
// compaction may have moved the frame.
func (r *frameReader) readFrame(id protocol.FrameID) (err error) {
	for {
		tried, readError := r.locations[id.Sequence%blockFrameCount], ErrNotHeld
		if tried.FrameID == id {
			readError = r.readLocation(tried)
			if !isDataLoss(readError) {
				return readError
			}
		}
		r.locations, err = r.store.locateBlock(r.match, id)
		if err != nil {
			return err
		}
		if r.locations[id.Sequence%blockFrameCount] != tried {
			continue
		}
		cause := fmt.Errorf("segment %d at offset %d: %w", tried.segment, tried.offset, readError)
		if isMediumError(readError) && !r.store.noteReadError(tried.segment, r.failedOffset, false) {
			return cause
		}
		if err := r.store.forgetFrame(r.match, location{FrameID: id, size: tried.size}, cause); err != nil {
			return err
		}
		return ErrNotHeld
	}
}

func (r *frameReader) readLocation(source location) error {
	r.failedOffset = int64(source.offset)
	if r.file == nil || r.segment != source.segment {
		r.closeFile()
		file, err := r.store.options.FileSystem.Open(r.store.segments.getPath(source.segment))
		if err != nil {
			return err
		}
		r.file, r.segment = file, source.segment
	}
	r.buffer = slices.Grow(r.buffer[:0], int(source.size))[:source.size]
	reader := tolerantReader{file: r.file}
	if size, err := reader.ReadAt(r.buffer, int64(source.offset)); size < len(r.buffer) {
		return err
	} else if reader.hasFailed {
		r.failedOffset = reader.failedOffset
		return syscall.EIO
	}
	found, err := record.Parse(r.buffer)
	if err == nil && (found.Type != record.TypeFrame || found.Match != r.match || found.FrameID != source.FrameID) {
		return fmt.Errorf("%w: the index names another frame", record.ErrCorrupt)
	}
	return err
}

// forgetFrame removes an unreadable frame from the summary, so that repair copies
// it again. The node's answers name it as Undeniable.
func (s *Store) forgetFrame(match cluster.MatchKey, unreadable location, cause error) error {
	id := unreadable.FrameID
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, err := s.loadMatch(match)
	if err != nil || !state.summary.GetEpoch(id.Epoch).Frames.Contains(id.Sequence) {
		return err
	}
	if err := s.removeFrame(match, state, id); err != nil {
		return err
	}
	state.summary.AddUnreadable(id)
	state.summary.FrameBytes -= separatorSize + int64(unreadable.size)
	s.options.Logger.Error("stored frame is unreadable", "match", match, "epoch", id.Epoch, "sequence", id.Sequence, "error", cause)
	if s.options.OnCorruption != nil {
		s.options.OnCorruption(match)
	}
	return nil
}
