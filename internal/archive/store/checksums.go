package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// checksumEntrySize is that of a sequence and its content checksum. The last entry of a sequence counts.
const checksumEntrySize = 8

// blockChecksums holds the content checksums of one block.
type blockChecksums [blockFrameCount]struct {
	value   uint32
	isKnown bool
}

func (b *blockChecksums) addEntries(entries []byte) {
	for entry := range slices.Chunk(entries, checksumEntrySize) {
		found := &b[binary.BigEndian.Uint32(entry)%blockFrameCount]
		found.value, found.isKnown = binary.BigEndian.Uint32(entry[4:]), true
	}
}

// addChecksum must precede the addition of the frame to the summary.
func (m *matchState) addChecksum(id protocol.FrameID, checksum uint32) {
	if m.checksums == nil {
		m.checksums = map[sampleBlock][]byte{}
	}
	block := sampleBlock{id.Epoch, id.Sequence / blockFrameCount}
	m.checksums[block] = appendUint32s(m.checksums[block], id.Sequence, checksum)
	epoch := m.summary.EnsureEpoch(id.Epoch)
	if len(epoch.Frames) == 0 {
		epoch.Digest = record.EmptyDigest
	}
	if epoch.Digest != 0 {
		epoch.Digest += record.HashFrame(id.Sequence, checksum)
	}
}

// writeChecksums relies on Pebble's default merge operator, which concatenates the values of a key.
func writeChecksums(batch *pebble.Batch, match cluster.MatchKey, state *matchState) (err error) {
	for id, entries := range state.checksums {
		err = errors.Join(err, batch.Merge(newMatchKey(prefixChecksums, match, id.epoch, id.block), entries, nil))
	}
	return err
}

// loadChecksums returns the checksums of the block that contains id. It requires the read lock.
func (s *Store) loadChecksums(match cluster.MatchKey, id protocol.FrameID) (*blockChecksums, error) {
	block, checksums := sampleBlock{id.Epoch, id.Sequence / blockFrameCount}, new(blockChecksums)
	key := newMatchKey(prefixChecksums, match, block.epoch, block.block)
	err := s.index.visitKeys(key, append(key, 0), func(_, entries []byte) error {
		checksums.addEntries(entries)
		return nil
	})
	for _, state := range slices.Backward(s.listStates(match)) {
		checksums.addEntries(state.checksums[block])
	}
	return checksums, err
}

// removeFrame takes a frame that state holds out of its summary. It requires the write lock.
func (s *Store) removeFrame(match cluster.MatchKey, state *matchState, id protocol.FrameID) error {
	checksums, err := s.loadChecksums(match, id)
	if err != nil {
		return err
	}
	epoch := state.summary.EnsureEpoch(id.Epoch)
	epoch.Frames = epoch.Frames.Subtract(cluster.NewRangeSet(id.Sequence, id.Sequence))
	if epoch.Digest != 0 {
		epoch.Digest -= record.HashFrame(id.Sequence, checksums[id.Sequence%blockFrameCount].value)
	}
	return nil
}

// removeReplacedFrame removes the held frame with the ID of replacement if their contents differ. It requires the write lock.
func (s *Store) removeReplacedFrame(state *matchState, replacement *record.Record) error {
	id := replacement.FrameID
	checksums, err := s.loadChecksums(replacement.Match, id)
	held := checksums[id.Sequence%blockFrameCount]
	if err != nil || !held.isKnown || held.value == replacement.ComputeContentChecksum() {
		return err
	}
	state.summary.FrameBytes -= separatorSize + int64(replacement.Size()) // the sizes are taken for equal
	state.keyframes = slices.DeleteFunc(state.keyframes, func(other keyframe) bool { return other.FrameID == id })
	state.replacedFrames = append(state.replacedFrames, id)
	return s.removeFrame(replacement.Match, state, id)
}

// VisitChecksums calls visit with the content checksum of each of frames, in order, until it returns false.
// It fails with ErrNotHeld unless the node holds them all and knows their checksums.
func (s *Store) VisitChecksums(
	match cluster.MatchKey, held *record.EpochSummary, frames record.RangeSet, visit func(sequence, checksum uint32) bool,
) (err error) {
	if held.Digest == 0 || len(frames.Subtract(held.Frames)) > 0 {
		return fmt.Errorf("%w: a checksum of epoch %d is absent", ErrNotHeld, held.Epoch)
	}
	var checksums *blockChecksums
	var loadedBlock uint32
	for sequence := range frames.All() {
		if checksums == nil || sequence/blockFrameCount != loadedBlock {
			s.mutex.RLock()
			checksums, err = s.loadChecksums(match, protocol.FrameID{Epoch: held.Epoch, Sequence: sequence})
			s.mutex.RUnlock()
			loadedBlock = sequence / blockFrameCount
		}
		if err != nil || !visit(sequence, checksums[sequence%blockFrameCount].value) {
			return err
		}
	}
	return nil
}

// ComputeDigest returns the digest of frames, with the errors of VisitChecksums. It reads the checksums
// of frames or those of the other held ones, whichever are fewer.
func (s *Store) ComputeDigest(match cluster.MatchKey, held *record.EpochSummary, frames record.RangeSet) (uint64, error) {
	var sum uint64
	addFrame := func(sequence, checksum uint32) bool {
		sum += record.HashFrame(sequence, checksum)
		return true
	}
	if others := held.Frames.Subtract(frames); record.CountFrames(others) < record.CountFrames(frames) && len(frames.Subtract(held.Frames)) == 0 {
		err := s.VisitChecksums(match, held, others, addFrame)
		return held.Digest - sum, err
	}
	err := s.VisitChecksums(match, held, frames, addFrame)
	return record.EmptyDigest + sum, err
}
