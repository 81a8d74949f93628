package record

import (
	"cmp"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Summary describes a set of records of one match. It does not depend on their
// order or on duplicates, so replicas converge by set union.
type Summary struct {
	Deleted bool `json:"deleted,omitempty"`
	// SealedEpoch is the highest epoch that gets no more votes, unless it has FencedFrames.
	SealedEpoch uint32   `json:"sealed_epoch,omitempty"`
	Manifest    Manifest `json:"manifest,omitzero"`
	// Record is the result of cluster.MergeRecords for all records of TypeMatch, or nil. It is immutable.
	Record *cluster.MatchRecord `json:"record,omitempty"`
	// Ledgers merges those of Record with those that origins have passed on.
	Ledgers cluster.LedgerSet `json:"ledgers,omitzero"`
	// FrameBytes is the size of the frames on one node. Its store sets it; Add and Merge do not.
	FrameBytes int64 `json:"frame_bytes,omitempty"`
	// Epochs is in increasing order.
	Epochs []EpochSummary `json:"epochs,omitempty"`
}

// EpochSummary describes the records of one epoch.
type EpochSummary struct {
	Epoch uint32 `json:"epoch"`
	// Descriptor is immutable, and nil without a record of TypeEpoch.
	Descriptor    *Descriptor           `json:"descriptor,omitempty"`
	Frames        RangeSet              `json:"frames,omitempty"`
	LastTimestamp protocol.Microseconds `json:"last_timestamp_us,omitempty"`
	// Digest covers Frames on one node, or is 0 if its index lacks a checksum. Its store sets it; Add and Merge do not.
	Digest uint64 `json:"digest,omitempty,string"`
	// TimestampLimit is the lowest nonzero timestamp of the epoch's seals, or 0.
	TimestampLimit protocol.Microseconds `json:"timestamp_limit_us,omitempty"`
	Ended          bool                  `json:"ended,omitempty"`
	EndSequence    uint32                `json:"end_sequence,omitempty"`
	// Undeniable holds the sequences that records of TypeLoss name.
	Undeniable RangeSet `json:"undeniable,omitempty"`
	// Unreadable holds the frames that one node has held and could not read. It is immutable. Add and Merge do not set it.
	Unreadable RangeSet `json:"unreadable,omitempty"`
	// SequenceLimit is the lowest nonzero sequence of the epoch's seals, or 0. No frame from it on was acknowledged.
	SequenceLimit uint32 `json:"sequence_limit,omitempty"`
	// IndexedAt is the Keyframe.IndexedAt of the last frame. It is 0 outside a store, so that equal copies are equal.
	IndexedAt int64 `json:"indexed_at,omitempty"`
	// Gaps holds the sequences that seals name as never acknowledged.
	Gaps RangeSet `json:"gaps,omitempty"`
	// FencedFrames, unless empty, holds the only sequences to which the epoch's seal denies votes.
	// The coordinators have then recorded the epoch's End, and no seal excludes another frame before it.
	FencedFrames RangeSet `json:"fenced_frames,omitempty"`
	// TailLossVersion is the highest of the records of TypeLoss. It becomes odd when an unknown number
	// of frames after the last are lost, and even when the encoder continues the epoch.
	TailLossVersion uint32 `json:"tail_loss_version,omitempty"`
}

func (s *Summary) findEpoch(epoch uint32) (index int, found bool) {
	return slices.BinarySearchFunc(s.Epochs, epoch, func(summary EpochSummary, epoch uint32) int {
		return cmp.Compare(summary.Epoch, epoch)
	})
}

// IsEmpty reports whether s describes no record.
func (s *Summary) IsEmpty() bool {
	return !s.Deleted && s.SealedEpoch == 0 && len(s.Epochs) == 0 && len(s.Manifest.Archives) == 0 &&
		s.Record == nil && s.Ledgers.IsEmpty()
}

// GetEpoch returns the summary of epoch, which is empty if s has no record of it.
func (s *Summary) GetEpoch(epoch uint32) EpochSummary {
	if index, found := s.findEpoch(epoch); found {
		return s.Epochs[index]
	}
	return EpochSummary{Epoch: epoch}
}

// EnsureEpoch returns the summary of epoch, which it adds if s has none.
func (s *Summary) EnsureEpoch(epoch uint32) *EpochSummary {
	index, found := s.findEpoch(epoch)
	if !found {
		s.Epochs = slices.Insert(s.Epochs, index, EpochSummary{Epoch: epoch})
	}
	return &s.Epochs[index]
}

// Contains reports whether adding candidate would change nothing.
func (s *Summary) Contains(candidate *Record) bool {
	if s.Deleted {
		return true
	}
	epoch := s.GetEpoch(candidate.Epoch)
	switch candidate.Type {
	case TypeFrame:
		return epoch.Frames.Contains(candidate.Sequence)
	case TypeEpoch:
		return epoch.Descriptor != nil && s.hasMatchState(candidate)
	case TypeMatch, TypeLedgers:
		return s.hasMatchState(candidate)
	case TypeEnd:
		return epoch.Ended && epoch.EndSequence >= candidate.Sequence
	case TypeSeal:
		if candidate.isFrameFence() {
			return candidate.isRangeIn(epoch.FencedFrames)
		} else if candidate.Reference != 0 {
			return candidate.isRangeIn(epoch.Gaps)
		}
		return s.SealedEpoch >= candidate.Epoch &&
			mergeLimits(epoch.SequenceLimit, candidate.Sequence) == epoch.SequenceLimit &&
			mergeLimits(epoch.TimestampLimit, protocol.ToMicroseconds(candidate.Timestamp)) == epoch.TimestampLimit
	case TypeManifest:
		merged := s.Manifest
		return !merged.Merge(candidate.ParseManifest())
	case TypeLoss:
		return candidate.getTailLossVersion() <= epoch.TailLossVersion && candidate.isRangeIn(epoch.Undeniable)
	default:
		return false
	}
}

// isRangeIn reports whether set has every sequence from r.Reference to r.Sequence.
func (r *Record) isRangeIn(set RangeSet) bool {
	index := set.FindIndex(r.Sequence)
	return r.Reference > r.Sequence || index < len(set) && set[index].First <= r.Reference
}

// mergeLimits returns the lower of two limits, where 0 means none.
func mergeLimits[T uint32 | protocol.Microseconds](first, second T) T {
	return min(cmp.Or(first, second), cmp.Or(second, first))
}

// IsSealed reports whether no record of epoch may get a vote in any ledger.
func (s *Summary) IsSealed(epoch uint32) bool {
	return s.Deleted || epoch < s.Ledgers.GetLast().Epoch || s.Record != nil && epoch < s.Record.Epoch ||
		epoch < s.SealedEpoch || epoch == s.SealedEpoch && len(s.GetEpoch(epoch).FencedFrames) == 0
}

// HasOtherGrant reports whether epoch has begun with another nonce. The frames of the two grants would pass for duplicates.
func (s *Summary) HasOtherGrant(epoch, nonce uint32) bool {
	if stored := s.GetEpoch(epoch).Descriptor; stored != nil {
		return stored.Nonce != nonce
	}
	return s.Record != nil && s.Record.Epoch == epoch && s.Record.Nonce != nonce
}

// ContradictsEnd reports whether candidate is a frame after the End of its epoch, or another End.
func (s *Summary) ContradictsEnd(candidate *Record) bool {
	epoch := s.GetEpoch(candidate.Epoch)
	return epoch.Ended && (candidate.Type == TypeFrame && candidate.Sequence > epoch.EndSequence ||
		candidate.Type == TypeEnd && candidate.Sequence != epoch.EndSequence)
}

// Add includes a record in the summary.
func (s *Summary) Add(added *Record) {
	if s.Contains(added) {
		return
	}
	timestamp := protocol.ToMicroseconds(added.Timestamp)
	switch added.Type {
	case TypeFrame:
		s.EnsureEpoch(added.Epoch).addFrames(Range{First: added.Sequence, Last: added.Sequence}, timestamp)
	case TypeEpoch:
		epoch := s.EnsureEpoch(added.Epoch)
		if descriptor, err := added.ParseDescriptor(); err == nil { // an invalid one counts as missing
			s.mergeMatchState(nil, descriptor.Ledgers)
			descriptor.HadLedgers, descriptor.Ledgers = descriptor.HadLedgers || !descriptor.Ledgers.IsEmpty(), cluster.LedgerSet{}
			epoch.Descriptor = cmp.Or(epoch.Descriptor, descriptor)
		}
		s.SealedEpoch = max(s.SealedEpoch, max(added.Epoch, 1)-1)
	case TypeMatch, TypeLedgers:
		s.mergeMatchState(added.parseMatchState())
	case TypeEnd:
		epoch := s.EnsureEpoch(added.Epoch)
		epoch.Ended, epoch.EndSequence = true, added.Sequence
	case TypeSeal:
		s.SealedEpoch = max(s.SealedEpoch, added.Epoch)
		switch {
		case added.isFrameFence():
			epoch := s.EnsureEpoch(added.Epoch)
			epoch.FencedFrames = epoch.FencedFrames.Add(Range{First: added.Reference, Last: added.Sequence})
		case added.Reference != 0:
			epoch := s.EnsureEpoch(added.Epoch)
			epoch.Gaps = epoch.Gaps.Add(Range{First: added.Reference, Last: added.Sequence})
		case timestamp != 0 || added.Sequence != 0:
			epoch := s.EnsureEpoch(added.Epoch)
			epoch.SequenceLimit = mergeLimits(epoch.SequenceLimit, added.Sequence)
			epoch.TimestampLimit = mergeLimits(epoch.TimestampLimit, timestamp)
		}
	case TypeTombstone:
		*s = Summary{Deleted: true}
	case TypeManifest:
		s.Manifest.Merge(added.ParseManifest())
	case TypeLoss:
		epoch := s.EnsureEpoch(added.Epoch)
		epoch.TailLossVersion = max(epoch.TailLossVersion, added.getTailLossVersion())
		if added.Reference <= added.Sequence {
			epoch.Undeniable = epoch.Undeniable.Add(Range{First: added.Reference, Last: added.Sequence})
		}
	}
}

func (e *EpochSummary) addFrames(sequences Range, lastTimestamp protocol.Microseconds) {
	e.Frames, e.LastTimestamp = e.Frames.Add(sequences), max(e.LastTimestamp, lastTimestamp)
}

// ListMarkers returns records that reproduce everything in s except its frames.
func (s *Summary) ListMarkers(match cluster.MatchKey) (markers []Record) {
	if s.Record != nil {
		markers = append(markers, newJSONRecord(TypeMatch, match, s.Record))
	}
	if !s.Ledgers.IsEmpty() {
		markers = append(markers, NewLedgers(match, s.Ledgers))
	}
	return s.appendEpochMarkers(markers, match)
}

// appendEpochMarkers appends the markers other than those for Record and Ledgers.
func (s *Summary) appendEpochMarkers(markers []Record, match cluster.MatchKey) []Record {
	if s.Deleted {
		return []Record{{Type: TypeTombstone, Match: match}}
	}
	for _, epoch := range s.Epochs {
		if epoch.Descriptor != nil {
			markers = append(markers, NewEpoch(match, epoch.Epoch, epoch.Descriptor))
		}
		for _, sequences := range epoch.FencedFrames { // before the seals that they restrict
			markers = append(markers, NewFrameFence(match, epoch.Epoch, sequences))
		}
		if epoch.SequenceLimit != 0 || epoch.TimestampLimit != 0 {
			markers = append(markers, NewSeal(match, epoch.Epoch, epoch.SequenceLimit, epoch.TimestampLimit))
		}
		for _, sequences := range epoch.Gaps {
			markers = append(markers, NewGapSeal(match, epoch.Epoch, sequences))
		}
		for _, sequences := range epoch.Undeniable {
			markers = append(markers, NewLoss(match, epoch.Epoch, sequences))
		}
		if epoch.TailLossVersion != 0 { // an even version relies on the ranges, so it follows them
			markers = append(markers, NewTailLoss(match, epoch.Epoch, epoch.TailLossVersion, 0))
		}
		if epoch.Ended {
			end := protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.EndSequence}
			markers = append(markers, NewMarker(TypeEnd, match, end))
		}
	}
	if len(s.Manifest.Archives) > 0 {
		markers = append(markers, NewManifest(match, s.Manifest))
	}
	if s.SealedEpoch != 0 {
		markers = append(markers, NewSeal(match, s.SealedEpoch, 0, 0))
	}
	return markers
}

