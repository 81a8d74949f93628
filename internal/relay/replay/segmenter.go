package replay

import (
	"cmp"
	"fmt"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/media/hls"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// frameIndex supplies what a plan does not say about its frames. Its timestamps are the stored ones.
type frameIndex interface {
	// listKeyframes returns at least the keyframes among the frames of epoch, in order.
	listKeyframes(epoch *record.EpochSummary) []record.Keyframe
	getTimestamp(id protocol.FrameID) time.Duration
	// scanRange returns scanSamples for frames of an epoch with audio or B-frames.
	scanRange(epoch uint32, sequences record.Range, start time.Duration) interleavedScan
}

// segmenter cuts the decodable frames of a plan into segments. It stops before the first one that
// a backfill, a further frame or the answer of another archive node could change.
type segmenter struct {
	*plan
	frames frameIndex
	index  protocol.RecordingIndex
	// isOver is true if the last epoch with frames is cut as if no encoder could add to it.
	isOver         bool
	lastTimestamps map[string]time.Duration
}

// cutSegments also adds to lastTimestamps; see listing.
func cutSegments(p *plan, frames frameIndex, isOver bool, lastTimestamps map[string]time.Duration) protocol.RecordingIndex {
	s := segmenter{plan: p, frames: frames, isOver: isOver, lastTimestamps: lastTimestamps}
	s.index = protocol.RecordingIndex{
		LastTimestamp: p.info.End,
		Configs:       []protocol.StreamConfig{},
		Segments:      []protocol.Segment{},
	}
	planned, isSettled := p.epochs, true
	for number := uint32(1); number <= p.lastEpoch && isSettled; number++ {
		epoch := &plannedEpoch{EpochSummary: p.union.GetEpoch(number)}
		epoch.Frames = nil // unless planned has them
		if len(planned) > 0 && planned[0].Epoch == number {
			epoch, planned = &planned[0], planned[1:]
			s.index.Configs = append(s.index.Configs, epoch.Descriptor.Config)
		}
		isSettled = s.cutEpoch(epoch, len(planned) == 0)
	}
	s.index.Complete, s.index.Backfilling = isSettled, s.index.Backfilling || len(planned) > 0
	if !isSettled && p.quorumError != nil {
		s.index.Error = protocol.AsError(p.quorumError)
	}
	return s.index
}

// cutEpoch returns true if nothing can be added to epoch. isLast says that no later one has a frame.
func (s *segmenter) cutEpoch(epoch *plannedEpoch, isLast bool) (isSettled bool) {
	isSettled = s.isFinalThrough(epoch.Epoch, protocol.MaxSequence) || s.isOver && isLast && s.quorumError == nil
	keyframes, expected := s.frames.listKeyframes(&epoch.EpochSummary), uint32(1)
	// isGapFinal judges the absent frames from first until next. An encoder does not resend those that are lost.
	isGapFinal := func(first, next uint32) bool {
		open := cluster.NewRangeSet(first, next-1).Subtract(epoch.Undeniable)
		return isSettled || len(open) == 0 && s.quorumError == nil || s.isFinalThrough(epoch.Epoch, cmp.Or(open.GetLast(), next-1))
	}
	for index, run := range epoch.Frames {
		if run.First != expected && !isGapFinal(expected, run.First) {
			s.index.Backfilling = true
			return false
		}
		s.addLosses(epoch, record.Range{First: expected, Last: run.First - 1})
		isRunFinal := isSettled
		if index+1 < len(epoch.Frames) {
			isRunFinal = isGapFinal(run.Last+1, epoch.Frames[index+1].First)
		}
		expected, run.Last = run.Last+1, s.findLastBelowLimit(epoch, run)
		s.cutRun(epoch, record.SelectKeyframes(keyframes, run), run.Last, isRunFinal)
	}
	if isSettled {
		s.addLosses(epoch, record.Range{First: expected, Last: epoch.ListLost().GetLast()})
	}
	return isSettled
}

// findLastBelowLimit returns run.First-1 if a seal of segment format 1 or 2 excludes the whole run.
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
	run := runCutter{segmenter: s, epoch: epoch, keyframes: keyframes}
	run.first, run.start = keyframes[0].Sequence, keyframes[0].Timestamp.Duration()
	for index, keyframe := range keyframes[1:] {
		timestamp := keyframe.Timestamp.Duration()
		if hls.StartsSegment(keyframes[index].Timestamp.Duration(), timestamp) {
			run.splitThrough(keyframe.Sequence, timestamp)
			run.cutBefore(keyframe.Sequence, timestamp, timestamp)
		}
	}
	run.splitThrough(last, epoch.LastTimestamp.Duration())
	if isFinal {
		run.cutTail(last)
	}
}

