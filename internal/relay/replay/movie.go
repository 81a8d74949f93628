package replay

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// selectSegments returns the segments that a file of the requested range needs.
// checkConfig returns an error unless the file of an epoch with first can hold one with config.
func (l *listing) selectSegments(
	requested interval, checkConfig func(first, config protocol.StreamConfig) error,
) ([]protocol.Segment, error) {
	segments := l.index.Segments
	end := slices.IndexFunc(segments, func(segment protocol.Segment) bool {
		return !segment.Lost && segment.Start.Duration() > requested.to
	})
	// The Start of lost frames is the estimated End of the segment before them.
	if next := l.findSegmentAfter(segments, requested.to) + 1; next > 0 && next < len(segments) && (end < 0 || next < end) {
		end = next
	}
	switch {
	case end >= 0:
		segments = segments[:end]
	case l.index.Error != nil:
		return nil, publicError{l.index.Error}
	case l.index.Backfilling && l.findSegmentAfter(segments, requested.to) < 0:
		return nil, newPublicError("the encoder of match %s may still fill a gap in the requested range", l.plan.info.Match)
	}
	for index, segment := range slices.Backward(segments) {
		if requested.from > 0 && segment.Start.Duration() <= requested.from && !segment.Dependent && !segment.Lost {
			segments = segments[index:]
			break
		}
	}
	for _, segment := range segments {
		if segment.Lost {
			return nil, l.plan.checkLoss(protocol.FrameID{Epoch: segment.Epoch, Sequence: segment.First - 1})
		}
		first, config := l.plan.getConfig(segments[0].Epoch), l.plan.getConfig(segment.Epoch)
		if err := cmp.Or(checkSameCodec(first.Codec, config), checkConfig(first, config)); err != nil {
			return nil, err
		}
	}
	if last := l.index.LastTimestamp.Duration(); requested.from > last {
		return nil, l.plan.newLateStartError(requested.from, last)
	}
	if len(segments) == 0 || requested.from >= l.index.Segments[len(l.index.Segments)-1].End.Duration() {
		return nil, protocol.Errorf(protocol.CodeBadRequest,
			"match %s has no complete segment in the requested range", l.plan.info.Match)
	}
	return segments, nil
}

// getFinalTimestamp returns the timestamp through which a further frame cannot extend the listed segments.
// The end of an interrupted match's last segment is only an estimate. There must be a segment.
func (l *listing) getFinalTimestamp() time.Duration {
	return min(l.index.Segments[len(l.index.Segments)-1].End-1, l.index.LastTimestamp).Duration()
}

// hasOpenGap reports whether a returning encoder could insert frames before a listed segment.
func (l *listing) hasOpenGap() bool {
	previous := getLastFrame(l.settled)
	for _, segment := range l.index.Segments[len(l.settled):] {
		if segment.Epoch != previous.Epoch {
			previous = protocol.FrameID{Epoch: segment.Epoch}
		}
		isFinal := len(l.plan.unconfirmed) == 0 && l.plan.isFinalThrough(segment.Epoch, segment.First-1)
		if segment.First != previous.Sequence+1 && !isFinal {
			return true
		}
		previous.Sequence = segment.Last
	}
	return false
}

// getMovieSnapshot returns segments up to the last frame that was saved before the request, if the range reaches it.
// So the file depends on no coordinator's opinion of the encoder, and does not shrink when that changes.
func (e *exchange) getMovieSnapshot(requested interval) (*snapshot, error) {
	ctx := e.request.Context()
	view, err := e.getSnapshot(ctx, maxSnapshotAge)
	if err != nil || view.index.Complete || view.findSegmentAfter(view.settled, requested.to) >= 0 && view.index.Error == nil {
		return view, err
	}
	e.hasMovieRequest.Store(true)
	view, err = e.getConfirmedSnapshot(requested)
	if err != nil || !view.lacksOnlyLastGOP() || view.findSegmentAfter(view.settled, requested.to) >= 0 {
		return view, err
	}
	// A <video> reads one file with several requests, and the last frame's duration can still change.
	needsSettledFile := e.isMediaElement() && requested.to > view.index.LastTimestamp.Duration()
	if needsSettledFile && !view.index.Stalled {
		return view, nil
	}
	if !view.plan.needsMovieSegments {
		return nil, view.plan.newUnconfirmedError()
	}
	view = new(*view)
	view.listing = new(*view.listing)
	view.index.Segments = view.movieSegments
	return view, nil
}

