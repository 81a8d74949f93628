package replay

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// Sentinels that stop a read early.
var (
	errRangeComplete = errors.New("the requested range is complete")
	errEpochComplete = errors.New("the epoch has no further saved frame")
)

// streamEpochs writes the requested range to output. It returns nil only if that was
// every saved frame in the range. It continues after lost frames, and fails at the end.
func (p *plan) streamEpochs(ctx context.Context, output sink) error {
	expectedEpoch, firstSequence := uint32(1), p.firstSequence
	if p.requested.from > p.info.Start.Duration() {
		expectedEpoch = p.epochs[p.firstIndex].Epoch
	}
	for _, epoch := range p.epochs[p.firstIndex:] {
		if err := p.skipEpochs(expectedEpoch, epoch.Epoch-1, output); err != nil {
			return err
		}
		stream := epochStream{plan: p, epoch: &epoch, output: output, nextSequence: firstSequence}
		if err := stream.streamFrames(ctx); errors.Is(err, errRangeComplete) {
			return p.lossError
		} else if err != nil && !errors.Is(err, errEpochComplete) {
			return err
		}
		expectedEpoch, firstSequence = epoch.Epoch+1, 1
	}
	if err := p.skipEpochs(expectedEpoch, p.lastEpoch, output); err != nil {
		return err
	}
	return p.lossError
}

// skipEpochs accounts for the epochs from first to last, of which no node that answered has a frame.
func (p *plan) skipEpochs(first, last uint32, output sink) error {
	for epoch := first; epoch <= last; epoch++ {
		empty := &plannedEpoch{EpochSummary: p.union.GetEpoch(epoch)}
		stream := epochStream{plan: p, epoch: empty, output: output, nextSequence: 1}
		if err := stream.writeFinalGap(); err != nil {
			return err
		}
	}
	return nil
}

// epochStream writes the decodable frames of one epoch, and the gaps between them.
type epochStream struct {
	plan   *plan
	epoch  *plannedEpoch
	output sink
	// nextSequence follows the last frame or gap that was written.
	nextSequence uint32
	cursor       protocol.Cursor
	// A track is complete once it has passed the requested range.
	isVideoComplete, isAudioComplete bool
}

func (s *epochStream) streamFrames(ctx context.Context) error {
	p := s.plan
	expected := s.nextSequence
	for remaining := s.epoch.Frames.Subtract(record.RangeSet{{First: 0, Last: expected - 1}}); len(remaining) > 0; {
		sequences := remaining[0]
		if err := p.checkAbsence(s.epoch.Epoch, sequences.First-1); err != nil && sequences.First != expected {
			return err
		}
		err := p.visitFrames(ctx, s.epoch.Epoch, sequences, s.writeFrame)
		if err == nil {
			expected, remaining = sequences.Last+1, remaining[1:]
			continue
		}
		unreadable, isUnreadable := errors.AsType[*nodeapi.UnreadableError](err)
		if !isUnreadable || !p.confirmLoss(ctx, s.epoch, unreadable.Sequence) {
			return err
		}
		remaining = s.epoch.Frames.Subtract(record.RangeSet{{First: 0, Last: unreadable.Sequence}})
	}
	// If one track has passed the range, the other can still have absent frames within it, but no later epoch can.
	if err := s.writeFinalGap(); err != nil || !s.isVideoComplete && !s.isAudioComplete {
		return err
	}
	return errRangeComplete
}

// writeFinalGap accounts for the frames after the last one that a node holds.
func (s *epochStream) writeFinalGap() error {
	hasLastFrame := s.epoch.Ended && s.epoch.Frames.GetLast() >= s.epoch.EndSequence
	if err := s.plan.checkAbsence(s.epoch.Epoch, protocol.MaxSequence); err != nil && !hasLastFrame {
		return err
	}
	last := s.epoch.EndSequence
	if lastLost := s.epoch.ListLost().GetLast(); lastLost >= s.nextSequence {
		last = max(last, lastLost, s.epoch.Frames.GetLast())
	}
	return s.writeGapThrough(last)
}

// isLostThrough reports whether the gap that ends at last contains a lost frame.
func (s *epochStream) isLostThrough(last uint32) bool {
	return slices.ContainsFunc(s.epoch.ListLost(), func(lost record.Range) bool {
		return lost.First <= last && lost.Last >= s.nextSequence
	})
}

func (s *epochStream) writeGapThrough(last uint32) error {
	if last < s.nextSequence {
		return nil
	}
	gap := protocol.ReplayGap{Epoch: s.epoch.Epoch, First: s.nextSequence, Last: last, Lost: s.isLostThrough(last)}
	if gap.Lost && s.plan.lossError == nil {
		s.plan.lossError = s.plan.checkLoss(protocol.FrameID{Epoch: gap.Epoch, Sequence: gap.First - 1})
	}
	return s.output.writeGap(gap)
}

func (s *epochStream) writeFrame(stored *record.Record) error {
	frame := &stored.Frame
	if frame.Timestamp >= s.epoch.limit {
		if s.isLostThrough(frame.Sequence - 1) {
			return cmp.Or(s.writeGapThrough(frame.Sequence-1), errEpochComplete)
		}
		return errEpochComplete
	}
	frame.Timestamp += s.epoch.shift
	isBeyondRange := frame.Timestamp > s.plan.requested.to
	if !isBeyondRange && !s.canContinueWith(&frame.FrameHeader) {
		return nil // part of a gap
	}
	if err := s.writeGapThrough(frame.Sequence - 1); err != nil {
		return err
	}
	s.nextSequence = frame.Sequence + 1
	if isBeyondRange {
		return s.endTrack(&frame.FrameHeader)
	} else if !frame.Kind.IsVideo() && !s.output.acceptsKind(frame.Kind) {
		return nil
	}
	if s.cursor.Epoch == 0 {
		if err := s.output.writeConfig(s.epoch.Descriptor.Config); err != nil {
			return err
		}
	}
	if s.cursor.Advance(&frame.FrameHeader); frame.Kind == protocol.T2 && !s.output.acceptsKind(frame.Kind) {
		return nil
	}
	return s.output.writeFrame(frame)
}

// canContinueWith reports whether frame is decodable and may have been acknowledged.
func (s *epochStream) canContinueWith(frame *protocol.FrameHeader) bool {
	isAfterGap := frame.Sequence > s.nextSequence
	if !frame.Kind.IsVideo() { // a gap covers all tracks, so it lasts until the video continues
		return !isAfterGap && s.cursor.Epoch != 0
	}
	// After frames that were never saved, origins acknowledge none before a keyframe.
	return s.cursor.CanDecode(frame) && (!isAfterGap || frame.Kind == protocol.Keyframe || s.isLostThrough(frame.Sequence-1))
}

// endTrack takes a frame beyond the requested range. It returns errRangeComplete unless
// a later frame of the other track can be within the range.
func (s *epochStream) endTrack(frame *protocol.FrameHeader) error {
	s.isVideoComplete = s.isVideoComplete || frame.Kind.IsVideo()
	s.isAudioComplete = s.isAudioComplete || frame.Kind == protocol.Audio ||
		!s.output.acceptsKind(protocol.Audio) || !s.epoch.Descriptor.Config.HasAudio() || s.cursor.Epoch == 0
	if s.isVideoComplete && s.isAudioComplete || frame.Timestamp-protocol.MaxTrackSkew >= s.plan.requested.to {
		return errRangeComplete
	}
	return nil
}
