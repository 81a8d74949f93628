package archive

import (
	"context"
	"errors"
	"io"
	"math"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
)

// maxBoundaryRangeCount bounds the reads for one state. The last range is always among them.
const maxBoundaryRangeCount = 8

// readEpochState returns the state that start asks for, or nil if a frame is unreadable.
func (s *server) readEpochState(ctx context.Context, start *record.Record, trust record.Trust) *nodeapi.EpochState {
	summary, err := s.store.GetSummary(start.Match)
	epoch, savedThrough := summary.GetEpoch(start.Epoch), start.Sequence-1
	hasLoss := len(epoch.Undeniable) > 0 || epoch.TailLossVersion > 0
	state := &nodeapi.EpochState{
		IsIntact: trust == record.TrustFull && !hasLoss && summary.GetReplicaSet().Version == 0,
		Ended:    epoch.Ended, EndSequence: epoch.EndSequence, IsRecovered: summary.GetReplicaSet().RecoveredVersion != 0,
	}
	addBoundary := func(sequence uint32) {
		outline, readError := s.readOutline(ctx, start, sequence)
		state.Boundaries, err = append(state.Boundaries, outline), errors.Join(err, readError)
	}
	earlier := epoch.Frames.Subtract(record.RangeSet{{First: start.Sequence, Last: math.MaxUint32}})
	if len(earlier) > 0 {
		if addBoundary(earlier.GetLast()); err == nil {
			state.Keyframe, err = s.store.FindKeyframe(start.Match, start.Epoch, state.Boundaries[0].Timestamp)
		}
		state.GOPFrames = earlier.Subtract(record.RangeSet{{First: 0, Last: max(state.Keyframe, 1) - 1}})
	}
	later := epoch.Frames.Subtract(record.RangeSet{{First: 0, Last: savedThrough}})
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
