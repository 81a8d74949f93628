package archive

import (
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/node/panics"
	"tuvalo.example/spectator/protocol"
)

// listSamples returns what it has found before the caller's timeout.
func (s *server) listSamples(ctx context.Context, query nodeapi.FramesQuery) (record.SampleList, error) {
	if err := checkMatchAccess(ctx, query.Match); err != nil {
		return record.SampleList{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeapi.ResponseTimeout/2)
	defer cancel()
	query.Last = uint32(min(uint64(query.Last), uint64(query.First)+nodeapi.MaxSampleCount-1))
	return s.store.ListSamples(ctx, query.Match, query.Epoch, query.Range)
}

// measureBitrates is measureVariant within the timeout of a request.
func (s *server) measureBitrates(ctx context.Context, match cluster.MatchKey) (nodeapi.Variant, error) {
	scanContext, cancel := context.WithTimeout(ctx, nodeapi.ResponseTimeout/3)
	defer cancel()
	return s.measureVariant(ctx, scanContext, match)
}

// measureVariant reads the index, and one keyframe of each format that it finds before scanContext ends.
func (s *server) measureVariant(ctx, scanContext context.Context, match cluster.MatchKey) (variant nodeapi.Variant, err error) {
	summary, err := s.store.GetSummary(match)
	if err != nil {
		return variant, err
	}
	var segments []hls.SegmentSize
	for _, epoch := range summary.Epochs {
		keyframes, err := s.store.ListKeyframes(match, epoch.Epoch, 0, int(epoch.Frames.GetLast()))
		if err != nil {
			return variant, err
		}
		// Each call of ListPayloadSizes visits all recent frames, so one covers many short runs.
		var listed record.Range
		var sizes []int
		for _, run := range epoch.Frames {
			if sizes == nil || run.Last > listed.Last {
				listed = record.Range{First: run.First, Last: max(run.Last, run.First+min(nodeapi.MaxSampleCount, epoch.Frames.GetLast()-run.First))}
				if sizes, err = s.store.ListPayloadSizes(match, epoch.Epoch, listed); err != nil {
					return variant, err
				}
			}
			runSizes := sizes[run.First-listed.First : run.Last-listed.First+1]
			segments = append(segments, measureSegments(&epoch, record.SelectKeyframes(keyframes, run), run, runSizes)...)
		}
	}
	variant.Peak, variant.Average = hls.MeasureBitrates(segments)
	variant.Formats, err = s.listFormats(ctx, scanContext, match, &summary)
	return variant, err
}

// listFormats omits the formats of invalid keyframes.
func (s *server) listFormats(
	ctx, scanContext context.Context, match cluster.MatchKey, summary *record.Summary,
) (formats []isobmff.Format, err error) {
	keyframesByHash, frameRate, err := s.scanFormats(scanContext, match, summary)
	for _, id := range keyframesByHash {
		addFormat := func(encoded []byte) error {
			keyframe, _ := record.Parse(encoded) // ReadFrames has verified it
			format, err := isobmff.DescribeFormat(summary.GetEpoch(id.Epoch).Descriptor.Config, keyframe.Payload, frameRate)
			if err == nil && !slices.Contains(formats, format) {
				formats = append(formats, format)
			}
			return nil
		}
		sequences := record.RangeSet{{First: id.Sequence, Last: id.Sequence}}
		// An upload calls this outside an HTTP handler.
		if err := panics.ConvertToError(func() error { return s.store.ReadFrames(ctx, match, id.Epoch, sequences, addFormat) }); err != nil {
			return nil, err
		}
	}
	return formats, err
}

// scanFormats returns a keyframe of each format, and the peak frame rate. It must read the keyframes that an
// earlier release has indexed, so the end of ctx can hide a format that begins late in such a recording.
func (s *server) scanFormats(
	ctx context.Context, match cluster.MatchKey, summary *record.Summary,
) (keyframesByHash map[uint32]protocol.FrameID, frameRate float64, err error) {
	var meter isobmff.FrameRateMeter
	keyframesByHash = map[uint32]protocol.FrameID{}
	for _, epoch := range summary.Epochs {
		for _, run := range epoch.Frames {
			for first := uint64(run.First); first <= uint64(run.Last) && ctx.Err() == nil; first += nodeapi.MaxSampleCount {
				page := record.Range{First: uint32(first), Last: uint32(min(uint64(run.Last), first+nodeapi.MaxSampleCount-1))}
				samples, err := s.store.ListSamples(ctx, match, epoch.Epoch, page)
				if err != nil {
					return nil, 0, err
				}
				for sequence, sample := range samples.All() {
					meter.AddSample(&sample)
					if sample.Kind == protocol.Keyframe && len(keyframesByHash) < isobmff.MaxFormatCount {
						keyframesByHash[sample.FormatHash] = protocol.FrameID{Epoch: epoch.Epoch, Sequence: sequence}
					}
				}
			}
		}
	}
	return keyframesByHash, meter.GetPeak(), nil
}

// measureSegments divides a run of frames as relays do. The index has the timestamps of keyframes and
// of an epoch's last frame, so it assumes a constant frame rate between them, and omits a GOP before a gap.
func measureSegments(
	epoch *record.EpochSummary, keyframes []record.Keyframe, run record.Range, sizes []int,
) (segments []hls.SegmentSize) {
	maxFrameCount := hls.MaxSegmentFrameCount
	if epoch.Descriptor != nil && epoch.Descriptor.Config.HasAudio() {
		maxFrameCount = hls.MaxInterleavedFrameCount
	}
	var bounds []record.Keyframe
	for index, keyframe := range keyframes {
		if index == 0 || hls.StartsSegment(keyframes[index-1].Timestamp.Duration(), keyframe.Timestamp.Duration()) {
			bounds = append(bounds, keyframe)
		}
	}
	for index, start := range bounds {
		var frameSizes []int
		var end time.Duration
		if index+1 < len(bounds) {
			frameSizes = sizes[start.Sequence-run.First : bounds[index+1].Sequence-run.First]
			end = bounds[index+1].Timestamp.Duration()
		} else if run.Last == epoch.Frames.GetLast() {
			frameSizes = sizes[start.Sequence-run.First:]
			end = isobmff.EstimateEnd(start.Timestamp.Duration(), epoch.LastTimestamp.Duration(), len(frameSizes))
		}
		for part := range slices.Chunk(frameSizes, maxFrameCount) {
			meanFrameDuration := (end - start.Timestamp.Duration()) / time.Duration(len(frameSizes))
			segment := hls.SegmentSize{
				Duration:  meanFrameDuration * time.Duration(len(part)),
				ByteCount: int64(isobmff.GetFragmentHeaderSize(start.Timestamp.Duration(), len(part))),
			}
			for _, size := range part {
				segment.ByteCount += int64(size)
			}
			segments = append(segments, segment)
		}
	}
	return segments
}
