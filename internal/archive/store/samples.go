package store

import (
	"context"
	"errors"
	"maps"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/node/panics"
	"tuvalo.example/spectator/protocol"
)

// sampleBlock identifies the samples of blockFrameCount consecutive sequences.
type sampleBlock struct{ epoch, block uint32 }

// addSample skips a frame that precedes its epoch's descriptor, because the size depends on the codec.
func (m *matchState) addSample(frame *protocol.Frame) {
	descriptor := m.summary.GetEpoch(frame.Epoch).Descriptor
	if descriptor == nil {
		return
	}
	if m.samples == nil {
		m.samples = map[sampleBlock]record.SampleList{}
	}
	id := sampleBlock{frame.Epoch, frame.Sequence / blockFrameCount}
	if sample, err := describeSample(descriptor, frame); err == nil { // or else ListSamples reports the error
		m.samples[id] = m.samples[id].Add(frame.Sequence, sample)
	}
}

func describeSample(descriptor *record.Descriptor, frame *protocol.Frame) (sample isobmff.Sample, err error) {
	err = panics.ConvertToError(func() error {
		sample = isobmff.DescribeSample(codec.FindName(descriptor.Config.Codec), frame)
		return nil
	})
	return sample, err
}

// writeSamples relies on Pebble's default merge operator, which concatenates the values of a key.
func writeSamples(batch *pebble.Batch, match cluster.MatchKey, state *matchState) (err error) {
	for id, samples := range state.samples {
		err = errors.Join(err, batch.Merge(newMatchKey(prefixSamples, match, id.epoch, id.block), samples, nil))
	}
	return err
}

// loadSamples replaces the content of samples with the indexed samples of a block, by sequence.
func (s *Store) loadSamples(match cluster.MatchKey, id sampleBlock, samples map[uint32]isobmff.Sample) error {
	clear(samples)
	s.mutex.RLock()
	for _, state := range s.listStates(match) {
		maps.Insert(samples, state.samples[id].All())
	}
	s.mutex.RUnlock()
	key := newMatchKey(prefixSamples, match, id.epoch, id.block)
	return s.index.visitKeys(key, append(key, 0), func(_, value []byte) error {
		maps.Insert(samples, record.SampleList(value).All())
		return nil
	})
}

// ListSamples returns the samples of consecutive frames from sequences.First on. It stops before
// a frame that the node cannot describe, and when ctx ends. A frame that the index lacks or describes
// only in part, such as one that an earlier release stored, is read from its segment.
func (s *Store) ListSamples(
	ctx context.Context, match cluster.MatchKey, epoch uint32, sequences record.Range,
) (list record.SampleList, err error) {
	summary, err := s.GetSummary(match)
	held := summary.GetEpoch(epoch)
	if err != nil || held.Descriptor == nil {
		return nil, err
	}
	reader := frameReader{store: s, match: match, locations: new(blockLocations)}
	defer reader.closeFile()
	indexed := map[uint32]isobmff.Sample{}
	for next := uint64(sequences.First); next <= uint64(sequences.Last) && held.Frames.Contains(uint32(next)); next++ {
		sequence := uint32(next)
		if sequence == sequences.First || sequence%blockFrameCount == 0 {
			if err := s.loadSamples(match, sampleBlock{epoch, sequence / blockFrameCount}, indexed); err != nil {
				return nil, err
			}
		}
		sample, isIndexed := indexed[sequence]
		if !isIndexed || sample.Kind == protocol.Keyframe && sample.FormatHash == 0 {
			if s.yieldToSaving(ctx, len(reader.buffer)) != nil {
				break
			}
			if err := reader.readFrame(protocol.FrameID{Epoch: epoch, Sequence: sequence}); errors.Is(err, ErrNotHeld) {
				break
			} else if err != nil {
				return nil, err
			}
			stored, _ := record.Parse(reader.buffer) // readFrame has verified it
			if sample, err = describeSample(held.Descriptor, &stored.Frame); err != nil {
				return nil, err
			}
		}
		list = list.Add(sequence, sample)
	}
	return list, nil
}

// ListPayloadSizes returns the size of each frame of sequences, or 0 for one that the node lacks.
func (s *Store) ListPayloadSizes(match cluster.MatchKey, epoch uint32, sequences record.Range) ([]int, error) {
	sizes := make([]int, sequences.Last-sequences.First+1)
	addSize := func(_ cluster.MatchKey, found location) {
		if found.Epoch == epoch && sequences.First <= found.Sequence && found.Sequence <= sequences.Last {
			sizes[found.Sequence-sequences.First] = max(int(found.size)-record.HeaderSize-int(found.optionalSize)-len(match), 0)
		}
	}
	s.visitRecentLocations(match, addSize)
	startKey := newMatchKey(prefixFrames, match, epoch, sequences.First/blockFrameCount)
	endKey := newMatchKey(prefixFrames, match, epoch, sequences.Last/blockFrameCount+1)
	return sizes, s.index.visitLocations(startKey, endKey, addSize)
}