// getConfirmedSnapshot returns a new snapshot. If that omits requested frames which an absent
// node may have saved, it waits until a second node has them, as it soon does unless it has failed.
func (e *exchange) getConfirmedSnapshot(requested interval) (*snapshot, error) {
	const timeout = time.Second
	ctx := e.request.Context()
	view, err := e.getSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	required, deadline := min(requested.to, view.unconfirmedEnd), time.Now().Add(timeout)
	for err == nil && view.lacksOnlyLastGOP() && view.unconfirmedEnd >= 0 && view.index.LastTimestamp.Duration() < required {
		if time.Now().After(deadline) {
			return nil, view.plan.newUnconfirmedError()
		}
		if err = wait.Sleep(ctx, minSnapshotAge); err == nil {
			view, err = e.getSnapshot(ctx, 0)
		}
	}
	return view, err
}

// selectFile returns the segments of the requested file, if the URL token permits them. See selectSegments for checkConfig.
func (e *exchange) selectFile(
	checkConfig func(first, config protocol.StreamConfig) error,
) (view *snapshot, requested interval, segments []protocol.Segment, err error) {
	if requested, err = parseInterval(e.request.URL.Query()); err == nil {
		view, err = e.getMovieSnapshot(requested)
	}
	if err == nil {
		segments, err = view.selectSegments(requested, checkConfig)
	}
	if err == nil {
		err = e.checkAccess(view, getLastFrame(segments))
	}
	return view, requested, segments, err
}

func (e *exchange) serveMovie() error {
	ctx, s := e.request.Context(), e.service
	view, requested, segments, err := e.selectFile(media.CheckSameDisplay)
	if err != nil {
		return err
	}
	if codec.FindName(view.plan.getConfig(segments[0].Epoch).Codec) == codec.VP8 {
		return errVP8Movie
	}
	if err := e.checkLayoutKnown(view.plan); err != nil {
		return err
	}
	isWhole := view.index.Complete || requested.to <= view.getFinalTimestamp()
	if !isWhole && e.redirectMediaElement(view.getFinalTimestamp()) {
		return nil
	}
	if !isWhole && view.hasOpenGap() {
		return protocol.Errorf(protocol.CodeBadRequest,
			"match %s is interrupted, and its encoder may still fill a gap, "+
				"which would corrupt a resumed download; end the match, or request the frames so far with to=%dus",
			e.match, view.getFinalTimestamp().Microseconds())
	}
	if err := view.checkGrowingTracks(segments); err != nil && !isWhole {
		return err
	}
	format := e.chooseMovieFormat(view.listing, isWhole)
	name := fmt.Sprintf("%s-%d.mp4", formatFileID(segments, requested), format)
	layout, release, err := acquireCached(ctx, s.cache, cacheKey{e.key, name}, func() (*movie, error) {
		return s.layOutMovie(view.plan, segments, requested, format)
	})
	if err != nil {
		return err
	}
	defer release()
	e.setImmutableHeaders(name + packagingVersion)
	e.setCacheLifetime(view.index.Complete || view.findSegmentAfter(view.settled, requested.to) >= 0)
	setFileName(e.writer, e.match+media.MP4Extension)
	reader := &movieReader{movie: layout, ctx: ctx, source: e.recording, plan: view.plan}
	defer reader.releaseBatch()
	e.serveRange(reader, layout.size, e.mayResumeOtherLayout(view.plan, format))
	if reader.err != nil {
		s.abortResponse(ctx, e.match, reader.err)
	}
	return nil
}

