package replay

import (
	"context"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

const (
	// One request asks for the samples of at most segmentsPerQuery segments, and one layout
	// has at most queryConcurrency requests in progress.
	segmentsPerQuery = 128
	queryConcurrency = 4
)

// movie is the layout of an MP4 file: a header, one fragment for each frame, and a trailer
// once the file is whole. See isobmff.Movie.EncodeFraming. With it a relay serves any range of the file.
//
// A fragment for each segment would move the frames of an interrupted match's last segment
// when its encoder continues that segment, and so corrupt a resumed download.
type movie struct {
	header, trailer []byte
	parts           []moviePart
	framing         isobmff.Framing
	size            int64
}

// moviePart holds the slots of one segment.
type moviePart struct {
	segment protocol.Segment
	slots   []isobmff.Slot
	// A fragment's sequence number is its frame's sequence plus sequenceBase, so that it rises across epochs.
	sequenceBase uint32
	// previousTimestamp and nextTimestamp are those of the video slots around the part, or 0 without a next one.
	previousTimestamp, nextTimestamp time.Duration
}

// sampledSegment is a segment with the samples of its frames, whose timestamps are shifted.
type sampledSegment struct {
	protocol.Segment
	samples []isobmff.Sample
}

// movieFormat determines the framing of a file.
type movieFormat int

const (
	formatGrowing movieFormat = iota
	formatWhole
	// formatLeadingIndex is that of release 3c65ee8. The matches that finished on it keep it, so that their downloads can be resumed.
	formatLeadingIndex
)

func (m *movie) getMemorySize() int64 {
	size := int64(cap(m.header) + cap(m.trailer))
	for _, part := range m.parts {
		size += int64(unsafe.Sizeof(part)) + int64(len(part.slots))*int64(unsafe.Sizeof(isobmff.Slot{}))
	}
	return size
}

// layOutMovie reads the archive's index, and one keyframe of each format.
func (s *Service) layOutMovie(
	p *plan, segments []protocol.Segment, requested interval, format movieFormat,
) (*movie, error) {
	sampled, err := s.fetchSampledSegments(p, segments)
	if err != nil {
		return nil, err
	}
	sampled = trimToInterval(sampled, requested)
	keyframe, err := p.readFrame(s.ctx, sampled[0].GetFirstFrame())
	if err != nil {
		return nil, err
	}
	arrangement := isobmff.LayoutFragments
	if format == formatLeadingIndex {
		arrangement = isobmff.LayoutLeadingIndex
	}
	index, err := isobmff.NewMovie(p.getConfig(keyframe.Epoch), &keyframe.Frame, arrangement)
	if err != nil {
		return nil, err
	}
	layout := &movie{parts: make([]moviePart, len(sampled))}
	var sequenceBase uint32
	for partIndex, segment := range sampled {
		if partIndex > 0 && sampled[partIndex-1].Epoch != segment.Epoch {
			sequenceBase += sampled[partIndex-1].Last
			if err := index.StartEpoch(p.getConfig(segment.Epoch)); err != nil {
				return nil, err
			}
		}
		slots, err := s.addSlots(p, index, &segment)
		if err != nil {
			return nil, err
		}
		layout.parts[partIndex] = moviePart{segment: segment.Segment, slots: slots, sequenceBase: sequenceBase}
	}
	layout.linkParts()
	return layout, layout.encodeFraming(index, format)
}

// addSlots adds the samples of segment, and their formats, to index.
func (s *Service) addSlots(p *plan, index *isobmff.Movie, segment *sampledSegment) (slots []isobmff.Slot, err error) {
	slots = make([]isobmff.Slot, len(segment.samples))
	for sampleIndex := range segment.samples {
		sample := &segment.samples[sampleIndex]
		if index.NeedsFormat(sample) {
			id := protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First + uint32(sampleIndex)}
			keyframe, err := p.readFrame(s.ctx, id)
			if err != nil {
				return nil, err
			}
			index.AddFormat(p.getConfig(segment.Epoch), &keyframe.Frame)
		}
		if slots[sampleIndex], err = index.AddSample(sample); err != nil {
			return nil, err
		}
	}
	return slots, nil
}

// linkParts sets the previousTimestamp and nextTimestamp of each part.
func (m *movie) linkParts() {
	previous, next := -isobmff.DefaultFrameDuration, time.Duration(0)
	for index := range m.parts {
		early, late := &m.parts[index], &m.parts[len(m.parts)-1-index]
		early.previousTimestamp, late.nextTimestamp = previous, next
		previous, next = early.findPreviousTimestamp(len(early.slots)), late.findNextTimestamp(-1)
	}
}

func (m *movie) encodeFraming(index *isobmff.Movie, format movieFormat) (err error) {
	if format == formatLeadingIndex {
		m.header, err = index.EncodeLeadingIndex()
		for _, part := range m.parts {
			for slotIndex := range part.slots {
				part.slots[slotIndex].Offset += int64(len(m.header))
			}
		}
	} else {
		m.header, m.trailer, err = index.EncodeFraming(format == formatWhole)
	}
	lastSlots := m.parts[len(m.parts)-1].slots
	m.framing, m.size = index.Framing, lastSlots[len(lastSlots)-1].GetEnd()+int64(len(m.trailer))
	return err
}

