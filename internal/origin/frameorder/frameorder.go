// Package frameorder checks that the frames and the End of one epoch agree with each
// other, in whatever order and however often they arrive.
package frameorder

import (
	"cmp"
	"slices"
	"sort"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// maxRunCount exceeds the frames that may follow one that can still be backfilled.
const maxRunCount = 2*protocol.MaxResendFrameCount + 2

// Indexes of run.tracks.
const (
	videoTrack = iota
	audioTrack
	eventTrack
	trackCount
)

func getTrack(frame *record.Outline) int {
	switch frame.Kind {
	case protocol.Audio:
		return audioTrack
	case protocol.EventFrame:
		return eventTrack
	default:
		return videoTrack
	}
}

// span is the first and the last frame of one track in a run, or zero if the run has none.
type span struct {
	first, last record.Outline
	// baseSequence is that of the latest base frame at last, or 0 if the span has only T2 frames.
	baseSequence uint32
}

// getBaseSequence returns the latest base frame at a picture, or 0 for a T2 frame, which does not name it.
func getBaseSequence(frame record.Outline) uint32 {
	switch frame.Kind {
	case protocol.T1:
		return frame.Reference
	case protocol.T2:
		return 0
	}
	return frame.Sequence
}

// run is a range of consecutive frames that were checked.
type run struct {
	record.Range
	tracks [trackCount]span
}

// join returns the run from the start of r to the end of later.
func (r *run) join(later *run) run {
	joined := run{Range: record.Range{First: r.First, Last: later.Last}}
	for track, early := range r.tracks {
		late := later.tracks[track]
		joined.tracks[track] = span{
			first: cmp.Or(early.first, late.first), last: cmp.Or(late.last, early.last),
			baseSequence: cmp.Or(late.baseSequence, early.baseSequence),
		}
	}
	return joined
}

// History holds what is known of one epoch. The zero value is empty.
type History struct {
	runs        []run // in order
	hasTrack    [trackCount]bool
	hasEnd      bool
	endSequence uint32
}

// findRun returns the index of the first run that does not end before sequence, and whether that run contains it.
func (h *History) findRun(sequence uint32) (index int, isKnown bool) {
	index = sort.Search(len(h.runs), func(index int) bool { return h.runs[index].Last >= sequence })
	return index, index < len(h.runs) && h.runs[index].First <= sequence
}

// AddFrame records frame, or returns why it contradicts the history.
func (h *History) AddFrame(frame record.Outline) error {
	if h.hasEnd && frame.Sequence > h.endSequence {
		return NewEndedError(h.endSequence, frame.Sequence)
	}
	track := getTrack(&frame)
	index, isKnown := h.findRun(frame.Sequence)
	if isKnown {
		known := &h.runs[index].tracks[track]
		if frame.Sequence < known.first.Sequence || frame.Sequence > known.last.Sequence {
			return NewConflictError(frame.Sequence)
		}
		return cmp.Or(checkOrder(known.first, frame), checkOrder(frame, known.last))
	}
	if err := h.checkNeighbors(index, frame); err != nil {
		return err
	}
	merged, start, end := run{Range: record.Range{First: frame.Sequence, Last: frame.Sequence}}, index, index
	merged.tracks[track], h.hasTrack[track] = span{frame, frame, getBaseSequence(frame)}, true
	if index > 0 && h.runs[index-1].Last == frame.Sequence-1 {
		merged, start = h.runs[index-1].join(&merged), index-1
	}
	if index < len(h.runs) && h.runs[index].First == frame.Sequence+1 {
		merged, end = merged.join(&h.runs[index]), index+1
	}
	if h.runs = slices.Replace(h.runs, start, end, merged); len(h.runs) > maxRunCount {
		h.runs[1] = h.runs[0].join(&h.runs[1])
		h.runs = h.runs[1:]
	}
	return nil
}

// checkNeighbors compares a new frame, which belongs before the run at index, with each track's nearest frames.
func (h *History) checkNeighbors(index int, frame record.Outline) error {
	for track, hasTrack := range h.hasTrack {
		var earlier, later record.Outline
		var baseSequence uint32
		for other := index - 1; hasTrack && other >= 0 && earlier.Sequence == 0; other-- {
			earlier, baseSequence = h.runs[other].tracks[track].last, h.runs[other].tracks[track].baseSequence
		}
		for other := index; hasTrack && other < len(h.runs) && later.Sequence == 0; other++ {
			later = h.runs[other].tracks[track].first
		}
		if err := cmp.Or(checkOrder(earlier, frame), checkOrder(frame, later)); err != nil {
			return err
		}
		if earlier.Kind == protocol.T2 {
			if err := checkReference(earlier, frame, baseSequence); err != nil {
				return err
			}
		}
		if track == videoTrack && frame.Reference > earlier.Sequence {
			if _, isOtherTrack := h.findRun(frame.Reference); isOtherTrack {
				return newTrackReferenceError(frame)
			}
		}
	}
	return nil
}

// AddEnd records a publisher's End, or returns why it contradicts the history.
func (h *History) AddEnd(sequence uint32) error {
	if last := h.getLastSequence(); !h.hasEnd && last > sequence {
		return newEarlyEndError(sequence, last)
	} else if h.hasEnd && h.endSequence != sequence {
		return NewEndedError(h.endSequence, sequence)
	}
	h.hasEnd, h.endSequence = true, sequence
	return nil
}

// AddStoredFrame records a frame that is older than the history, or returns why the history contradicts it.
func (h *History) AddStoredFrame(frame record.Outline) error {
	if h.hasEnd && frame.Sequence > h.endSequence {
		return newEarlyEndError(h.endSequence, frame.Sequence)
	}
	return h.AddFrame(frame)
}

// AddStoredEnd records an End that is older than the history, or returns why the history contradicts it.
func (h *History) AddStoredEnd(sequence uint32) error {
	if h.AddEnd(sequence) != nil {
		return NewEndedError(sequence, max(h.getLastSequence(), h.endSequence))
	}
	return nil
}

func (h *History) getLastSequence() uint32 {
	if len(h.runs) == 0 {
		return 0
	}
	return h.runs[len(h.runs)-1].Last
}

// NewEndedError refuses a frame or an End with sequence, in an epoch that has ended with endSequence.
func NewEndedError(endSequence, sequence uint32) error {
	return protocol.Errorf(protocol.CodeMatchEnded,
		"the match has ended with frame %d, not %d; publish under a new match ID", endSequence, sequence)
}

// NewConflictError refuses a frame that differs from an earlier one with the same sequence.
func NewConflictError(sequence uint32) error {
	return protocol.Errorf(protocol.CodeBadFrame,
		"frame %d differs from an earlier frame with that sequence; a restarted encoder needs a new grant", sequence)
}

func newEarlyEndError(endSequence, sequence uint32) error {
	return protocol.Errorf(protocol.CodeBadRequest, "End names frame %d, but the epoch already has frame %d", endSequence, sequence)
}

func newTrackReferenceError(frame record.Outline) error {
	return protocol.Errorf(protocol.CodeBadFrame, "frame %d references frame %d, which is audio or an event", frame.Sequence, frame.Reference)
}

// checkOrder takes two frames of which earlier does not have the higher sequence. Either may be zero.
func checkOrder(earlier, later record.Outline) error {
	switch {
	case earlier == later || earlier.Sequence == 0 || later.Sequence == 0:
	case earlier.Sequence == later.Sequence:
		return NewConflictError(later.Sequence)
	case !earlier.Kind.IsVideo() && later.Reference == earlier.Sequence:
		return newTrackReferenceError(later)
	case earlier.Kind == protocol.EventFrame || later.Kind == protocol.EventFrame:
		return checkEventOrder(earlier, later)
	case later.Timestamp.Duration() < earlier.Timestamp.Duration()-protocol.MaxTrackSkew && getTrack(&earlier) != getTrack(&later):
		return protocol.Errorf(protocol.CodeBadFrame,
			"frame %d has timestamp %v, which is over %v before the other track's %v in frame %d",
			later.Sequence, later.Timestamp.Duration(), protocol.MaxTrackSkew, earlier.Timestamp.Duration(), earlier.Sequence)
	case getTrack(&earlier) != getTrack(&later):
	case later.Timestamp <= earlier.Timestamp:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has timestamp %v, which is not after the previous %v of frame %d",
			later.Sequence, later.Timestamp.Duration(), earlier.Timestamp.Duration(), earlier.Sequence)
	default:
		return checkReference(earlier, later, getBaseSequence(earlier))
	}
	return nil
}