// formatFileID identifies the frames of a file.
func formatFileID(segments []protocol.Segment, requested interval) string {
	digest := xxhash.New()
	for _, segment := range segments {
		_, _ = digest.WriteString(segment.Name) // a hash never fails
	}
	return fmt.Sprintf("%x-%x-%x", digest.Sum64(), int64(requested.from), int64(requested.to))
}

// serveRange answers with one range of file or all of it, which it reads in order.
func (e *exchange) serveRange(file io.ReaderAt, size int64, ignoresRange bool) {
	// For several ranges, http.ServeContent would read in a goroutine that outlives it.
	// RFC 9110 lets a server ignore them.
	if ignoresRange || strings.Contains(e.request.Header.Get("Range"), ",") {
		e.request.Header.Del("Range")
	}
	if ignoresRange { // or a cache would cut the range from this answer
		e.writer.Header().Set("Cache-Control", "no-store")
	}
	http.ServeContent(e.writer, e.request, "", time.Time{}, io.NewSectionReader(file, 0, size))
}

// checkGrowingTracks returns an error if a later epoch adds audio, which the header of a growing file cannot declare.
func (l *listing) checkGrowingTracks(segments []protocol.Segment) error {
	hasAudio := func(segment protocol.Segment) bool {
		return l.plan.getEpoch(segment.Epoch).Descriptor.Config.HasAudio()
	}
	if index := slices.IndexFunc(segments, hasAudio); index > 0 {
		return protocol.Errorf(protocol.CodeBadRequest,
			"epoch %d adds sound, which a growing file cannot; request the frames so far with to=%dus, or that epoch with from=%dus",
			segments[index].Epoch, l.getFinalTimestamp().Microseconds(), segments[index].Start)
	}
	return nil
}

// mayResumeOtherLayout reports whether the request may continue a download whose bytes were at other offsets.
// It has a new URL and no validator, so only the whole file is a safe answer.
func (e *exchange) mayResumeOtherLayout(p *plan, format movieFormat) bool {
	// Only releases without ledgers wrote manifests. Without this proof, the match may have ended after the upgrade.
	hadEndedBeforeUpgrade := p.match.LastSequence != 0 && p.match.EndedAt.Equal(p.union.Manifest.EndedAt)
	hasOneLayout := !p.union.BeganOnEarlierRelease() || format == formatLeadingIndex && hadEndedBeforeUpgrade
	return !hasOneLayout && e.request.URL.Query().Has(protocol.UnvalidatedRangeParameter)
}

// checkLayoutKnown refuses a URL that release 3c65ee8 has signed. It has served a layout that chooseMovieFormat does not give it.
func (e *exchange) checkLayoutKnown(p *plan) error {
	if !e.namesArchives && !e.wasSignedAfterEnd && p.union.BeganOnEarlierRelease() {
		return protocol.Errorf(protocol.CodeUnauthorized,
			"an earlier release has signed this URL, so a continued download would be corrupt; ask a coordinator for another")
	}
	return nil
}

// chooseMovieFormat keeps the layout of release 3c65ee8 for the matches that may have finished on it.
// A URL that was signed before the end has served the growing file, and so keeps that layout.
func (e *exchange) chooseMovieFormat(l *listing, isWhole bool) movieFormat {
	switch {
	case l.index.Complete && e.wasSignedAfterEnd && l.plan.union.FinishedOnEarlierRelease():
		return formatLeadingIndex
	case isWhole:
		return formatWhole
	}
	return formatGrowing
}

const destinationHeader = "Sec-Fetch-Dest"

// isMediaElement reports whether this is the first request of a <video>.
func (e *exchange) isMediaElement() bool {
	return e.request.Header.Get(destinationHeader) == "video" && e.request.Header.Get("Range") == "bytes=0-"
}

