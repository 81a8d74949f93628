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
	// content ends with the data of samples, from dataOffset on.
	content    []byte
	samples    []isobmff.Sample
	dataOffset int
}

func (f *fragment) getMemorySize() int64 {
	return int64(cap(f.content)) + int64(cap(f.samples))*sampleSize
}

func (r *recording) useFragment(ctx context.Context, p *plan, segment *protocol.Segment, use func(*fragment) error) error {
	if segment.Lost {
		return p.checkLoss(protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First - 1})
	}
	r.service.useCount.Inc()
	return useCached(ctx, r.service.cache, cacheKey{p.key, segment.Name}, func() (*fragment, error) { return r.loadFragment(p, segment) }, use)
}

// loadFragment reads from the nodes that answered last, because a download can outlast those of p.
func (r *recording) loadFragment(p *plan, segment *protocol.Segment) (*fragment, error) {
	s := r.service
	if err := s.loads.Acquire(s.ctx, 1); err != nil {
		return nil, err
	}
	defer s.loads.Release(1)
	latest, err := r.getSnapshot(s.ctx, maxSnapshotAge)
	if err != nil {
		return nil, err
	}
	s.loadCount.Inc()
	epoch := p.getEpoch(segment.Epoch)
	name := codec.FindName(epoch.Descriptor.Config.Codec)
	samples, parts := make([]isobmff.Sample, 0, segment.Last-segment.First+1), [][]byte{nil}
	err = latest.plan.readFrames(s.ctx, segment.GetFirstFrame(), segment.Last, func(frame *record.Record) error {
		data := isobmff.AppendSampleData(nil, name, frame.Payload)
		samples, parts = append(samples, isobmff.Sample{Timestamp: frame.Timestamp + epoch.shift, Size: uint32(len(data)), Kind: frame.Kind}), append(parts, data)
		return nil
	})
	if err == nil {
		parts[0], err = isobmff.EncodeFragmentHeader(segment.First, samples, segment.End.Duration())
	}
	if err != nil {
		return nil, err
	}
	return &fragment{content: bytes.Join(parts, nil), samples: samples, dataOffset: len(parts[0])}, nil
}

func (s *Service) loadInitialization(p *plan, keyframe protocol.FrameID) (*fragment, error) {
	loaded := &fragment{}
	return loaded, p.readFrames(s.ctx, keyframe, keyframe.Sequence, func(frame *record.Record) (err error) {
		loaded.content, err = isobmff.EncodeInitialization(p.getEpoch(keyframe.Epoch).Descriptor.Config, frame.Payload)
		return err
	})
}

// serveSegment serves only what the index lists, so no viewer can fill the cache with other ranges.
func (e *exchange) serveSegment(name string) error {
	id, err := parseSegmentName(name)
	if err != nil {
		return err
	}
	ctx, s := e.request.Context(), e.service
	writeFragment := func(loaded *fragment) error {
		e.setImmutableHeaders(name)
		if header := e.request.Header; header.Get("Range") == "" && header.Get("If-None-Match") == "" {
			e.writeBody(loaded.content) // ServeContent would copy it in small pieces
		} else {
			http.ServeContent(e.writer, e.request, "", time.Time{}, bytes.NewReader(loaded.content))
		}
		return nil
	}
	for _, maxAge := range []time.Duration{maxSnapshotAge, minSnapshotAge} {
		view, err := e.getSnapshot(ctx, maxAge)
		if err != nil {
			return err
		}
		position, found := findSegment(view.index.Segments, id)
		if !found {
			continue
		}
		if segment := &view.index.Segments[position]; name == segment.Name {
			return e.useFragment(ctx, view.plan, segment, writeFragment)
		} else if name == formatInitializationName(segment) && !segment.Dependent && !segment.Lost {
			return useCached(ctx, s.cache, cacheKey{e.pass.Key, name}, func() (*fragment, error) { return s.loadInitialization(view.plan, id) }, writeFragment)
		}
	}
	return newPublicError("match %s has no segment %.80q now; load its playlist again", e.pass.Match, name)
}

func (e *exchange) setCacheControl(maxAge time.Duration, directives string) {
	e.writer.Header().Set("Cache-Control", fmt.Sprintf("public, max-age=%d%s", max(min(maxAge, time.Until(e.expiresAt)), 0)/time.Second, directives))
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
