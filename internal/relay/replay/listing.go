package replay

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// listing holds the segments that one plan gave. It is immutable.
type listing struct {
	plan  *plan
	index protocol.RecordingIndex
	// settled are the segments of index that a returning encoder cannot change. Only they are in the playlist.
	settled       []protocol.Segment
	captureBounds []record.CaptureBound
	// playlistError is set if too few archive nodes have ever answered. The playlist could then be
	// shorter than one that another relay has given for the same URL.
	playlistError *protocol.Error
	playlists
	getIndex func() *document
	// movieSegments continue those of index to the last saved frame. They are nil unless plan.needsMovieSegments
	// and the index lacks no more than a live match's last GOP.
	movieSegments []protocol.Segment
	// unconfirmedEnd is the timestamp of the last frame that is omitted although an absent node may have saved it, or -1.
	unconfirmedEnd time.Duration
	// lastTimestamps holds, by name, the timestamp of the last frame of each segment whose End is an estimate.
	// Later frames can precede that End.
	lastTimestamps map[string]time.Duration
}

func newListing(p *plan, frames frameIndex) *listing {
	l := &listing{plan: p, unconfirmedEnd: -1, lastTimestamps: map[string]time.Duration{}}
	saved := p.omitUnconfirmed(frames)
	l.index = cutSegments(saved, frames, false, l.lastTimestamps)
	if saved != p && !p.areAllVoters {
		l.unconfirmedEnd = p.info.End.Duration()
		// One segment is the usual difference between nodes. With more, an absent node may have saved them.
		countSegments := func() int { return len(cutSegments(p, frames, false, map[string]time.Duration{}).Segments) }
		omitsEarlierEpoch := slices.Min(slices.Collect(maps.Keys(p.unconfirmed))) < p.lastEpoch
		if l.index.Error == nil && (omitsEarlierEpoch || countSegments() > len(l.index.Segments)+1) {
			l.index.Error = protocol.AsError(p.newUnconfirmedError())
		}
	}
	l.settled, l.playlistError = l.index.Segments, l.index.Error
	isComplete := l.index.Complete
	if l.unconfirmedEnd >= 0 && (p.isInterrupted || p.isStalled) && l.index.Error == nil {
		l.index.Error = protocol.AsError(p.newUnconfirmedError())
	}
	if p.isInterrupted && !isComplete && l.index.Error == nil {
		l.index = cutSegments(saved, frames, true, l.lastTimestamps)
		l.index.Complete, l.index.Interrupted = false, true
		for index := len(l.settled); index < len(l.index.Segments); index++ {
			l.index.Segments[index].Provisional = true
		}
	}
	l.index.Stalled = p.isStalled && l.lacksOnlyLastGOP()
	if p.needsMovieSegments && l.lacksOnlyLastGOP() {
		l.movieSegments = cutSegments(saved, frames, true, l.lastTimestamps).Segments
	}
	l.playlists = newPlaylists(l.index.Configs, l.settled, isComplete)
	l.getIndex = sync.OnceValue(func() *document { return newIndexDocument(&l.index) })
	return l
}

func (l *listing) lacksOnlyLastGOP() bool {
	return !l.index.Complete && !l.index.Interrupted && !l.index.Backfilling && l.index.Error == nil
}

func (p *plan) newUnconfirmedError() error {
	return newPublicError("too few archive nodes answered to be sure that the last frames of match %s are saved", p.info.Match)
}

// hasLostFramesOf reports whether l knows of the loss of a frame that previous lists.
func (l *listing) hasLostFramesOf(previous *listing) bool {
	return l.plan.quorumError == nil && l.plan.union.HasLostFrames() &&
		slices.ContainsFunc(previous.index.Segments, func(segment protocol.Segment) bool {
			listed := record.RangeSet{{First: segment.First, Last: segment.Last}}
			return !segment.Lost && !slices.Equal(listed, listed.Subtract(l.plan.union.GetEpoch(segment.Epoch).ListLost()))
		})
}

