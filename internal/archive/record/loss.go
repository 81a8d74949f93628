package record

import (
	"math"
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

// AddUnreadable records that the node of s cannot read the frame id.
func (s *Summary) AddUnreadable(id protocol.FrameID) {
	sequences := Range{First: id.Sequence, Last: id.Sequence}
	if s.Add(new(NewLoss("", id.Epoch, sequences))); !s.Deleted {
		epoch := s.EnsureEpoch(id.Epoch)
		epoch.Unreadable = epoch.Unreadable.Union(RangeSet{sequences})
	}
}

// NewTailLoss returns a record of TypeLoss that sets TailLossVersion and names the sequences from 1 to last.
func NewTailLoss(match cluster.MatchKey, epoch, version, last uint32) Record {
	marker := NewLoss(match, epoch, Range{First: 1, Last: last})
	marker.Timestamp = protocol.Microseconds(version).Duration()
	return marker
}

func (r *Record) getTailLossVersion() uint32 { return uint32(r.Timestamp.Microseconds()) }

// HasTailLoss reports whether a record of TypeLoss covers the frames after the last.
func (e EpochSummary) HasTailLoss() bool { return e.TailLossVersion%2 == 1 }

// HasUnboundedLoss reports whether any number of frames after the last may have been acknowledged.
func (e EpochSummary) HasUnboundedLoss() bool {
	return e.HasTailLoss() && !e.Ended && e.SequenceLimit == 0
}

// RemoveUnacknowledged returns sequences without those that the epoch's seal proves unacknowledged.
func (e EpochSummary) RemoveUnacknowledged(sequences RangeSet) RangeSet {
	if len(e.Gaps) > 0 {
		sequences = sequences.Subtract(e.Gaps)
	}
	if e.SequenceLimit == 0 || sequences.GetLast() < e.SequenceLimit {
		return sequences
	}
	return sequences.Subtract(cluster.NewRangeSet(e.SequenceLimit, math.MaxUint32))
}

// ListLost returns the absent frames that may have been acknowledged.
func (e EpochSummary) ListLost() RangeSet {
	if e.HasTailLoss() {
		return e.ListUnproven()
	}
	return e.RemoveUnacknowledged(e.Undeniable.Subtract(e.Frames))
}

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

// FindLastSequence returns the last sequence that may have been acknowledged, or if not isKnown the last stored one.
func (e EpochSummary) FindLastSequence() (last uint32, isKnown bool) {
	switch {
	case e.SequenceLimit != 0:
		return e.SequenceLimit - 1, true
	case e.Ended:
		return e.EndSequence, true
	}
	// A seal of an earlier release has only a TimestampLimit, and ignores a lost tail.
	last = e.Frames.GetLast()
	return last, last > 0 && e.TimestampLimit != 0 && e.LastTimestamp+1 >= e.TimestampLimit && !e.HasTailLoss()
}

// ListUnproven returns the absent frames of which the epoch's own records do not prove that
// they were never acknowledged. If its length is unknown, one frame stands for all after the last.
func (e EpochSummary) ListUnproven() RangeSet {
	last, isKnown := e.FindLastSequence()
	if !isKnown && last < math.MaxUint32 {
		last++
	}
	unproven := slices.Clone(e.Undeniable)
	if last > 0 {
		unproven = unproven.Add(Range{First: 1, Last: last})
	}
	return e.RemoveUnacknowledged(unproven.Subtract(e.Frames))
}
