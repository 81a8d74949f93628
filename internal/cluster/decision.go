package cluster

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

// Decision says what a recording contains through one ledger. It includes all earlier decisions. Its slices are immutable.
type Decision struct {
	Through LedgerID `json:"through"`
	// Floor is the frame up to which no later decision adds anything. Below it, a frame that Epochs omits is a gap.
	Floor protocol.FrameID `json:"floor"`
	// Epochs is in increasing order, and omits the epochs that have neither frames nor losses.
	Epochs DecidedEpochs `json:"epochs,omitempty"`
	// IsRecovered is true if the recording has a gap or no End, and only restarted nodes have shown that
	// nothing else was saved. A rollback of two disks would then have gone unnoticed.
	IsRecovered bool `json:"recovered,omitempty"`
	// EpochAfterEnd, unless 0, is the last epoch that coordinators have granted while they had lost this final decision.
	EpochAfterEnd uint32 `json:"epoch_after_end,omitempty"`
}

// DecidedEpoch is one epoch of a Decision. All tracks share its sequences.
type DecidedEpoch struct {
	Epoch uint32 `json:"epoch"`
	// Nonce is that of the grant that Frames belong to. It is 0 if they were saved without ledgers.
	Nonce uint32 `json:"nonce,omitempty"`
	// Frames were on two nodes when they were decided.
	Frames RangeSet `json:"frames,omitempty"`
	// Lost may have been saved, and were on no node. They belong to the recording if they return.
	Lost RangeSet `json:"lost,omitempty"`
	// HasLostTail says the same of an unknown number of frames after the last of Frames.
	HasLostTail   bool                  `json:"lost_tail,omitempty"`
	LastTimestamp protocol.Microseconds `json:"last_timestamp_us,omitempty"`
	// Digest covers the checksums of Frames. It is 0 if one of them is in segment format 1 or 2.
	Digest uint64 `json:"digest,omitempty,string"`
	// TimestampLimit, unless 0, excludes the frames from that timestamp on. Only seals of segment formats 1 and 2 set it.
	TimestampLimit protocol.Microseconds `json:"timestamp_limit_us,omitempty"`
}

// IsFinal reports whether the recording can get no further frame.
func (d *Decision) IsFinal() bool { return d.Floor == FinalFloor }

// GetEpoch returns an epoch without frames if d omits it.
func (d *Decision) GetEpoch(epoch uint32) DecidedEpoch {
	if index, found := d.findEpoch(epoch); found {
		return d.Epochs[index]
	}
	return DecidedEpoch{Epoch: epoch}
}

// SetEpoch changes d.Epochs in place, so the caller must have cloned it.
func (d *Decision) SetEpoch(epoch DecidedEpoch) {
	if index, found := d.findEpoch(epoch.Epoch); found {
		d.Epochs[index] = epoch
	} else if len(epoch.Frames) > 0 || epoch.HasLoss() {
		d.Epochs = slices.Insert(d.Epochs, index, epoch)
	}
}

func (d *Decision) findEpoch(epoch uint32) (index int, found bool) {
	return slices.BinarySearchFunc(d.Epochs, epoch, func(decided DecidedEpoch, epoch uint32) int {
		return cmp.Compare(decided.Epoch, epoch)
	})
}

// HasLoss reports whether frames that may have been saved were on no node.
func (e DecidedEpoch) HasLoss() bool { return len(e.Lost) > 0 || e.HasLostTail }

// ListEligible returns the sequences that belong to the recording wherever they are found.
func (e DecidedEpoch) ListEligible() RangeSet {
	eligible := e.Frames.Union(e.Lost)
	if e.HasLostTail {
		eligible = eligible.Union(NewRangeSet(e.Frames.GetLast()+1, protocol.MaxSequence))
	}
	return eligible
}

// ListAboveFloor returns the sequences of epoch that follow floor.
func ListAboveFloor(epoch uint32, floor protocol.FrameID) RangeSet {
	switch {
	case epoch > floor.Epoch:
		return NewRangeSet(1, protocol.MaxSequence)
	case epoch == floor.Epoch && floor.Sequence < protocol.MaxSequence:
		return NewRangeSet(floor.Sequence+1, protocol.MaxSequence)
	}
	return nil
}

// ApplyDecision records decision, and drops the ledgers that it covers.
func (m *MatchRecord) ApplyDecision(decision Decision) {
	m.Decision, m.LegacyDisks, m.LegacyInterruptedAt = decision, nil, time.Time{}
	m.Ledgers, _ = m.Ledgers.Merge(LedgerSet{DecidedThrough: decision.Through, Floor: decision.Floor})
}

// AddEpochAfterEnd does nothing unless later follows the epoch of a final decision. Its ledgers can no longer be decided, but
// nodes that had missed that decision may have saved its frames. They become Lost, and so count wherever they are found.
func (m *MatchRecord) AddEpochAfterEnd(later DecidedEpoch) {
	if !m.Decision.IsFinal() || later.Epoch <= m.Epoch || m.State == protocol.MatchDeleted {
		return
	}
	epoch := m.Decision.GetEpoch(later.Epoch)
	epoch.Lost, epoch.HasLostTail = epoch.Lost.Union(later.Frames).Union(later.Lost), epoch.HasLostTail || later.HasLostTail
	m.Decision.EpochAfterEnd, m.Decision.Epochs = max(m.Decision.EpochAfterEnd, later.Epoch), slices.Clone(m.Decision.Epochs)
	m.Decision.SetEpoch(epoch)
}

// NeedsDecision reports whether the match has a fenced ledger without a decision, or has ended without a final one.
func (m *MatchRecord) NeedsDecision() bool {
	isUndecided := len(m.Ledgers.Open) > 1 || m.IsFinished() && len(m.Ledgers.Open) > 0
	return isUndecided && m.State != protocol.MatchDeleted && !m.Decision.IsFinal()
}
