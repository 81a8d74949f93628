package store

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/cluster"
)

// blockID identifies the frames of one block in one segment.
type blockID struct{ epoch, block, segment uint32 }

func (l location) getBlockID() blockID {
	return blockID{l.Epoch, l.Sequence / blockFrameCount, l.segment}
}

// newKey returns the key of the block's locations. offset is that of the first one,
// and distinguishes several checkpoints of one segment.
func (b blockID) newKey(match cluster.MatchKey, offset uint32) []byte {
	return newMatchKey(prefixFrames, match, b.epoch, b.block, b.segment, offset)
}

// writeCheckpoint adds a frozen table to the index atomically.
func (x *index) writeCheckpoint(frozen *table) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	batch := x.database.NewBatch()
	defer batch.Close()
	deletedBytes := map[uint32]int64{}
	for id := range frozen.segmentSizes {
		deletedBytes[id] = 0
	}
	for match, state := range frozen.matches {
		err := errors.Join(writeJSON(batch, newMatchKey(prefixSummary, match), &state.summary, nil), x.writeMarkers(batch, match, state, deletedBytes))
		if state.summary.Deleted {
			err = errors.Join(err, x.deleteLocations(batch, match, state, deletedBytes))
		} else {
			err = errors.Join(err, x.deleteReplacedKeyframes(batch, match, state), writeLocations(batch, match, state),
				writeSamples(batch, match, state), writeChecksums(batch, match, state))
		}
		if err != nil {
			return err
		}
	}
	if err := writeInventory(batch, frozen); err != nil {
		return err
	}
	var storedChange int64
	for id, deleted := range deletedBytes {
		var old segmentUsage
		err := x.readJSON(newSegmentKey(id), &old)
		usage := segmentUsage{max(old.Size, frozen.segmentSizes[id]), old.DeletedBytes + deleted}
		if err == nil && usage.Size == 0 && deleted > 0 { // the extent of a marker outlasts its segment
			continue
		}
		if err := errors.Join(err, writeJSON(batch, newSegmentKey(id), usage, nil)); err != nil {
			return err
		}
		if storedChange += usage.Size - old.Size; deleted > 0 {
			x.shrunkSegments[id] = true
		}
	}
	if frozen.recordCount > 0 {
		x.end = frozen.end
	}
	frozen.isIndexed.Store(true)
	return x.commitBatch(batch, storedChange)
}

// commitBatch requires the mutex.
func (x *index) commitBatch(batch *pebble.Batch, storedChange int64) error {
	x.batchCount++
	current := checkpoint{End: x.end, StoredBytes: x.storedBytes.Add(storedChange), BatchCount: x.batchCount}
	err := errors.Join(writeJSON(batch, []byte{prefixCheckpoint}, current, nil),
		batch.Set(newBatchKey(x.batchCount), nil, nil))
	if x.batchCount > verifiedBatchCount {
		err = errors.Join(err, batch.Delete(newBatchKey(x.batchCount-verifiedBatchCount), nil))
	}
	if err != nil {
		return err
	}
	return runIndexWrite(func() error { return batch.Commit(pebble.Sync) })
}

func (x *index) writeIdentity(current identity) error {
	return x.commitJSON([]byte{prefixIdentity}, current)
}

func (x *index) commitJSON(key []byte, value any) error {
	return x.commitChanges(func(batch *pebble.Batch) error { return writeJSON(batch, key, value, nil) })
}

// commitChanges uses a counted batch, so that loadCheckpoint detects its loss.
func (x *index) commitChanges(addChanges func(*pebble.Batch) error) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	batch := x.database.NewBatch()
	defer batch.Close()
	if err := addChanges(batch); err != nil {
		return err
	}
	return x.commitBatch(batch, 0)
}

func (x *index) deleteReplacedKeyframes(batch *pebble.Batch, match cluster.MatchKey, state *matchState) (err error) {
	for _, id := range state.replacedFrames {
		startKey, endKey := newKeyframeKey(match, id.Epoch, 0), newKeyframeKey(match, id.Epoch, math.MaxInt64)
		err = errors.Join(err, x.visitKeys(startKey, endKey, func(key, value []byte) error {
			if binary.BigEndian.Uint32(value) != id.Sequence {
				return nil
			}
			return batch.Delete(key, nil)
		}))
	}
	return err
}

func writeLocations(batch *pebble.Batch, match cluster.MatchKey, state *matchState) (err error) {
	blocks := map[blockID][]location{}
	for _, added := range state.locations {
		blocks[added.getBlockID()] = append(blocks[added.getBlockID()], added)
	}
	var value []byte
	for id, locations := range blocks {
		value = value[:0]
		for _, added := range locations {
			value = appendUint32s(value, added.Sequence, added.offset, uint32(added.optionalSize)<<locationSizeBits|added.size)
		}
		err = errors.Join(err, batch.Set(id.newKey(match, locations[0].offset), value, nil))
	}
	for _, added := range state.keyframes {
		value = binary.BigEndian.AppendUint64(appendUint32s(value[:0], added.Sequence), uint64(added.indexedAt))
		err = errors.Join(err, batch.Set(newKeyframeKey(match, added.Epoch, added.timestamp), value, nil))
	}
	return err
}

// deleteLocations removes a deleted match from the index, and adds the size of its
// frames to deletedBytes by segment.
func (x *index) deleteLocations(
	batch *pebble.Batch, match cluster.MatchKey, state *matchState, deletedBytes map[uint32]int64,
) error {
	for _, deleted := range state.locations {
		deletedBytes[deleted.segment] += separatorSize + int64(deleted.size)
	}
	isIndexed := false
	startKey := newMatchKey(prefixFrames, match)
	endKey := newMatchEndKey(prefixFrames, match)
	err := x.visitLocations(startKey, endKey, func(_ cluster.MatchKey, deleted location) {
		deletedBytes[deleted.segment] += separatorSize + int64(deleted.size)
		isIndexed = true
	})
	if isIndexed {
		for _, prefix := range []byte{prefixFrames, prefixKeyframe, prefixSamples, prefixChecksums, prefixTrust} {
			err = errors.Join(err, batch.DeleteRange(newMatchKey(prefix, match), newMatchEndKey(prefix, match), nil))
		}
	}
	return err
}

// matchBlock is a block of a named match.
type matchBlock struct {
	match cluster.MatchKey
	blockID
}

type blockSet map[matchBlock]struct{}

// deleteSegment removes a segment's usage and its blocks from the index.
func (x *index) deleteSegment(id uint32, blocks blockSet) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	batch := x.database.NewBatch()
	defer batch.Close()
	var usage segmentUsage
	if err := errors.Join(x.readJSON(newSegmentKey(id), &usage), batch.Delete(newSegmentKey(id), nil)); err != nil {
		return err
	}
	deleteKey := func(key, _ []byte) error { return batch.Delete(key, nil) }
	for block := range blocks {
		startKey := block.newKey(block.match, 0)
		endKey := block.newKey(block.match, ^uint32(0))
		if err := x.visitKeys(startKey, endKey, deleteKey); err != nil {
			return err
		}
	}
	return x.commitBatch(batch, -usage.Size)
}
