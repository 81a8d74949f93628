package record

import (
	"fmt"
	"math"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// ReplayedEpoch is an epoch on the timeline of a replay. Its Frames omit those that a seal excludes by sequence.
type ReplayedEpoch struct {
	EpochSummary
	// Limit is the stored timestamp from which on frames were never acknowledged.
	Limit time.Duration
	// Shift is added to the stored timestamps. It is 0 unless the epoch began without
	// an archive quorum, below frames of an earlier epoch that may be acknowledged.
	Shift time.Duration
	// Start is the shifted timestamp base, and End the shifted timestamp of the last frame.
	Start, End time.Duration
}

// ListReplayedEpochs returns the epochs that have frames.
func (s *Summary) ListReplayedEpochs() (epochs []ReplayedEpoch, err error) {
	const unbounded = time.Duration(math.MaxInt64)
	limit := unbounded
	for _, epoch := range slices.Backward(s.Epochs) {
		if epoch.TimestampLimit != 0 {
			limit = min(limit, epoch.TimestampLimit.Duration())
		}
		epoch.Frames = epoch.RemoveUnacknowledged(epoch.Frames)
		if len(epoch.Frames) == 0 {
			continue
		}
		if epoch.Descriptor == nil {
			return nil, fmt.Errorf("no archive node that answered has the codec configuration of epoch %d", epoch.Epoch)
		}
		replayed := ReplayedEpoch{EpochSummary: epoch, Limit: limit, Start: epoch.Descriptor.TimestampBase.Duration()}
		if epoch.HasUnboundedLoss() { // a coordinator of an earlier release sets a limit despite the loss
			replayed.Limit = unbounded
		}
		epochs = append(epochs, replayed)
	}
	slices.Reverse(epochs)
	for index := range epochs {
		epoch := &epochs[index]
		if index > 0 && epoch.Start <= epochs[index-1].End {
			epoch.Shift = epochs[index-1].End + isobmff.DefaultFrameDuration - epoch.Start
			epoch.Start += epoch.Shift
		}
		epoch.End = min(epoch.LastTimestamp.Duration(), epoch.Limit-time.Microsecond) + epoch.Shift
	}
	return epochs, nil
}

// GetDuration returns the time from the start of a replay to its last frame, or 0 if that is unknown.
func (s *Summary) GetDuration() protocol.Microseconds {
	epochs, err := s.ListReplayedEpochs()
	if err != nil || len(epochs) == 0 {
		return 0
	}
	return protocol.ToMicroseconds(max(epochs[len(epochs)-1].End-epochs[0].Start, 0))
}
