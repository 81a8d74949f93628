package record

import (
	"slices"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// NewLoss returns a record of TypeLoss.
func NewLoss(match cluster.MatchKey, epoch uint32, sequences Range) Record {
	marker := NewMarker(TypeLoss, match, protocol.FrameID{Epoch: epoch, Sequence: sequences.Last})
	marker.Reference = sequences.First
	return marker
}

// ListLost returns the absent frames that may have been acknowledged.
func (e EpochSummary) ListLost() RangeSet { return e.Undeniable.Subtract(e.Frames) }

// HasLostFrames reports whether a frame is absent that may have been acknowledged.
func (s *Summary) HasLostFrames() bool {
	return slices.ContainsFunc(s.Epochs, func(epoch EpochSummary) bool { return len(epoch.ListLost()) > 0 })
}

// HasEnd reports whether s has the match's End.
func (s *Summary) HasEnd() bool {
	return slices.ContainsFunc(s.Epochs, func(epoch EpochSummary) bool { return epoch.Ended })
}

// GetLastEpoch returns the highest epoch of which s has a record, or 0.
func (s *Summary) GetLastEpoch() uint32 {
	if len(s.Epochs) == 0 {
		return s.SealedEpoch
	}
	return max(s.SealedEpoch, s.Epochs[len(s.Epochs)-1].Epoch)
}

// ListUnproven returns the absent frames of which the epoch's own records do not prove that
// they were never acknowledged. If its length is unknown, one frame stands for all after the last.
func (e EpochSummary) ListUnproven() RangeSet {
	last := e.EndSequence
	if !e.Ended {
		last = e.Frames.GetLast()
		if last == 0 || e.TimestampLimit == 0 || e.LastTimestamp+1 < e.TimestampLimit {
			last++
		}
	}
	unproven := slices.Clone(e.Undeniable)
	if last > 0 {
		unproven = unproven.Add(Range{1, last})
	}
	return unproven.Subtract(e.Frames)
}

// IsSelfContained reports whether s proves by itself that it has every saved frame of a
// match that has reached at least minEpoch.
func (s *Summary) IsSelfContained(minEpoch uint32) bool {
	lastEpoch := max(minEpoch, s.GetLastEpoch())
	for index := range lastEpoch {
		if len(s.GetEpoch(index+1).ListUnproven()) > 0 {
			return false
		}
	}
	return s.GetEpoch(lastEpoch).Ended
}
