package replay

import (
	"context"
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
	size            int64
}

// moviePart holds the fragments of one segment.
type moviePart struct {
	segment protocol.Segment
	// The timestamps of samples, and those of the samples before and after them, count from the start of the file.
	// nextTimestamp is 0 in the last part.
	samples                          []isobmff.Sample
	previousTimestamp, nextTimestamp time.Duration
	// offsets has the offset in the file of each sample's fragment.
	offsets []int64
	// isUnfragmented is true if the file has each sample's data without a fragment header.
	isUnfragmented bool
}

// movieFormat determines the framing of a file.
type movieFormat int

const (
	formatGrowing movieFormat = iota
	formatWhole
	// formatLeadingIndex is that of release 3c65ee8. Its URLs and finished matches keep it, so that their downloads can be resumed.
	formatLeadingIndex
)

func (m *movie) getMemorySize() int64 {
	size := int64(cap(m.header) + cap(m.trailer))
	for _, part := range m.parts {
		size += int64(unsafe.Sizeof(part)) + int64(len(part.samples))*(sampleSize+int64(unsafe.Sizeof(size)))
	}
	return size
}

// layOutMovie reads the archive's index and one frame.
func (s *Service) layOutMovie(
	p *plan, segments []protocol.Segment, requested interval, format movieFormat,
) (*movie, error) {
	parts, err := s.fetchParts(p, segments)
	if err != nil {
		return nil, err
	}
	parts[0].trimToInterval(requested)
	parts[len(parts)-1].trimToInterval(interval{to: requested.to})
	keyframe, err := p.readFrame(s.ctx, parts[0].segment.GetFirstFrame())
	if err != nil {
		return nil, err
	}
	index, err := isobmff.NewMovie(p.getConfig(keyframe.Epoch), keyframe.Payload)
	if err != nil {
		return nil, err
	}
	start, size := parts[0].samples[0].Timestamp, int64(index.GetHeaderSize())
	if format == formatLeadingIndex {
		size = 0
	}
	previousTimestamp := -isobmff.DefaultFrameDuration
	for partIndex := range parts {
		part := &parts[partIndex]
		part.isUnfragmented = format == formatLeadingIndex
		for sampleIndex := range part.samples {
			part.samples[sampleIndex].Timestamp -= start
		}
		part.previousTimestamp, previousTimestamp = previousTimestamp, part.samples[len(part.samples)-1].Timestamp
		if partIndex > 0 {
			parts[partIndex-1].nextTimestamp = part.samples[0].Timestamp
		}
		part.offsets = make([]int64, len(part.samples))
		for sampleIndex, sample := range part.samples {
			part.offsets[sampleIndex] = size
			size = part.getDataOffset(sampleIndex)
			index.AddSample(sample, uint64(size))
			size += int64(sample.Size)
		}
	}
	layout := &movie{parts: parts}
	if format == formatLeadingIndex {
		return layout, layout.prependIndex(index, size)
	}
	layout.header, layout.trailer, err = index.EncodeFraming(format == formatWhole)
	layout.size = size + int64(len(layout.trailer))
	return layout, err
}

// prependIndex completes a file of formatLeadingIndex, whose offsets so far count from its data.
func (m *movie) prependIndex(index *isobmff.Movie, dataSize int64) (err error) {
	m.header, err = index.EncodeLeadingIndex()
	m.size = int64(len(m.header)) + dataSize
	for _, part := range m.parts {
		for sampleIndex := range part.offsets {
			part.offsets[sampleIndex] += int64(len(m.header))
		}
	}
	return err
}

// fetchParts returns the samples of segments, with shifted timestamps.
func (s *Service) fetchParts(p *plan, segments []protocol.Segment) ([]moviePart, error) {
	parts := make([]moviePart, len(segments))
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
			for index := range samples {
				samples[index].Timestamp += p.getEpoch(segments[first].Epoch).shift
				if samples[index].Size == 0 && codec.FindName(p.getConfig(segments[first].Epoch).Codec) == codec.H264 {
					err = isobmff.ErrNoStartCode
				}
			}
			for index := first; index < end && err == nil; index++ {
				segment := segments[index]
				parts[index] = moviePart{
					segment: segment,
					samples: samples[segment.First-sequences.First : segment.Last+1-sequences.First],
				}
			}
			return err
		})
	}
	return parts, queries.Wait()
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

// trimToInterval keeps the samples from the last keyframe at or before the interval to its end.
func (p *moviePart) trimToInterval(requested interval) {
	var first, end int
	for ; end < len(p.samples) && p.samples[end].Timestamp <= requested.to; end++ {
		if p.samples[end].Kind == protocol.Keyframe && p.samples[end].Timestamp <= requested.from {
			first = end
		}
	}
	if end < len(p.samples) {
		p.segment.End = protocol.ToMicroseconds(p.samples[end].Timestamp)
	}
	p.segment = sliceSegment(p.segment, first, end)
	p.samples = p.samples[first:end]
}

func (p *moviePart) getDataOffset(index int) int64 {
	if p.isUnfragmented {
		return p.offsets[index]
	}
	return p.offsets[index] + int64(isobmff.GetFragmentHeaderSize(p.samples[index].Timestamp, 1))
}

// encodeFragmentHeader makes the sample at index last until the next one, because Firefox does not play across
// a hole. The file's last sample has the duration of its predecessor. A longer file keeps that estimate
// unless its error exceeds maxRoundingError, and otherwise differs from the shorter one only in that field.
func (p *moviePart) encodeFragmentHeader(index int) ([]byte, error) {
	const (
		maxFrameInterval = time.Second // a longer one is a pause
		maxRoundingError = time.Millisecond
	)
	timestamp, previous, next := p.samples[index].Timestamp, p.previousTimestamp, p.nextTimestamp
	if index > 0 {
		previous = p.samples[index-1].Timestamp
	}
	if index+1 < len(p.samples) {
		next = p.samples[index+1].Timestamp
	}
	duration := timestamp - previous
	if duration > maxFrameInterval {
		duration = isobmff.DefaultFrameDuration
	}
	if next > timestamp && (next-timestamp-duration).Abs() > maxRoundingError {
		duration = next - timestamp
	}
	return isobmff.EncodeFragmentHeader(p.segment.First+uint32(index), p.samples[index:index+1], timestamp+duration)
}

// selectBatch returns the samples to load for the one at index, from first until before end. They are
// the whole part if it has at most batchSize bytes, which shares the cache with HLS viewers.
func (p *moviePart) selectBatch(index, batchSize int) (first, end int) {
	for size := 0; end < len(p.samples); end++ {
		if size >= batchSize && end > index {
			break
		} else if size >= batchSize {
			first, size = end, 0
		}
		size += int(p.samples[end].Size)
	}
	return first, end
}

func sumSampleSizes(samples []isobmff.Sample) (size int) {
	for _, sample := range samples {
		size += int(sample.Size)
	}
	return size
}

// sliceSegment returns the frames of segment from the index first until before end.
func sliceSegment(segment protocol.Segment, first, end int) protocol.Segment {
	segment.First, segment.Last = segment.First+uint32(first), segment.First+uint32(end)-1
	segment.Name = formatSegmentName(&segment)
	return segment
}