// Merge makes s the summary of the union of both sets.
func (s *Summary) Merge(other *Summary) {
	for _, marker := range other.appendEpochMarkers(nil, "") {
		s.Add(&marker)
	}
	if s.Deleted {
		return
	}
	s.mergeMatchState(other.Record, other.Ledgers)
	for _, epoch := range other.Epochs {
		for _, sequences := range epoch.Frames {
			s.EnsureEpoch(epoch.Epoch).addFrames(sequences, epoch.LastTimestamp)
		}
	}
}

// MaxRangeCount bounds the runs of consecutive frames that publishers may leave in one match.
// It keeps a summary well within the size limit of a response, and a decision within that of a write to etcd.
const MaxRangeCount = 50_000

// EpochRangeCount is how many runs the first one of each further epoch counts for. That is its size in a decision.
const EpochRangeCount = 10

// ExceedsRangeLimit reports whether candidate is a frame that would begin a run beyond MaxRangeCount.
func (s *Summary) ExceedsRangeLimit(candidate *Record) bool {
	frames := s.GetEpoch(candidate.Epoch).Frames
	if candidate.Type != TypeFrame || frames.Contains(candidate.Sequence-1) || frames.Contains(candidate.Sequence) {
		return false
	}
	rangeCount := 1 - EpochRangeCount
	for index := range s.Epochs {
		if count := len(s.Epochs[index].Frames); count > 0 {
			rangeCount += count - 1 + EpochRangeCount
		}
	}
	return rangeCount >= MaxRangeCount
}

