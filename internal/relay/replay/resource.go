package replay

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxSharedCacheAge is how long a CDN may serve a deleted match. It then revalidates, which transfers no video.
	maxSharedCacheAge = 10 * time.Minute
	// maxWriteSize is what a slow viewer must read within the server's timeout for one write.
	maxWriteSize = 1 << 20
	// packagingVersion ends the ETag of each file and segment. It rises when a release changes their bytes.
	packagingVersion = "-v2"
)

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

// findProvisionalResource returns the segment with name if it is a listed one with an estimated end. The index of an
// interrupted match has listed that, if the match continued right after it.
func (l *listing) findProvisionalResource(frames frameIndex, name string, id protocol.FrameID) (listedResource, bool) {
	position, isFound := findSegment(l.index.Segments, id)
	if !isFound {
		return listedResource{}, false
	}
	listed := &l.index.Segments[position]
	if listed.Lost || !strings.HasPrefix(name, listed.Name[:strings.LastIndexByte(listed.Name, '-')+1]) {
		return listedResource{}, false
	}
	provisional := cutAsTail(l.plan, frames, listed)
	return listedResource{segment: &provisional}, provisional.Name == name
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
			_, _ = e.tracker.getRecord(e.request.Context(), maxAge) // the snapshot has its error
		}
		view, err := e.getSnapshot(e.request.Context(), maxAge)
		if err != nil {
			return nil, resource, err
		}
		resource, isFound := view.findResource(name, id)
		if !isFound {
			frames := newArchiveIndex(e.request.Context(), view.plan)
			if resource, isFound = view.findProvisionalResource(frames, name, id); frames.err != nil {
				return nil, resource, frames.err
			}
		}
		if isFound {
			return view, resource, e.checkAccess(view, protocol.FrameID{Epoch: id.Epoch, Sequence: resource.segment.Last})
		}
	}
	return nil, resource, newPublicError("match %s has no segment %.80q now; load its playlist again", e.match, name)
}

// serveSegment serves only the frames of a listed segment, so no viewer can fill the cache with other ranges.
func (e *exchange) serveSegment(name string) error {
	view, resource, err := e.findListedResource(name)
	if err != nil {
		return err
	}
	acquire, entityTag := e.acquireFragment, name+packagingVersion
	if resource.isInitialization {
		acquire = e.service.acquireInitialization
	}
	loaded, release, err := acquire(e.request.Context(), view.plan, resource.segment, resource.form)
	if err != nil {
		return err
	}
	defer release()
	content := loaded.content
	if loaded.eventsSize > 0 && protocol.DeclaresTrack(e.request.URL.Query().Get(protocol.TracksParameter), protocol.TrackEvents) {
		content, entityTag = content[:len(content)+loaded.eventsSize], entityTag+"-events"
	}
	e.setImmutableHeaders(entityTag)
	if header := e.request.Header; header.Get("Range") == "" && header.Get("If-None-Match") == "" {
		e.writeBody(content) // ServeContent would copy it in small pieces
	} else {
		http.ServeContent(e.writer, e.request, "", time.Time{}, bytes.NewReader(content))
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