// chooseListing returns next, unless that would shorten the playlist without a loss, or extend it with frames that
// no quorum of archive nodes has confirmed. previous may be nil.
func chooseListing(previous, next *listing) *listing {
	if previous == nil || previous.playlistError != nil || next.index.Complete || next.hasLostFramesOf(previous) {
		return next
	}
	if previous.index.Complete && next.plan.lastEpoch > previous.plan.lastEpoch {
		return next // the End had reached no fenced quorum, and another encoder has continued
	}
	if next.index.Error == nil && !previous.index.Complete && len(next.settled) >= len(previous.settled) {
		return next
	}
	kept := *previous
	if !kept.index.Complete {
		kept.index.Error, kept.unconfirmedEnd = next.index.Error, next.unconfirmedEnd
		if kept.index.Interrupted && kept.unconfirmedEnd > kept.index.LastTimestamp.Duration() && kept.index.Error == nil {
			kept.index.Error = protocol.AsError(next.plan.newUnconfirmedError()) // the encoder has returned
		}
		kept.getIndex = sync.OnceValue(func() *document { return newIndexDocument(&kept.index) })
	}
	return &kept
}

// refuseOutdatedPlaylist takes the age of the last plan without an error. Other relays may have listed further
// segments since then, so a player must get an error and move to one of them.
func (l *listing) refuseOutdatedPlaylist(age time.Duration) *listing {
	if l.index.Complete || l.index.Error == nil || l.playlistError != nil || age <= maxSnapshotAge {
		return l
	}
	refusing := *l
	refusing.playlistError = l.index.Error
	return &refusing
}

// document is a playlist or an index. Viewers of a live match poll it, and it grows with the match.
type document struct {
	plain         []byte
	getCompressed func() []byte
}

func newDocument(plain []byte) *document {
	return &document{plain: plain, getCompressed: sync.OnceValue(func() []byte {
		var compressed bytes.Buffer
		writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed) // neither a valid level nor a buffer fails
		_, _ = writer.Write(plain)
		_ = writer.Close()
		return compressed.Bytes()
	})}
}

func newIndexDocument(index *protocol.RecordingIndex) *document {
	encoded, _ := json.Marshal(index) // strings and integers are always encodable
	return newDocument(encoded)
}

func (e *exchange) writeDocument(contentType string, content *document) {
	const minCompressedSize = 16 << 10
	body, header := content.plain, e.writer.Header()
	if len(body) >= minCompressedSize && strings.Contains(e.request.Header.Get("Accept-Encoding"), "gzip") {
		body = content.getCompressed()
		header.Set("Content-Encoding", "gzip")
	}
	header.Set("Vary", strings.Join(append(header.Values("Vary"), "Accept-Encoding"), ", ")) // nginx 1.22 obeys only the last line
	header.Set("Content-Type", contentType)
	e.writeBody(body)
}

// getListedSnapshot waits for a snapshot of at most refreshInterval only if segments may have been added.
func (e *exchange) getListedSnapshot() (*snapshot, error) {
	view, err := e.getSnapshot(e.request.Context(), maxSnapshotAge)
	if err == nil && !view.index.Complete {
		return e.getSnapshot(e.request.Context(), refreshInterval)
	}
	return view, err
}

func (e *exchange) servePlaylist() error {
	view, err := e.getListedSnapshot()
	if err != nil {
		return err
	} else if view.playlistError != nil {
		return publicError{view.playlistError}
	}
	if err := e.checkAccess(view, getLastFrame(view.settled)); err != nil {
		return err
	}
	return e.writePlaylist(view)
}

func (e *exchange) serveIndex() error {
	view, err := e.getListedSnapshot()
	if err == nil {
		err = e.checkAccess(view, getLastFrame(view.index.Segments))
	}
	if err != nil {
		return err
	}
	after := e.request.URL.Query().Get("after")
	if after == "" {
		e.setCacheLifetime(view.index.Complete)
		e.writeDocument("application/json", view.getIndex())
		return nil
	}
	id, err := parseSegmentName(after)
	if err != nil {
		return err
	}
	index := view.index
	position, found := findSegment(index.Segments, id)
	if found {
		position++
	}
	index.Segments = index.Segments[position:]
	e.setCacheLifetime(index.Complete)
	e.writeDocument("application/json", newIndexDocument(&index))
	return nil
}

// parseSegmentName returns the first frame of a media or initialization segment.
func parseSegmentName(name string) (protocol.FrameID, error) {
	if fields := strings.SplitN(name, "-", 3); len(fields) == 3 {
		epoch, epochError := strconv.ParseUint(fields[0], 10, 32)
		if sequence, err := strconv.ParseUint(fields[1], 10, 32); err == nil && epochError == nil {
			return protocol.FrameID{Epoch: uint32(epoch), Sequence: uint32(sequence)}, nil
		}
	}
	return protocol.FrameID{}, protocol.Errorf(protocol.CodeBadRequest,
		"%.80q is not the name of a segment; media.m3u8 and index.json list them", name)
}
