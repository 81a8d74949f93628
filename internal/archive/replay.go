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

// measureBitrates reads only the index.
func (s *server) measureBitrates(_ context.Context, match cluster.MatchKey) (nodeapi.Bitrates, error) {
	summary, err := s.store.GetSummary(match)
	if err != nil {
		return nodeapi.Bitrates{}, err
	}
	var segments []hls.SegmentSize
	for _, epoch := range summary.Epochs {
		keyframes, err := s.store.ListKeyframes(match, epoch.Epoch, 0, int(epoch.Frames.GetLast()))
		if err != nil {
			return nodeapi.Bitrates{}, err
		}
		for _, run := range epoch.Frames {
			sizes, err := s.store.ListPayloadSizes(match, epoch.Epoch, run)
			if err != nil {
				return nodeapi.Bitrates{}, err
			}
			segments = append(segments, measureSegments(&epoch, record.SelectKeyframes(keyframes, run), run, sizes)...)
		}
	}
	peak, average := hls.MeasureBitrates(segments)
	return nodeapi.Bitrates{Peak: peak, Average: average}, nil
}

// measureSegments divides a run of frames as relays do. The index has the timestamps of keyframes and
// of an epoch's last frame, so it assumes a constant frame rate between them, and omits a GOP before a gap.
func measureSegments(
	epoch *record.EpochSummary, keyframes []record.Keyframe, run record.Range, sizes []int,
) (segments []hls.SegmentSize) {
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
		for part := range slices.Chunk(frameSizes, hls.MaxSegmentFrameCount) {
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