// checkReference takes the latest base frame at the picture earlier, or 0 if that is unknown.
func checkReference(earlier, later record.Outline, baseSequence uint32) error {
	switch {
	case !later.Kind.HasReference() || later.Reference > earlier.Sequence:
	case later.Kind == protocol.T2:
		if later.Reference != earlier.Sequence {
			return protocol.Errorf(protocol.CodeBadFrame, "T2 frame %d references frame %d, but frame %d is a later picture",
				later.Sequence, later.Reference, earlier.Sequence)
		}
	case baseSequence == 0 && later.Reference == earlier.Sequence:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d references frame %d, which is T2", later.Sequence, later.Reference)
	case baseSequence != 0 && later.Reference != baseSequence:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d references frame %d; at frame %d, the latest base frame is %d",
			later.Sequence, later.Reference, earlier.Sequence, baseSequence)
	}
	return nil
}

// checkEventOrder is checkOrder for two frames of which one at least is an event.
func checkEventOrder(earlier, later record.Outline) error {
	isOrdered := later.Timestamp >= earlier.Timestamp
	switch {
	case earlier.Kind == protocol.Audio || later.Kind == protocol.Audio:
		return nil
	case later.Kind.IsVideo():
		isOrdered = later.Timestamp > earlier.Timestamp
	case later.Sequence == earlier.Sequence+1:
		isOrdered = later.Timestamp == earlier.Timestamp
	}
	if isOrdered {
		return nil
	}
	return protocol.Errorf(protocol.CodeBadFrame,
		"%v frame %d has timestamp %v, and %v frame %d has %v; an event frame has the timestamp of the latest earlier video frame",
		earlier.Kind, earlier.Sequence, earlier.Timestamp.Duration(), later.Kind, later.Sequence, later.Timestamp.Duration())
}
