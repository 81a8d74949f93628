package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// earlierFrameCount spans what isobmff.Segment needs of its EarlierSamples, at up to 120 pictures per second.
const earlierFrameCount = 2 * uint32(protocol.MaxTrackSkew/time.Second) * (protocol.MaxAudioFrameRate + 120)

// anchorFrameCount is the number of frames at the start of a run in which findAudioAnchor looks for a packet.
const anchorFrameCount = 256

// fragment is a packaged segment. An initialization segment has no samples.
type fragment struct {
	// The capacity of content also holds the data of the frames that the segment omits.
	content                  []byte
	dataOffsets, sampleSizes []uint32
	// eventsSize is the size of the event boxes that follow content.
	eventsSize int
}

func (f *fragment) getMemorySize() int64 { return int64(cap(f.content) + 8*len(f.dataOffsets)) }

// getData returns the data of the frame at index.
func (f *fragment) getData(index int) []byte {
	end := f.dataOffsets[index] + f.sampleSizes[index]
	return f.content[f.dataOffsets[index]:end:end]
}

func (r *recording) acquireFragment(
	ctx context.Context, p *plan, segment *protocol.Segment, form packaging,
) (loaded *fragment, release func(), err error) {
	if segment.Lost {
		return nil, nil, p.checkLoss(protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First - 1})
	}
	r.service.useCount.Inc()
	return acquireCached(ctx, r.service.cache, cacheKey{p.key, form.formatName(segment.Name)}, func() (*fragment, error) {
		return r.loadFragment(p, segment, form)
	})
}

// loadFragment reads from the nodes that answered last, because a download can outlast those of p.
func (r *recording) loadFragment(p *plan, segment *protocol.Segment, form packaging) (*fragment, error) {
	s := r.service
	latest, err := r.getSnapshot(s.ctx, maxSnapshotAge)
	if err != nil {
		return nil, err
	}
	audio, err := p.getAudioFormat(segment.Epoch, form)
	if err != nil {
		return nil, err
	}
	if err := s.loads.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer s.loads.Release(1)
	s.loadCount.Inc()
	return latest.newestPlan.packageSegment(s.ctx, p.getEpoch(segment.Epoch), segment, form, audio)
}

// getAudioFormat returns nil if that form of the epoch's segments has no audio track.
func (p *plan) getAudioFormat(epoch uint32, form packaging) (*isobmff.AudioFormat, error) {
	if form.isMuted {
		return nil, nil
	}
	return isobmff.NewAudioFormat(p.getConfig(cmp.Or(form.silenceEpoch, epoch)))
}

// packageSegment holds at most one batch of frames that is not counted in the cache's budget.
func (p *plan) packageSegment(
	ctx context.Context, epoch *plannedEpoch, segment *protocol.Segment, form packaging, audio *isobmff.AudioFormat,
) (*fragment, error) {
	batch, _, err := p.readBatch(ctx, segment.GetFirstFrame(), segment.Last, largeBatchSize)
	if err != nil {
		return nil, err
	}
	samples, err := p.describeSamples(ctx, epoch, segment, batch, audio != nil)
	if err != nil {
		return nil, err
	}
	for index := range samples {
		samples[index].Timestamp += epoch.shift
		form.shiftSample(&samples[index])
	}
	earlierCount := len(samples) - int(segment.Last-segment.First) - 1
	described := isobmff.Segment{
		FirstSequence: segment.First, Start: segment.Start.Duration() - form.shift, End: segment.End.Duration() - form.shift,
		EarlierSamples: samples[:earlierCount], Samples: samples[earlierCount:],
		Audio: audio, IsFirst: form.isFirst, IsLast: form.isLast, HasThirdLayer: epoch.Descriptor.Config.HasThirdLayer(),
	}
	if audio != nil && epoch.Descriptor.Config.HasAudio() {
		if described.AudioAnchor, err = p.findAudioAnchor(ctx, epoch, segment); err != nil {
			return nil, err
		}
	}
	layout, err := described.LayOut()
	if err != nil {
		return nil, err
	}
	release, err := p.service.cache.reserveBytes(int64(layout.BufferSize))
	if err != nil {
		return nil, err
	}
	defer release()
	name := codec.FindName(epoch.Descriptor.Config.Codec)
	packaged := &fragment{content: layout.NewBuffer()[:layout.Size], dataOffsets: layout.DataOffsets}
	packaged.eventsSize = layout.SizeWithEvents - layout.Size
	for index, sample := range described.Samples {
		if len(batch) == 0 {
			next := protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First + uint32(index)}
			if batch, _, err = p.readBatch(ctx, next, segment.Last, largeBatchSize); err != nil {
				return nil, err
			}
		}
		frame := &batch[0].Frame
		packaged.sampleSizes, batch = append(packaged.sampleSizes, sample.Size), batch[1:]
		data := isobmff.AppendSampleData(packaged.getData(index)[:0], name, frame)
		if err := cmp.Or(isobmff.CheckPayload(name, frame), checkSampleSize(frame.FrameID, data, sample.Size)); err != nil {
			return nil, err
		}
	}
	return packaged, nil
}

