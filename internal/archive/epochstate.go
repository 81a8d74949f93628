package archive

import (
	"context"
	"errors"
	"io"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const (
	// maxBoundaryRangeCount bounds the reads for one state. The last range is always among them.
	maxBoundaryRangeCount = 8
	// maxTrackDistance bounds the reads of findOtherTrack.
	maxTrackDistance = 8
	// maxSkewKeyframeCount exceeds the number of frames within protocol.MaxTrackSkew on both sides of a timestamp.
	maxSkewKeyframeCount = 1024
)

// readEpochState returns the state that start asks for, or nil if a frame is unreadable.
func (s *server) readEpochState(ctx context.Context, start *record.Record) *nodeapi.EpochState {
	replica, err := s.store.GetReplica(start.Match)
	epoch, savedThrough := replica.Summary.GetEpoch(start.Epoch), start.Sequence-1
	state := &nodeapi.EpochState{IsIntact: isIntact(&replica, start), Ended: epoch.Ended, EndSequence: epoch.EndSequence}
	addBoundary := func(sequence uint32) record.Outline {
		outline, readError := s.readOutline(ctx, start, sequence)
		state.Boundaries, err = append(state.Boundaries, outline), errors.Join(err, readError)
		return outline
	}
	saved := cluster.NewRangeSet(1, savedThrough)
	if earlier := epoch.Frames.Intersect(saved); len(earlier) > 0 {
		last := addBoundary(earlier.GetLast())
		if err == nil {
			state.Keyframe, err = s.findLastKeyframe(start, last)
		}
		if last.Kind == protocol.EventFrame || epoch.Descriptor != nil && epoch.Descriptor.Config.HasAudio() {
			state.Boundaries = append(state.Boundaries, s.findOtherTrack(ctx, start, last)...)
		}
	}
	present := epoch.Frames.Union(replica.Summary.GetDecision().GetEpoch(start.Epoch).Frames)
	state.GOPFrames = present.Intersect(cluster.NewRangeSet(state.Keyframe, savedThrough))
	state.LastAbsent = saved.Subtract(present).GetLast()
	// The frames that a decision has excluded may be from before a gap that the publisher has since skipped.
	later := epoch.Frames.Subtract(saved).Intersect(nodeapi.ListRelevantFrames(replica.Summary.GetDecision(), start.Epoch))
	for index, sequences := range later {
		if index < maxBoundaryRangeCount-1 || index == len(later)-1 {
			addBoundary(sequences.First)
			addBoundary(sequences.Last)
		}
	}
	if err != nil {
		s.logger.Warn("cannot read the state of an epoch", "match", start.Match, "epoch", start.Epoch, "error", err)
		return nil
	}
	return state
}

// isIntact reports whether the process of replica has been a voter throughout the epoch of start, and knows of no loss.
func isIntact(replica *nodeapi.Replica, start *record.Record) bool {
	known := replica.Summary.Clone()
	known.Add(start)
	epoch := known.GetEpoch(start.Epoch)
	isForeign := func(ledger cluster.Ledger) bool {
		return ledger.Epoch == start.Epoch && !ledger.IsVoter(replica.Node, replica.Process) || ledger.LedgerID == cluster.LegacyLedgerID
	}
	return len(epoch.Undeniable) == 0 && epoch.Descriptor != nil && epoch.Descriptor.HadLedgers &&
		known.Ledgers.DecidedThrough.Epoch < start.Epoch && !slices.ContainsFunc(known.Ledgers.Open, isForeign)
}

// findLastKeyframe returns the last keyframe at or before last, or 0. Timestamps order the frames of only one track.
func (s *server) findLastKeyframe(start *record.Record, last record.Outline) (uint32, error) {
	if last.Kind != protocol.Audio {
		return s.store.FindKeyframe(start.Match, start.Epoch, last.Timestamp)
	}
	earlier := last.Timestamp - protocol.ToMicroseconds(protocol.MaxTrackSkew)
	keyframes, err := s.store.ListKeyframes(start.Match, start.Epoch, max(earlier, 0), maxSkewKeyframeCount)
	if keyframes = record.SelectKeyframes(keyframes, record.Range{First: 1, Last: last.Sequence}); err != nil || len(keyframes) == 0 {
		sequence, findError := s.store.FindKeyframe(start.Match, start.Epoch, earlier-1)
		return sequence, errors.Join(err, findError)
	}
	return keyframes[len(keyframes)-1].Sequence, nil
}

// findOtherTrack returns the nearest frame before last that is of the other track, or none.
func (s *server) findOtherTrack(ctx context.Context, start *record.Record, last record.Outline) []record.Outline {
	for distance := uint32(1); distance <= min(maxTrackDistance, last.Sequence-1); distance++ {
		if outline, err := s.readOutline(ctx, start, last.Sequence-distance); err != nil {
			break
		} else if outline.Kind.IsVideo() != last.Kind.IsVideo() {
			return []record.Outline{outline}
		}
	}
	return nil
}

func (s *server) readOutline(ctx context.Context, start *record.Record, sequence uint32) (record.Outline, error) {
	var stored record.Record
	sequences := record.RangeSet{{First: sequence, Last: sequence}}
	err := s.store.ReadFrames(ctx, start.Match, start.Epoch, sequences, func(encoded []byte) (err error) {
		if stored, err = record.ParseUnverified(encoded); err != nil {
			return err
		}
		return io.EOF // saving waits for this read, so it must not yield to saving
	})
	if errors.Is(err, io.EOF) && stored.Sequence == sequence {
		err = nil
	}
	return record.NewOutline(&stored.Frame), err
}
