package replay

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxSharedCacheAge is how long a CDN may serve a deleted match. It then revalidates, which transfers no video.
	maxSharedCacheAge = 10 * time.Minute
	// maxWriteSize is what a slow viewer must read within the server's timeout for one write.
	maxWriteSize = 1 << 20
	sampleSize   = int64(unsafe.Sizeof(isobmff.Sample{}))
)

// fragment is a packaged segment. An initialization segment has no samples.
type fragment struct {
	// content ends with the data of its samples, from dataOffset on.
	content    []byte
	dataOffset int
}

func (f *fragment) getMemorySize() int64 { return int64(cap(f.content)) }

func (f *fragment) getData() []byte { return f.content[f.dataOffset:] }

func (r *recording) acquireFragment(
	ctx context.Context, p *plan, segment *protocol.Segment,
) (loaded *fragment, release func(), err error) {
	if segment.Lost {
		return nil, nil, p.checkLoss(protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First - 1})
	}
	r.service.useCount.Inc()
	return acquireCached(ctx, r.service.cache, cacheKey{p.key, segment.Name}, func() (*fragment, error) {
		return r.loadFragment(p, segment)
	})
}

// loadFragment reads from the nodes that answered last, because a download can outlast those of p.
func (r *recording) loadFragment(p *plan, segment *protocol.Segment) (*fragment, error) {
	s := r.service
	latest, err := r.getSnapshot(s.ctx, maxSnapshotAge)
	if err != nil {
		return nil, err
	}
	if err := s.loads.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer s.loads.Release(1)
	s.loadCount.Inc()
	return latest.newestPlan.packageSegment(s.ctx, p.getEpoch(segment.Epoch), segment)
}

// packageSegment holds at most one batch of frames that is not counted in the cache's budget.
func (p *plan) packageSegment(ctx context.Context, epoch *plannedEpoch, segment *protocol.Segment) (*fragment, error) {
	name := codec.FindName(epoch.Descriptor.Config.Codec)
	batch, _, err := p.readBatch(ctx, segment.GetFirstFrame(), segment.Last, largeBatchSize)
	if err != nil {
		return nil, err
	}
	dataSize, err := p.measureSegment(ctx, name, segment, batch)
	if err != nil {
		return nil, err
	}
	samples := make([]isobmff.Sample, segment.Last-segment.First+1)
	headerSize := isobmff.GetFragmentHeaderSize(batch[0].Timestamp+epoch.shift, len(samples))
	release, err := p.service.cache.reserveBytes(int64(headerSize + dataSize))
	if err != nil {
		return nil, err
	}
	defer release()
	content := make([]byte, headerSize, headerSize+dataSize)
	for index := range samples {
		if len(batch) == 0 {
			next := protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First + uint32(index)}
			if batch, _, err = p.readBatch(ctx, next, segment.Last, largeBatchSize); err != nil {
				return nil, err
			}
		}
		samples[index] = isobmff.DescribeSample(name, &batch[0].Frame)
		samples[index].Timestamp += epoch.shift
		if err := isobmff.CheckPayload(name, batch[0].Payload); err != nil {
			return nil, err
		}
		content, batch = isobmff.AppendSampleData(content, name, batch[0].Payload), batch[1:]
	}
	header, err := isobmff.EncodeFragmentHeader(segment.First, samples, segment.End.Duration())
	copy(content, header)
	return &fragment{content: content, dataOffset: headerSize}, err
}

// measureSegment returns the size of the samples of segment. It asks the archive's index about those after firstBatch.
func (p *plan) measureSegment(
	ctx context.Context, name codec.Name, segment *protocol.Segment, firstBatch []record.Record,
) (size int, err error) {
	var samples []isobmff.Sample
	if last := firstBatch[len(firstBatch)-1].Sequence; last < segment.Last {
		samples, err = p.service.fetchSamples(ctx, p, segment.Epoch, record.Range{First: last + 1, Last: segment.Last})
	}
	for index := range firstBatch {
		samples = append(samples, isobmff.DescribeSample(name, &firstBatch[index].Frame))
	}
	return sumSampleSizes(samples), err
}