// cutAsTail returns segment as an index listed it while no frame followed it.
func cutAsTail(p *plan, frames frameIndex, segment *protocol.Segment) protocol.Segment {
	epoch := p.getEpoch(segment.Epoch)
	run := runCutter{
		segmenter: &segmenter{plan: p, frames: frames, lastTimestamps: map[string]time.Duration{}},
		epoch:     epoch, first: segment.First, start: segment.Start.Duration() - epoch.shift,
	}
	run.cutTail(segment.Last)
	tail := run.index.Segments[0]
	tail.Dependent = segment.Dependent
	return tail
}

// runCutter cuts consecutive frames. The next segment begins with the frame first, at the timestamp start.
type runCutter struct {
	*segmenter
	epoch     *plannedEpoch
	keyframes []record.Keyframe
	first     uint32
	start     time.Duration
}

func (r *runCutter) isKeyframe(sequence uint32) bool {
	return len(record.SelectKeyframes(r.keyframes, record.Range{First: sequence, Last: sequence})) > 0
}

// cutTail adds the remaining frames through last as a segment with an estimated end.
func (r *runCutter) cutTail(last uint32) {
	tail, count := r.scanTail(last), len(r.index.Segments)
	r.cutBefore(last+1, min(tail.end, r.start+hls.MaxSegmentDuration+isobmff.DefaultFrameDuration), unbounded)
	if len(r.index.Segments) > count {
		r.index.Segments[count].ReorderDelay = protocol.ToMicroseconds(tail.reorderDelay)
		r.lastTimestamps[r.index.Segments[count].Name] = tail.lastTimestamp + r.epoch.shift
	}
}

// scanTail describes the remaining frames through last, which need no further split.
func (r *runCutter) scanTail(last uint32) interleavedScan {
	if config := &r.epoch.Descriptor.Config; config.HasAudio() || config.ReorderDepth > 0 {
		return r.frames.scanRange(r.epoch.Epoch, record.Range{First: r.first, Last: last}, r.start)
	}
	lastTimestamp := r.getTimestamp(r.epoch, last)
	return interleavedScan{end: isobmff.EstimateEnd(r.start, lastTimestamp, int(last-r.first)+1), lastTimestamp: lastTimestamp}
}

// cutBefore adds a segment that lasts until end, unless it would be empty. nextStart is unbounded after the last frame.
func (r *runCutter) cutBefore(next uint32, end, nextStart time.Duration) {
	if next > r.first {
		end = max(end, r.start+time.Microsecond) // video can lag behind the audio frame that starts a segment
		r.addSegment(protocol.Segment{
			Epoch: r.epoch.Epoch, First: r.first, Last: next - 1,
			Start: protocol.ToMicroseconds(r.start + r.epoch.shift), End: protocol.ToMicroseconds(end + r.epoch.shift),
			Dependent: !r.isKeyframe(r.first), EndsRun: end != nextStart,
		})
		if end < nextStart && nextStart != unbounded && r.epoch.Descriptor.Config.ReorderDepth > 0 && !r.isKeyframe(next) {
			r.markReorderedPause(next, nextStart)
		}
	}
	r.first, r.start = next, nextStart
}

