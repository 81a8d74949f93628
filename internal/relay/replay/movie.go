package replay

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// scanConcurrency is how many segments one scan loads at a time.
const scanConcurrency = 4

// movie is the layout of an MP4 file: a header, and then the samples of segments. With it a
// relay serves any range of the file from the cached segments.
type movie struct {
	header  []byte
	extents []extent
	size    int64
}

// extent says that the file continues at fileOffset with the bytes from start to end of a segment.
type extent struct {
	fileOffset int64
	start, end int
}

func (m *movie) getMemorySize() int64 {
	return int64(cap(m.header)) + int64(len(m.extents))*int64(unsafe.Sizeof(extent{}))
}

// selectSegments returns the segments that a file of the requested range needs.
func (v *snapshot) selectSegments(requested interval) ([]protocol.Segment, error) {
	segments := v.index.Segments
	if end := slices.IndexFunc(segments, func(segment protocol.Segment) bool { return segment.Start.Duration() > requested.to }); end >= 0 {
		segments = segments[:end]
	} else if v.index.Error != nil {
		return nil, v.index.Error
	}
	for index, segment := range slices.Backward(segments) {
		if requested.from > 0 && segment.Start.Duration() <= requested.from && !segment.Dependent && !segment.Lost {
			segments = segments[index:]
			break
		}
	}
	for _, segment := range segments {
		if segment.Lost {
			return nil, v.plan.checkLoss(protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First - 1})
		}
		if err := checkSameCodec(v.plan.getEpoch(segments[0].Epoch).Descriptor.Config.Codec, v.plan.getEpoch(segment.Epoch).Descriptor.Config); err != nil {
			return nil, err
		}
	}
	if len(segments) == 0 || requested.from >= segments[len(segments)-1].End.Duration() {
		return nil, protocol.Errorf(protocol.CodeBadRequest, "match %s has no complete segment in the requested range", v.plan.info.Match)
	}
	_, err := media.ChooseContainer(media.MP4Extension, v.plan.getEpoch(segments[0].Epoch).Descriptor.Config.Codec)
	return segments, err
}

func (e *exchange) serveMovie() error {
	ctx, s := e.request.Context(), e.service
	requested, err := parseInterval(e.request.URL.Query())
	if err != nil {
		return err
	}
	view, err := e.getSnapshot(ctx, minSnapshotAge)
	if err != nil {
		return err
	}
	segments, err := view.selectSegments(requested)
	if err != nil {
		return err
	}
	digest := xxhash.New()
	for _, segment := range segments {
		_, _ = digest.WriteString(segment.Name) // a hash never fails
	}
	name := fmt.Sprintf("%x-%x-%x.mp4", digest.Sum64(), int64(requested.from), int64(requested.to))
	load := func() (*movie, error) { return e.scanMovie(view.plan, segments, requested) }
	return useCached(ctx, s.cache, cacheKey{e.pass.Key, name}, load, func(layout *movie) error {
		e.setImmutableHeaders(name)
		e.setCacheControl(refreshInterval, "") // the same URL gives a longer file while the match continues
		setFileName(e.writer, e.pass.Match+media.MP4Extension)
		reader := &movieReader{movie: layout, ctx: ctx, source: e.recording, plan: view.plan, segments: segments}
		if http.ServeContent(e.writer, e.request, "", time.Time{}, io.NewSectionReader(reader, 0, layout.size)); reader.err.Load() != nil {
			s.abortResponse(ctx, e.pass.Match, *reader.err.Load())
		}
		return nil
	})
}

// scanMovie reads every segment once, because the header needs the size of each sample.
func (r *recording) scanMovie(p *plan, segments []protocol.Segment, requested interval) (*movie, error) {
	s := r.service
	if !s.scans.TryAcquire(1) {
		return nil, protocol.Errorf(protocol.CodeOverloaded, "this relay is preparing its limit of %d MP4 files; try another", maxConcurrentScans)
	}
	defer s.scans.Release(1)
	layout, samples := &movie{extents: make([]extent, len(segments))}, make([][]isobmff.Sample, len(segments))
	keyframe := segments[0].GetFirstFrame()
	scans, ctx := errgroup.WithContext(s.ctx)
	scans.SetLimit(scanConcurrency)
	for index := 0; index < len(segments) && ctx.Err() == nil; index++ {
		scans.Go(func() error {
			return r.useFragment(ctx, p, &segments[index], func(loaded *fragment) error {
				first, end := selectSamples(loaded.samples, requested)
				if index == 0 {
					keyframe.Sequence += uint32(first)
				}
				samples[index] = loaded.samples[first:end]
				layout.extents[index] = extent{start: loaded.dataOffset + sumSizes(loaded.samples[:first]), end: loaded.dataOffset + sumSizes(loaded.samples[:end])}
				return nil
			})
		})
	}
	if err := cmp.Or(scans.Wait(), s.ctx.Err()); err != nil {
		return nil, err
	}
	err := p.readFrames(s.ctx, keyframe, keyframe.Sequence, func(frame *record.Record) error {
		index, err := isobmff.NewMovie(p.getEpoch(keyframe.Epoch).Descriptor.Config, frame.Payload)
		if err == nil {
			index.Samples = slices.Concat(samples...)
			layout.header, err = index.EncodeHeader()
		}
		return err
	})
	layout.size = int64(len(layout.header))
	for index := range layout.extents {
		part := &layout.extents[index]
		part.fileOffset, layout.size = layout.size, layout.size+int64(part.end-part.start)
	}
	return layout, err
}

// selectSamples returns the bounds of the samples from the last keyframe at or before the range to its end.
func selectSamples(samples []isobmff.Sample, requested interval) (first, end int) {
	for ; end < len(samples) && samples[end].Timestamp <= requested.to; end++ {
		if samples[end].Kind == protocol.Keyframe && samples[end].Timestamp <= requested.from {
			first = end
		}
	}
	return first, end
}

func sumSizes(samples []isobmff.Sample) (total int) {
	for _, sample := range samples {
		total += int(sample.Size)
	}
	return total
}

// movieReader holds no segment between two reads, so a paused download pins only the layout.
type movieReader struct {
	*movie
	ctx      context.Context
	source   *recording
	plan     *plan
	segments []protocol.Segment
	// err is atomic because http.ServeContent reads a multipart response in another goroutine.
	err atomic.Pointer[error]
}

// ReadAt requires that buffer ends within the file.
func (r *movieReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	if offset < int64(len(r.header)) {
		count = copy(buffer, r.header[offset:])
	}
	for count < len(buffer) && err == nil {
		position := offset + int64(count)
		index := sort.Search(len(r.extents), func(index int) bool { return r.extents[index].fileOffset > position }) - 1
		part := r.extents[index]
		err = r.source.useFragment(r.ctx, r.plan, &r.segments[index], func(loaded *fragment) error {
			count += copy(buffer[count:], loaded.content[part.start+int(position-part.fileOffset):part.end])
			return nil
		})
	}
	if err != nil {
		r.err.Store(new(err))
	}
	return count, err
}
