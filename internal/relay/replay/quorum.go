package replay

import (
	"math"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
)

// trimToQuorum returns p as far as no later seal can exclude a frame, or nil if that is all of p.
// A seal can exclude the last frames of an epoch while only one node holds them.
func (p *plan) trimToQuorum() *plan {
	if p.answerCount < nodeapi.Quorum || !p.finishedAt.IsZero() {
		return nil
	}
	for index, epoch := range p.epochs {
		last := nodeapi.FindQuorumEpoch(p.sources[:p.answerCount], epoch.Epoch).Frames.GetLast()
		if epoch.Ended || epoch.SequenceLimit != 0 || epoch.limit != unbounded || last >= epoch.Frames.GetLast() {
			continue
		}
		epoch.Frames = epoch.Frames.Subtract(record.RangeSet{{First: last + 1, Last: math.MaxUint32}})
		trimmed := *p
		trimmed.epochs, trimmed.lastEpoch = append(slices.Clone(p.epochs[:index]), epoch), epoch.Epoch
		return &trimmed
	}
	return nil
}