// acquireInitialization returns the initialization segment that name derives from keyframe.
func (s *Service) acquireInitialization(
	ctx context.Context, p *plan, name string, keyframe protocol.FrameID,
) (loaded *fragment, release func(), err error) {
	return acquireCached(ctx, s.cache, cacheKey{p.key, name}, func() (*fragment, error) {
		frame, err := p.readFrame(s.ctx, keyframe)
		if err != nil {
			return nil, err
		}
		content, err := isobmff.EncodeInitialization(p.getConfig(keyframe.Epoch), frame.Payload)
		return &fragment{content: content}, err
	})
}

// findListedSegment returns the segment that has name, or whose initialization segment has it.
func (e *exchange) findListedSegment(name string) (*snapshot, *protocol.Segment, error) {
	id, err := parseSegmentName(name)
	if err != nil {
		return nil, nil, err
	}
	requestedAt := clock.Now()
	for attempt, maxAge := range []time.Duration{maxSnapshotAge, minSnapshotAge, minSnapshotAge} {
		if attempt == 2 { // only a snapshot from after requestedAt has all that another relay has listed
			if err := wait.Sleep(e.request.Context(), requestedAt+minSnapshotAge-clock.Now()); err != nil {
				return nil, nil, err
			}
		}
		if maxAge == minSnapshotAge { // another relay may have learned of an interruption first
			_, _, _ = e.tracker.getRecord(e.request.Context(), maxAge) // the snapshot has its error
		}
		view, err := e.getSnapshot(e.request.Context(), maxAge)
		if err != nil {
			return nil, nil, err
		}
		position, found := findSegment(view.index.Segments, id)
		if !found {
			continue
		}
		segment := &view.index.Segments[position]
		if name == segment.Name || name == formatInitializationName(segment) && !segment.Dependent && !segment.Lost {
			return view, segment, e.checkAccess(view, protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.Last})
		}
	}
	return nil, nil, newPublicError("match %s has no segment %.80q now; load its playlist again", e.match, name)
}

// serveSegment serves only what the index lists, so no viewer can fill the cache with other ranges.
func (e *exchange) serveSegment(name string) error {
	view, segment, err := e.findListedSegment(name)
	if err != nil {
		return err
	}
	var loaded *fragment
	var release func()
	if name == segment.Name {
		loaded, release, err = e.acquireFragment(e.request.Context(), view.plan, segment)
	} else {
		firstFrame := segment.GetFirstFrame()
		loaded, release, err = e.service.acquireInitialization(e.request.Context(), view.plan, name, firstFrame)
	}
	if err != nil {
		return err
	}
	defer release()
	e.setImmutableHeaders(name)
	if header := e.request.Header; header.Get("Range") == "" && header.Get("If-None-Match") == "" {
		e.writeBody(loaded.content) // ServeContent would copy it in small pieces
	} else {
		http.ServeContent(e.writer, e.request, "", time.Time{}, bytes.NewReader(loaded.content))
	}
	return nil
}

// setCacheLifetime is for a resource whose URL gives more frames until isFinal.
func (e *exchange) setCacheLifetime(isFinal bool) {
	if isFinal {
		e.setCacheControl(maxSharedCacheAge, "")
	} else {
		e.setCacheControl(refreshInterval, "")
	}
}

func (e *exchange) setCacheControl(maxAge time.Duration, directives string) {
	maxAge = max(min(maxAge, time.Until(e.expiresAt)), 0)
	e.writer.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d%s", maxAge/time.Second, directives))
}

func (e *exchange) setImmutableHeaders(entityTag string) {
	e.setCacheControl(maxSharedCacheAge, ", immutable")
	header := e.writer.Header()
	header.Set("Content-Type", "video/mp4")
	header.Set("Accept-Ranges", "bytes")
	header.Set("ETag", `"`+entityTag+`"`)
}

func (e *exchange) writeBody(body []byte) {
	e.writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
	for piece := range slices.Chunk(body, maxWriteSize) {
		if _, err := e.writer.Write(piece); err != nil {
			return // the client has disconnected
		}
	}
}