func checkSampleSize(id protocol.FrameID, data []byte, indexedSize uint32) error {
	if len(data) != int(indexedSize) {
		return fmt.Errorf("the sample of frame %v has %d bytes; the archive's index says %d", id, len(data), indexedSize)
	}
	return nil
}

// describeSamples returns the samples of segment and, with addsEarlier, its isobmff.Segment.EarlierSamples before them.
// It asks the archive's index about those outside firstBatch.
func (p *plan) describeSamples(
	ctx context.Context, epoch *plannedEpoch, segment *protocol.Segment, firstBatch []record.Record, addsEarlier bool,
) (samples []isobmff.Sample, err error) {
	config := &epoch.Descriptor.Config
	unread := record.Range{First: segment.First + uint32(len(firstBatch)), Last: segment.Last}
	if addsEarlier {
		unread.First, firstBatch = segment.First-min(segment.First-epoch.findRunStart(segment), earlierFrameCount), nil
	}
	for index := range firstBatch {
		samples = append(samples, isobmff.DescribeSample(codec.FindName(config.Codec), &firstBatch[index].Frame))
	}
	if unread.First > unread.Last {
		return samples, nil
	}
	indexed, err := p.service.fetchSamples(ctx, p, segment.Epoch, unread)
	return append(samples, indexed...), err
}

// findRunStart returns the first of the consecutive frames that include segment.
func (e *plannedEpoch) findRunStart(segment *protocol.Segment) uint32 {
	return e.Frames[slices.IndexFunc(e.Frames, func(run record.Range) bool { return run.Last >= segment.First })].First
}

// audioAnchor is a cached isobmff.Segment.AudioAnchor.
type audioAnchor struct{ timestamp time.Duration }

func (*audioAnchor) getMemorySize() int64 { return 8 }

// findAudioAnchor returns the isobmff.Segment.AudioAnchor of segment. It depends on no later frame.
func (p *plan) findAudioAnchor(ctx context.Context, epoch *plannedEpoch, segment *protocol.Segment) (time.Duration, error) {
	first := epoch.findRunStart(segment)
	sequences := record.Range{First: first, Last: first + min(segment.Last-first, anchorFrameCount-1)}
	key := cacheKey{p.key, fmt.Sprintf("%d-%d-%d-anchor", epoch.Epoch, sequences.First, sequences.Last)}
	anchor, release, err := acquireCached(ctx, p.service.cache, key, func() (*audioAnchor, error) {
		samples, err := p.service.fetchSamples(p.service.ctx, p, epoch.Epoch, sequences)
		return &audioAnchor{isobmff.FindAudioAnchor(samples)}, err
	})
	if err != nil {
		return 0, err
	}
	defer release()
	return anchor.timestamp + epoch.shift, nil
}

// acquireInitialization returns the initialization segment that is derived from segment.
func (s *Service) acquireInitialization(
	ctx context.Context, p *plan, segment *protocol.Segment, form packaging,
) (loaded *fragment, release func(), err error) {
	return acquireCached(ctx, s.cache, cacheKey{p.key, form.formatInitializationName(segment)}, func() (*fragment, error) {
		config := p.getConfig(segment.Epoch)
		keyframe, err := p.readFrame(s.ctx, segment.GetFirstFrame())
		if err != nil {
			return nil, err
		}
		audio, err := p.getAudioFormat(segment.Epoch, form)
		var samples []isobmff.Sample
		if err == nil && codec.FindName(config.Codec) == codec.VP9 { // only its level depends on the frame rate
			samples, err = s.fetchSamples(s.ctx, p, segment.Epoch, record.Range{First: segment.First, Last: segment.Last})
		}
		if err != nil {
			return nil, err
		}
		content, err := isobmff.EncodeInitialization(config, keyframe.Payload, samples, audio)
		return &fragment{content: content}, err
	})
}