// markReorderedPause follows the addition of a segment whose GOP continues after a pause, with the frame next at nextStart.
// With audio, that frame may also have ended the previous segment, which then has all but the last picture before the pause.
func (r *runCutter) markReorderedPause(next uint32, nextStart time.Duration) {
	segments := r.index.Segments
	last := &segments[len(segments)-1]
	last.ReorderedPause = [2]protocol.Microseconds{last.End, protocol.ToMicroseconds(nextStart + r.epoch.shift)}
	if !last.Dependent || !r.epoch.Descriptor.Config.HasAudio() {
		return
	}
	// A segment that an earlier frame has ended may be listed already, and must keep its name.
	if previous := &segments[len(segments)-2]; !previous.EndsRun && next-previous.First <= hls.MaxInterleavedFrameCount &&
		(last.End-previous.Start).Duration()-isobmff.DefaultFrameDuration <= hls.MaxSegmentDuration {
		previous.ReorderedPause = last.ReorderedPause
	}
}

// splitThrough adds the segments that the limits of frames and duration force, as far as the frames through
// last determine them. maxTimestamp is at least the timestamp of last, and saves reading any in the usual case.
func (r *runCutter) splitThrough(last uint32, maxTimestamp time.Duration) {
	if r.epoch.Descriptor.Config.HasAudio() {
		r.splitInterleaved(last, maxTimestamp)
		return
	}
	for last-r.first >= hls.MaxSegmentFrameCount || maxTimestamp-r.start > hls.MaxSegmentDuration {
		isInRange := func(sequence uint32) bool {
			return r.getTimestamp(r.epoch, sequence)-r.start <= hls.MaxSegmentDuration
		}
		next := min(last, r.first+hls.MaxSegmentFrameCount)
		if !isInRange(next) {
			isFollowedOutOfRange := func(offset int) bool { return !isInRange(r.first + uint32(offset) + 1) }
			next = r.first + uint32(sort.Search(int(next-r.first), isFollowedOutOfRange))
		} else if next-r.first < hls.MaxSegmentFrameCount {
			return
		}
		// The frame next is the last that starts within the limits. If it is followed by a pause that no segment
		// can hold, it ends this one. Otherwise it starts a segment.
		timestamp := r.getTimestamp(r.epoch, next)
		if next-r.first < hls.MaxSegmentFrameCount &&
			r.getTimestamp(r.epoch, next+1)-timestamp > hls.MaxSegmentDuration {
			r.cutBefore(next+1, timestamp+isobmff.DefaultFrameDuration, r.getTimestamp(r.epoch, next+1))
		} else {
			r.cutBefore(r.findPicture(next, timestamp), timestamp, timestamp)
		}
	}
}

// findPicture returns the video frame after first that has the timestamp of the frame sequence, which may be
// an event. It returns sequence if there is none.
func (r *runCutter) findPicture(sequence uint32, timestamp time.Duration) uint32 {
	if timestamp == r.start || r.getTimestamp(r.epoch, sequence-1) < timestamp {
		return sequence
	}
	return r.first + uint32(sort.Search(int(sequence-r.first), func(offset int) bool {
		return r.getTimestamp(r.epoch, r.first+uint32(offset)) >= timestamp
	}))
}

// addLosses lists the lost frames among absent as segments without a duration.
func (s *segmenter) addLosses(epoch *plannedEpoch, absent record.Range) {
	var end protocol.Microseconds
	if count := len(s.index.Segments); count > 0 {
		end = s.index.Segments[count-1].End
	}
	for _, lost := range epoch.ListLost() {
		if absent.First <= lost.First && lost.Last <= absent.Last {
			s.addSegment(protocol.Segment{
				Epoch: epoch.Epoch, First: lost.First, Last: lost.Last, Start: end, End: end, Lost: true,
			})
		}
	}
}

// formatSegmentName names segment after everything that determines its bytes.
func formatSegmentName(segment *protocol.Segment) string {
	return fmt.Sprintf("%d-%d-%d-%d.m4s", segment.Epoch, segment.First, segment.Last, segment.End)
}

func (s *segmenter) addSegment(segment protocol.Segment) {
	segment.Name = formatSegmentName(&segment)
	s.index.Segments = append(s.index.Segments, segment)
}
