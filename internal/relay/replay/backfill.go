package replay

import (
	"cmp"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/protocol"
)

// maxBackfillBytes exceeds a publisher's buffer, because an MP4 sample can be larger than its payload.
const maxBackfillBytes = protocol.MaxResendBytes + protocol.MaxResendBytes/8

// measuredRange is a range of stored frames, with the size of their samples.
type measuredRange struct {
	record.Range
	byteCount int
}

// findBackfillFloor returns a sequence before which the publisher of the last epoch
// no longer buffers any frame, judging by the size of the later ones, or 0.
func (x *archiveIndex) findBackfillFloor() uint32 {
	p := x.plan
	isLarge := func(source nodeapi.Replica) bool { return source.Summary.FrameBytes > protocol.MaxResendBytes }
	if len(p.epochs) == 0 || !p.finishedAt.IsZero() || !slices.ContainsFunc(p.sources, isLarge) {
		return 0
	}
	epoch := &p.epochs[len(p.epochs)-1]
	indexed, last := x.ensureEpoch(epoch.Epoch), epoch.Frames.GetLast()
	// Only the frames after a gap count, and only while their number leaves that gap open.
	isIrrelevant := func(run record.Range) bool { return run.First == 1 || run.First+protocol.MaxResendFrameCount <= last }
	unmeasured := slices.DeleteFunc(slices.Clone(epoch.Frames), isIrrelevant)
	indexed.measured = slices.DeleteFunc(indexed.measured, func(m measuredRange) bool { return isIrrelevant(m.Range) })
	var measured record.RangeSet
	for _, piece := range indexed.measured {
		measured = measured.Add(piece.Range)
	}
	for _, sequences := range unmeasured.Subtract(measured) {
		samples, err := p.service.fetchSamples(x.ctx, p, epoch.Epoch, sequences)
		if err != nil {
			break // the gap stays open until a later refresh
		}
		indexed.measured = append(indexed.measured, measuredRange{sequences, sumSampleSizes(samples)})
	}
	slices.SortFunc(indexed.measured, func(a, b measuredRange) int { return cmp.Compare(b.First, a.First) })
	var byteCount int
	for _, piece := range indexed.measured {
		if byteCount += piece.byteCount; byteCount > maxBackfillBytes {
			return piece.First
		}
	}
	return 0
}
