// Package frameorder checks that the frames and the End of one epoch agree with each
// other, in whatever order and however often they arrive.
package frameorder

import (
	"cmp"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// maxRunCount exceeds the frames that may follow one that can still be backfilled.
const maxRunCount = 2*protocol.MaxResendFrameCount + 2

// run is a range of consecutive frames that were checked.
type run struct{ first, last record.Outline }

// History holds what is known of one epoch. The zero value is empty.
type History struct {
	runs        []run // in order
	hasEnd      bool
	endSequence uint32
}

// AddFrame records frame, or returns why it contradicts the history.
func (h *History) AddFrame(frame record.Outline) error {
	if h.hasEnd && frame.Sequence > h.endSequence {
		return NewEndedError(h.endSequence, frame.Sequence)
	}
	index, _ := slices.BinarySearchFunc(h.runs, frame.Sequence, func(known run, sequence uint32) int {
		return cmp.Compare(known.last.Sequence, sequence)
	})
	if index < len(h.runs) && h.runs[index].first.Sequence <= frame.Sequence {
		return cmp.Or(checkOrder(h.runs[index].first, frame), checkOrder(frame, h.runs[index].last))
	}
	merged, start, end := run{frame, frame}, index, index
	if index > 0 {
		if err := checkOrder(h.runs[index-1].last, frame); err != nil {
			return err
		} else if h.runs[index-1].last.Sequence == frame.Sequence-1 {
			merged.first, start = h.runs[index-1].first, index-1
		}
	}
	if index < len(h.runs) {
		if err := checkOrder(frame, h.runs[index].first); err != nil {
			return err
		} else if h.runs[index].first.Sequence == frame.Sequence+1 {
			merged.last, end = h.runs[index].last, index+1
		}
	}
	if h.runs = slices.Replace(h.runs, start, end, merged); len(h.runs) > maxRunCount {
		h.runs[1].first = h.runs[0].first
		h.runs = h.runs[1:]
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
	return h.runs[len(h.runs)-1].last.Sequence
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

// checkOrder takes two frames of which earlier does not have the higher sequence.
func checkOrder(earlier, later record.Outline) error {
	baseSequence := earlier.Reference
	if earlier.Kind.IsBase() {
		baseSequence = earlier.Sequence
	}
	switch {
	case earlier == later:
	case earlier.Sequence == later.Sequence:
		return NewConflictError(later.Sequence)
	case later.Timestamp <= earlier.Timestamp:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d has timestamp %v, which is not after the previous %v of frame %d",
			later.Sequence, later.Timestamp.Duration(), earlier.Timestamp.Duration(), earlier.Sequence)
	case later.Kind != protocol.Keyframe && later.Reference <= earlier.Sequence && later.Reference != baseSequence:
		return protocol.Errorf(protocol.CodeBadFrame, "frame %d references frame %d; at frame %d, the latest base frame is %d",
			later.Sequence, later.Reference, earlier.Sequence, baseSequence)
	}
	return nil
}
