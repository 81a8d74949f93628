package replay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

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
	// earlierFrameCount spans what isobmff.Segment needs of its EarlierSamples, at up to 120 pictures per second.
	earlierFrameCount = 2 * uint32(protocol.MaxTrackSkew/time.Second) * (protocol.MaxAudioFrameRate + 120)
	// packagingVersion ends the ETag of each file and initialization segment. It rises when a release changes their bytes.
	packagingVersion = "-v2"
)

// fragment is a packaged segment. An initialization segment has no samples.
type fragment struct {
	// The capacity of content also holds the data of the frames that the segment omits.
	content                  []byte
	dataOffsets, sampleSizes []uint32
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
		samples[index].Timestamp += epoch.shift - form.shift
	}
	earlierCount := len(samples) - int(segment.Last-segment.First) - 1
	described := isobmff.Segment{
		FirstSequence: segment.First, Start: segment.Start.Duration() - form.shift, End: segment.End.Duration() - form.shift,
		EarlierSamples: samples[:earlierCount], Samples: samples[earlierCount:],
		Audio: audio, IsFirst: form.isFirst, IsLast: form.isLast,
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
		run := epoch.Frames[slices.IndexFunc(epoch.Frames, func(run record.Range) bool { return run.Last >= segment.First })]
		unread.First, firstBatch = segment.First-min(segment.First-run.First, earlierFrameCount), nil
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

// listedResource is a media or initialization segment that index.json or a playlist lists.
type listedResource struct {
	segment          *protocol.Segment
	form             packaging
	isInitialization bool
}

// findResource returns the resource with name, which is derived from the segment that starts at id.
func (l *listing) findResource(name string, id protocol.FrameID) (resource listedResource, isFound bool) {
	position, isFound := findSegment(l.index.Segments, id)
	if !isFound {
		return resource, false
	}
	segment := &l.index.Segments[position]
	if name == segment.Name {
		return listedResource{segment: segment}, true
	}
	previous, shift := &protocol.Segment{}, findShift(l.index.Segments[:position+1])
	if position > 0 {
		previous = &l.index.Segments[position-1]
	}
	for _, addsAudio := range []bool{false, true} {
		form := chooseTracks(l.index.Configs, addsAudio).choosePackaging(previous, segment, shift)
		isInitialization := name == form.formatInitializationName(segment) && !segment.Dependent
		if !segment.Lost && (isInitialization || name == form.formatName(segment.Name)) {
			return listedResource{segment, form, isInitialization}, true
		}
	}
	return resource, false
}

func (e *exchange) findListedResource(name string) (view *snapshot, resource listedResource, err error) {
	id, err := parseSegmentName(name)
	if err != nil {
		return nil, resource, err
	}
	requestedAt := clock.Now()
	for attempt, maxAge := range []time.Duration{maxSnapshotAge, minSnapshotAge, minSnapshotAge} {
		if attempt == 2 { // only a snapshot from after requestedAt has all that another relay has listed
			if err := wait.Sleep(e.request.Context(), requestedAt+minSnapshotAge-clock.Now()); err != nil {
				return nil, resource, err
			}
		}
		if maxAge == minSnapshotAge { // another relay may have learned of an interruption first
			_, _, _ = e.tracker.getRecord(e.request.Context(), maxAge) // the snapshot has its error
		}
		view, err := e.getSnapshot(e.request.Context(), maxAge)
		if err != nil {
			return nil, resource, err
		}
		if resource, isFound := view.findResource(name, id); isFound {
			return view, resource, e.checkAccess(view, protocol.FrameID{Epoch: id.Epoch, Sequence: resource.segment.Last})
		}
	}
	return nil, resource, newPublicError("match %s has no segment %.80q now; load its playlist again", e.match, name)
}

// serveSegment serves only what is listed, so no viewer can fill the cache with other ranges.
func (e *exchange) serveSegment(name string) error {
	view, resource, err := e.findListedResource(name)
	if err != nil {
		return err
	}
	acquire, entityTag := e.acquireFragment, name
	if resource.isInitialization {
		acquire, entityTag = e.service.acquireInitialization, name+packagingVersion
	}
	loaded, release, err := acquire(e.request.Context(), view.plan, resource.segment, resource.form)
	if err != nil {
		return err
	}
	defer release()
	e.setImmutableHeaders(entityTag)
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
