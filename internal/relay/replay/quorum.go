package replay

import (
	"math"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// trimToQuorum returns p as far as neither a later seal nor a returning node can change it, or nil if that is all of p.
// A seal can exclude the last frames of an epoch while only one node holds them.
// Until that seal, a node that has not answered can add frames before a later epoch.
func (p *plan) trimToQuorum() *plan {
	if p.answerCount < nodeapi.Quorum || !p.finishedAt.IsZero() {
		return nil
	}
	firstOpenEpoch := uint32(1)
	for _, epoch := range p.union.Epochs {
		if epoch.TimestampLimit != 0 {
			firstOpenEpoch = epoch.Epoch + 1
		}
	}
	// An epoch with lost frames gets no limit, so nothing waits for one.
	lacksAnswer := p.answerCount < len(p.match.ListHolders()) && !p.union.HasLostFrames()
	for number := firstOpenEpoch; number <= p.lastEpoch; number++ {
		epoch, saved := p.union.GetEpoch(number), nodeapi.FindQuorumEpoch(p.sources[:p.answerCount], number)
		canChange := saved.Frames.GetLast() < epoch.Frames.GetLast() || lacksAnswer && number < p.lastEpoch
		if canChange && !epoch.Ended && epoch.SequenceLimit == 0 {
			return p.trimAfter(saved)
		}
	}
	return nil
}

// trimAfter returns p without the frames that follow those of last.
func (p *plan) trimAfter(last record.EpochSummary) *plan {
	trimmed := *p
	trimmed.lastEpoch, trimmed.info.End = last.Epoch, 0
	trimmed.epochs = slices.DeleteFunc(slices.Clone(p.epochs), func(epoch plannedEpoch) bool {
		return epoch.Epoch > last.Epoch || epoch.Epoch == last.Epoch && len(last.Frames) == 0
	})
	if len(trimmed.epochs) == 0 {
		return &trimmed
	}
	epoch := &trimmed.epochs[len(trimmed.epochs)-1]
	if epoch.Epoch == last.Epoch && last.Frames.GetLast() < epoch.Frames.GetLast() {
		epoch.Frames = epoch.Frames.Subtract(record.RangeSet{{First: last.Frames.GetLast() + 1, Last: math.MaxUint32}})
		epoch.LastTimestamp = last.LastTimestamp
	}
	trimmed.info.End = protocol.ToMicroseconds(min(epoch.LastTimestamp.Duration(), epoch.limit) + epoch.shift)
	return &trimmed
}
