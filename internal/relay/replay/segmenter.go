package replay

import (
	"fmt"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// Each relay cuts segments by itself, and viewers move between relays, so a change of these
// values breaks replays during an upgrade.
const (
	// segmentGrid divides the timestamps into intervals. The first keyframe of each starts a segment.
	segmentGrid = time.Second
	// maxSegmentFrameCount bounds a segment's memory. It exceeds x264's default GOP.
	maxSegmentFrameCount = 256
)

// frameIndex supplies what a plan does not say about its frames. Its timestamps are the stored ones.
type frameIndex interface {
	// listKeyframes returns at least the keyframes among the frames of epoch, in order.
	listKeyframes(epoch *record.EpochSummary) []record.Keyframe
	getTimestamp(id protocol.FrameID) time.Duration
}

// segmenter cuts the decodable frames of a plan into segments. It stops before the first one that
// a backfill, a further frame or the answer of another archive node could change.
type segmenter struct {
	*plan
	frames frameIndex
	index  protocol.RecordingIndex
}

func cutSegments(p *plan, frames frameIndex) protocol.RecordingIndex {
	s := segmenter{plan: p, frames: frames}
	s.index = protocol.RecordingIndex{LastTimestamp: p.info.End, Configs: []protocol.StreamConfig{}, Segments: []protocol.Segment{}}
	planned, isSettled := p.epochs, true
	for number := uint32(1); number <= p.lastEpoch && isSettled; number++ {
		epoch := &plannedEpoch{EpochSummary: p.union.GetEpoch(number)}
		if len(planned) > 0 && planned[0].Epoch == number {
			epoch, planned = &planned[0], planned[1:]
			s.index.Configs = append(s.index.Configs, epoch.Descriptor.Config)
		}
		isSettled = s.cutEpoch(epoch)
	}
	if s.index.Complete = isSettled; !isSettled && p.quorumError != nil {
		s.index.Error = protocol.AsError(p.quorumError)
	}
	return s.index
}

// cutEpoch returns true if nothing can be added to epoch.
func (s *segmenter) cutEpoch(epoch *plannedEpoch) (isSettled bool) {
	isClosed := epoch.Ended || epoch.Epoch < s.lastEpoch || s.info.State != protocol.MatchLive
	isSettled = epoch.Ended && epoch.Frames.GetLast() >= epoch.EndSequence || isClosed && s.quorumError == nil
	keyframes, expected := s.frames.listKeyframes(&epoch.EpochSummary), uint32(1)
	// isGapFinal judges the absent frames before next. A publisher can backfill only those that it still buffers.
	isGapFinal := func(next uint32) bool {
		return s.quorumError == nil && (isClosed || epoch.Frames.GetLast()-next >= protocol.MaxResendFrameCount)
	}
	for index, run := range epoch.Frames {
		if run.First != expected && !isGapFinal(run.First) {
			return false
		}
		s.addLosses(epoch, record.Range{First: expected, Last: run.First - 1})
		isRunFinal := isSettled
		if index+1 < len(epoch.Frames) {
			isRunFinal = isGapFinal(epoch.Frames[index+1].First)
		}
		expected, run.Last = run.Last+1, s.findLastBelowLimit(epoch, run)
		s.cutRun(epoch, selectKeyframes(keyframes, run), run.Last, isRunFinal)
	}
	if isSettled {
		s.addLosses(epoch, record.Range{First: expected, Last: epoch.ListLost().GetLast()})
	}
	return isSettled
}

func selectKeyframes(keyframes []record.Keyframe, run record.Range) []record.Keyframe {
	keyframes = keyframes[sort.Search(len(keyframes), func(index int) bool { return keyframes[index].Sequence >= run.First }):]
	return keyframes[:sort.Search(len(keyframes), func(index int) bool { return keyframes[index].Sequence > run.Last })]
}

// findLastBelowLimit returns run.First-1 if a seal excludes the whole run.
func (s *segmenter) findLastBelowLimit(epoch *plannedEpoch, run record.Range) uint32 {
	if epoch.LastTimestamp.Duration() < epoch.limit {
		return run.Last
	}
	return run.First - 1 + uint32(sort.Search(int(run.Last-run.First)+1, func(offset int) bool {
		return s.getTimestamp(epoch, run.First+uint32(offset)) >= epoch.limit
	}))
}

func (s *segmenter) getTimestamp(epoch *plannedEpoch, sequence uint32) time.Duration {
	return s.frames.getTimestamp(protocol.FrameID{Epoch: epoch.Epoch, Sequence: sequence})
}

// cutRun adds the consecutive frames from the first of keyframes to last.
func (s *segmenter) cutRun(epoch *plannedEpoch, keyframes []record.Keyframe, last uint32, isFinal bool) {
	if len(keyframes) == 0 {
		return
	}
	first, start := keyframes[0].Sequence, keyframes[0].Timestamp.Duration()
	cutBefore := func(next uint32, end time.Duration) {
		s.addSegment(protocol.Segment{
			Epoch: epoch.Epoch, First: first, Last: next - 1, Dependent: len(selectKeyframes(keyframes, record.Range{First: first, Last: first})) == 0,
			Start: protocol.ToMicroseconds(start + epoch.shift), End: protocol.ToMicroseconds(end + epoch.shift),
		})
		first, start = next, end
	}
	splitLongGOP := func(next uint32) {
		for next-first > maxSegmentFrameCount {
			cutBefore(first+maxSegmentFrameCount, s.getTimestamp(epoch, first+maxSegmentFrameCount))
		}
	}
	for index, keyframe := range keyframes[1:] {
		if timestamp := keyframe.Timestamp.Duration(); timestamp/segmentGrid > keyframes[index].Timestamp.Duration()/segmentGrid {
			splitLongGOP(keyframe.Sequence)
			cutBefore(keyframe.Sequence, timestamp)
		}
	}
	if splitLongGOP(last + 1); isFinal {
		cutBefore(last+1, isobmff.EstimateEnd(start, s.getTimestamp(epoch, last), int(last-first)+1))
	}
}

// addLosses lists the lost frames among absent as segments without a duration.
func (s *segmenter) addLosses(epoch *plannedEpoch, absent record.Range) {
	var end protocol.Microseconds
	if count := len(s.index.Segments); count > 0 {
		end = s.index.Segments[count-1].End
	}
	for _, lost := range epoch.ListLost() {
		if absent.First <= lost.First && lost.Last <= absent.Last {
			s.addSegment(protocol.Segment{Epoch: epoch.Epoch, First: lost.First, Last: lost.Last, Start: end, End: end, Lost: true})
		}
	}
}

// addSegment names segment after everything that determines its bytes.
func (s *segmenter) addSegment(segment protocol.Segment) {
	segment.Name = fmt.Sprintf("%d-%d-%d-%d.m4s", segment.Epoch, segment.First, segment.Last, segment.End)
	s.index.Segments = append(s.index.Segments, segment)
}