// redirectMediaElement sends a <video> from a growing file to the whole file up to end. Without
// that file's index, a browser would read every fragment before it plays. It keeps using the new URL.
func (e *exchange) redirectMediaElement(end time.Duration) bool {
	e.writer.Header().Set("Vary", destinationHeader)
	if !e.isMediaElement() {
		return false
	}
	query := e.request.URL.Query()
	query.Set("to", fmt.Sprintf("%dus", end.Microseconds()))
	e.writer.Header().Set("Cache-Control", "no-store")
	e.writer.Header().Set("Location", "?"+query.Encode()) // relative, so that it stays on a CDN
	e.writer.WriteHeader(http.StatusTemporaryRedirect)
	return true
}

// movieReader reads a file from the cache. It holds one batch at a time, so a slow download pins little.
type movieReader struct {
	*movie
	ctx    context.Context
	source *recording
	plan   *plan
	batch  sampleBatch
	// piece is the part of the file at pieceOffset, and is valid until batch is released.
	piece       []byte
	pieceOffset int64
	err         error
}

// sampleBatch has the data of the slots of part from the index first until before end.
type sampleBatch struct {
	part       *moviePart
	first, end int
	*fragment
	release func()
}

func (r *movieReader) releaseBatch() {
	if r.batch.release != nil {
		r.batch.release()
	}
	r.batch, r.piece = sampleBatch{}, nil
}

// ReadAt requires that buffer ends within the file. It is not safe for concurrent use.
func (r *movieReader) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for count < len(buffer) && r.err == nil {
		if index := offset + int64(count) - r.pieceOffset; index >= 0 && index < int64(len(r.piece)) {
			count += copy(buffer[count:], r.piece[index:])
		} else {
			r.err = r.loadPiece(offset + int64(count))
		}
	}
	return count, r.err
}

// loadPiece makes piece contain offset.
func (r *movieReader) loadPiece(offset int64) (err error) {
	if offset < int64(len(r.header)) {
		r.piece, r.pieceOffset = r.header, 0
		return nil
	}
	if trailerOffset := r.size - int64(len(r.trailer)); offset >= trailerOffset {
		r.piece, r.pieceOffset = r.trailer, trailerOffset
		return nil
	}
	part := &r.parts[sort.Search(len(r.parts), func(index int) bool { return r.parts[index].slots[0].Offset > offset })-1]
	index := sort.Search(len(part.slots), func(index int) bool { return part.slots[index].Offset > offset }) - 1
	slot, id := &part.slots[index], protocol.FrameID{Epoch: part.segment.Epoch, Sequence: part.segment.First + uint32(index)}
	dataOffset := slot.Offset + int64(slot.PrefixSize)
	if offset < dataOffset {
		r.piece, err = r.framing.EncodePrefix(slot, part.sequenceBase+id.Sequence, part.getVideoDuration(index))
		r.pieceOffset = slot.Offset
		return err
	}
	if part != r.batch.part || index < r.batch.first || index >= r.batch.end {
		if err := r.loadBatch(part, index); err != nil {
			return err
		}
	}
	r.piece, r.pieceOffset = r.batch.getData(index-r.batch.first), dataOffset
	return checkSampleSize(id, r.piece, slot.Size)
}

// loadBatch makes batch contain the slot of part at index.
func (r *movieReader) loadBatch(part *moviePart, index int) error {
	r.releaseBatch()
	if _, err := r.source.getSnapshot(r.ctx, maxSnapshotAge); err != nil {
		return err // the cache may hold the segments of a deleted match
	}
	first, end := part.selectBatch(index, r.source.service.getBatchSize())
	segment := sliceSegment(part.segment, first, end)
	loaded, release, err := r.source.acquireFragment(r.ctx, r.plan, &segment, packaging{})
	if err == nil {
		r.batch = sampleBatch{part: part, first: first, end: end, fragment: loaded, release: release}
	}
	return err
}