// EstimateSize approximates the length of the JSON encoding, which grows with every gap and epoch.
func (s *Summary) EstimateSize() (byteCount int) {
	const recordSize, epochSize, rangeSize = 1000, 300, 12
	if s.Record != nil {
		byteCount = recordSize
	}
	for _, epoch := range s.GetDecision().Epochs {
		byteCount += epochSize/3 + rangeSize*(len(epoch.Frames)+len(epoch.Lost))
	}
	for _, epoch := range s.Epochs {
		byteCount += epochSize + rangeSize*(len(epoch.Frames)+len(epoch.Undeniable)+len(epoch.Unreadable)+len(epoch.Gaps)+len(epoch.FencedFrames))
	}
	return byteCount
}

// Clone returns a copy that shares no mutable memory with s.
func (s *Summary) Clone() Summary {
	clone := *s
	clone.Epochs = slices.Clone(s.Epochs)
	for index := range clone.Epochs {
		clone.Epochs[index].Frames = slices.Clone(clone.Epochs[index].Frames)
		clone.Epochs[index].Gaps = slices.Clone(clone.Epochs[index].Gaps)
		clone.Epochs[index].FencedFrames = slices.Clone(clone.Epochs[index].FencedFrames)
		clone.Epochs[index].Undeniable = slices.Clone(clone.Epochs[index].Undeniable)
	}
	return clone
}