func (s *Service) fetchSampledSegments(p *plan, segments []protocol.Segment) ([]sampledSegment, error) {
	sampled := make([]sampledSegment, len(segments))
	queries, ctx := errgroup.WithContext(s.ctx)
	queries.SetLimit(queryConcurrency)
	for next := 0; next < len(segments); {
		first, end := next, next+1
		for end < min(len(segments), first+segmentsPerQuery) && isContiguous(&segments[end-1], &segments[end]) {
			end++
		}
		next = end
		queries.Go(func() error {
			sequences := record.Range{First: segments[first].First, Last: segments[end-1].Last}
			samples, err := s.fetchSamples(ctx, p, segments[first].Epoch, sequences)
			isH264 := codec.FindName(p.getConfig(segments[first].Epoch).Codec) == codec.H264
			for index := range samples {
				samples[index].Timestamp += p.getEpoch(segments[first].Epoch).shift
				if samples[index].Size == 0 && samples[index].Kind.IsVideo() && isH264 {
					err = isobmff.ErrNoStartCode
				}
			}
			for index := first; index < end && err == nil; index++ {
				segment := segments[index]
				sampled[index] = sampledSegment{segment, samples[segment.First-sequences.First : segment.Last+1-sequences.First]}
			}
			return err
		})
	}
	return sampled, queries.Wait()
}

func (s *Service) fetchSamples(
	ctx context.Context, p *plan, epoch uint32, sequences record.Range,
) ([]isobmff.Sample, error) {
	if err := s.scans.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.scans.Release(1)
	samples := make([]isobmff.Sample, 0, sequences.Last-sequences.First+1)
	for query := (nodeapi.FramesQuery{Match: p.key, Epoch: epoch, Range: sequences}); len(samples) < cap(samples); {
		page, err := p.nodes.ReadSamples(ctx, p.sources, query)
		if err != nil {
			return nil, err
		}
		samples = append(samples, page...)
		query.First += uint32(len(page))
	}
	return samples, nil
}

// trimToInterval keeps the samples from the last keyframe at or before the interval until one of any track
// reaches its end. So no further frame changes the file once the recording has reached that end.
func trimToInterval(segments []sampledSegment, requested interval) []sampledSegment {
	for index := range segments {
		segment := &segments[index]
		end := slices.IndexFunc(segment.samples, func(sample isobmff.Sample) bool { return sample.Timestamp >= requested.to })
		if end < 0 {
			continue
		} else if segment.samples[end].Timestamp == requested.to {
			end++
		}
		if end < len(segment.samples) {
			segment.End = protocol.ToMicroseconds(segment.samples[end].Timestamp)
		}
		segments = segments[:index+min(end, 1)]
		segment.keepSamples(0, end)
		break
	}
	for first, sample := range slices.Backward(segments[0].samples) {
		if sample.Kind == protocol.Keyframe && sample.Timestamp <= requested.from {
			segments[0].keepSamples(first, len(segments[0].samples))
			break
		}
	}
	return segments
}

func (s *sampledSegment) keepSamples(first, end int) {
	s.Segment, s.samples = sliceSegment(s.Segment, first, end), s.samples[first:end]
}

// findPreviousTimestamp returns that of the last video slot before index.
func (p *moviePart) findPreviousTimestamp(index int) time.Duration {
	for _, slot := range slices.Backward(p.slots[:index]) {
		if slot.Kind.IsVideo() {
			return slot.Timestamp
		}
	}
	return p.previousTimestamp
}

// findNextTimestamp returns that of the first video slot after index, or 0.
func (p *moviePart) findNextTimestamp(index int) time.Duration {
	for _, slot := range p.slots[index+1:] {
		if slot.Kind.IsVideo() {
			return slot.Timestamp
		}
	}
	return p.nextTimestamp
}

// getVideoDuration makes the picture at index last until the next one, because Firefox does not play across
// a hole. The file's last picture has the duration of its predecessor. A longer file keeps that estimate
// unless its error exceeds maxRoundingError, and otherwise differs from the shorter one only in that field.
func (p *moviePart) getVideoDuration(index int) time.Duration {
	const (
		maxFrameInterval = time.Second // a longer one is a pause
		maxRoundingError = time.Millisecond
	)
	if !p.slots[index].Kind.IsVideo() {
		return 0
	}
	timestamp, next := p.slots[index].Timestamp, p.findNextTimestamp(index)
	duration := timestamp - p.findPreviousTimestamp(index)
	if duration > maxFrameInterval {
		duration = isobmff.DefaultFrameDuration
	}
	if next > timestamp && (next-timestamp-duration).Abs() > maxRoundingError {
		return next - timestamp
	}
	return duration
}

// selectBatch returns the samples to load for the one at index, from first until before end. They are
// the whole part if it has at most batchSize bytes, which shares the cache with HLS viewers.
func (p *moviePart) selectBatch(index, batchSize int) (first, end int) {
	for size := 0; end < len(p.slots); end++ {
		if size >= batchSize && end > index {
			break
		} else if size >= batchSize {
			first, size = end, 0
		}
		size += int(p.slots[end].Size)
	}
	return first, end
}

// sliceSegment returns the frames of segment from the index first until before end.
func sliceSegment(segment protocol.Segment, first, end int) protocol.Segment {
	segment.First, segment.Last = segment.First+uint32(first), segment.First+uint32(end)-1
	segment.Name = formatSegmentName(&segment)
	return segment
}
