package replay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// archiveIndex is the frameIndex of one match. Frames are immutable, so it asks
// archive nodes only about those that it has not seen.
type archiveIndex struct {
	epochs     map[uint32]*indexedEpoch
	timestamps map[protocol.FrameID]time.Duration

	// The following apply to one call of buildIndex. After an error, all results are void.
	ctx  context.Context
	plan *plan
	err  error
}

type indexedEpoch struct {
	// keyframes includes every keyframe among covered.
	keyframes []record.Keyframe
	covered   record.RangeSet
	// scans has the latest result of scanRange for each first sequence.
	scans map[uint32]indexedScan
}

type indexedScan struct {
	interleavedScan
	last uint32
}

// newArchiveIndex returns an empty index that reads from the nodes of p.
func newArchiveIndex(ctx context.Context, p *plan) *archiveIndex {
	return &archiveIndex{
		epochs: map[uint32]*indexedEpoch{}, timestamps: map[protocol.FrameID]time.Duration{}, ctx: ctx, plan: p,
	}
}

func (x *archiveIndex) ensureEpoch(epoch uint32) *indexedEpoch {
	x.epochs[epoch] = cmp.Or(x.epochs[epoch], &indexedEpoch{scans: map[uint32]indexedScan{}})
	return x.epochs[epoch]
}

func (x *archiveIndex) buildListing(ctx context.Context, p *plan) (*listing, error) {
	if x.epochs == nil {
		*x = *newArchiveIndex(ctx, p)
	}
	x.ctx, x.plan, x.err = ctx, p, nil
	built := newListing(p, x)
	built.captureBounds = x.listCaptureBounds()
	return built, x.err
}

func (x *archiveIndex) getTimestamp(id protocol.FrameID) time.Duration {
	if _, isKnown := x.timestamps[id]; !isKnown && x.err == nil {
		var frame *record.Record
		frame, x.err = x.plan.readFrame(x.ctx, id)
		if x.err == nil {
			x.timestamps[id] = frame.Timestamp
		}
	}
	return x.timestamps[id]
}

func (x *archiveIndex) scanRange(epoch uint32, sequences record.Range, start time.Duration) interleavedScan {
	scans := x.ensureEpoch(epoch).scans
	known, isKnown := scans[sequences.First]
	if isKnown && (known.last == sequences.Last || known.last < sequences.Last && known.splitCount > 0) {
		return known.interleavedScan
	}
	var samples []isobmff.Sample
	if x.err == nil {
		samples, x.err = x.plan.service.fetchSamples(x.ctx, x.plan, epoch, sequences)
	}
	scan := scanSamples(samples, start)
	if x.err == nil {
		scans[sequences.First] = indexedScan{scan, sequences.Last}
	}
	return scan
}

func (x *archiveIndex) listKeyframes(epoch *record.EpochSummary) []record.Keyframe {
	indexed := x.ensureEpoch(epoch.Epoch)
	var lastError error
	for _, source := range x.plan.sources[:x.plan.answerCount] {
		held := source.Summary.GetEpoch(epoch.Epoch).Frames
		if unseen := held.Subtract(indexed.covered); len(unseen) > 0 && x.err == nil {
			lastError = cmp.Or(x.fetchKeyframes(indexed, source.Node, epoch.Epoch, unseen), lastError)
		}
	}
	if len(epoch.Frames.Subtract(indexed.covered)) > 0 {
		x.err = cmp.Or(x.err, lastError)
	}
	return indexed.keyframes
}

// fetchKeyframes covers unseen, which node has reported to hold.
func (x *archiveIndex) fetchKeyframes(indexed *indexedEpoch, node string, epoch uint32, unseen record.RangeSet) error {
	query := nodeapi.KeyframeQuery{Match: x.plan.key, Epoch: epoch, RequiredFrames: unseen}
	if earlier := record.SelectKeyframes(indexed.keyframes, record.Range{Last: unseen[0].First}); len(earlier) > 0 {
		query.Timestamp = earlier[len(earlier)-1].Timestamp + 1
	}
	keyframes, err := x.plan.nodes.ListKeyframes(x.ctx, node, query)
	if err != nil {
		return err
	}
	// The node's version of any other frame may have lost a conflict.
	keyframes = slices.DeleteFunc(keyframes, func(keyframe record.Keyframe) bool { return !unseen.Contains(keyframe.Sequence) })
	indexed.keyframes = record.SortKeyframes(append(indexed.keyframes, keyframes...))
	for _, sequences := range unseen {
		indexed.covered = indexed.covered.Add(sequences)
	}
	return nil
}

// findSegment returns the index of the first of segments that starts at or after id.
func findSegment(segments []protocol.Segment, id protocol.FrameID) (index int, found bool) {
	return slices.BinarySearchFunc(segments, id, func(segment protocol.Segment, id protocol.FrameID) int {
		return segment.GetFirstFrame().Compare(id)
	})
}

// findSegmentAfter returns the index of the first of segments after which every frame is known to follow timestamp, or -1.
func (l *listing) findSegmentAfter(segments []protocol.Segment, timestamp time.Duration) int {
	return slices.IndexFunc(segments, func(segment protocol.Segment) bool {
		if segment.Lost || segment.End.Duration() <= timestamp {
			return false
		}
		last, isEstimated := l.lastTimestamps[segment.Name]
		return !isEstimated || last >= timestamp
	})
}

// getLastFrame returns zero without a segment.
func getLastFrame(segments []protocol.Segment) protocol.FrameID {
	if len(segments) == 0 {
		return protocol.FrameID{}
	}
	last := &segments[len(segments)-1]
	return protocol.FrameID{Epoch: last.Epoch, Sequence: last.Last}
}

// isContiguous reports whether next starts with the frame after the last of previous.
func isContiguous(previous, next *protocol.Segment) bool {
	return next.Epoch == previous.Epoch && next.First == previous.Last+1
}
