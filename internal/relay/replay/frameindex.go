package replay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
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
}

func (x *archiveIndex) buildIndex(ctx context.Context, p *plan) (protocol.RecordingIndex, error) {
	if x.ctx, x.plan, x.err = ctx, p, nil; x.epochs == nil {
		x.epochs, x.timestamps = map[uint32]*indexedEpoch{}, map[protocol.FrameID]time.Duration{}
	}
	index := cutSegments(p, x)
	return index, x.err
}

func (x *archiveIndex) getTimestamp(id protocol.FrameID) time.Duration {
	if _, isKnown := x.timestamps[id]; !isKnown && x.err == nil {
		x.err = x.plan.readFrames(x.ctx, id, id.Sequence, func(frame *record.Record) error {
			x.timestamps[id] = frame.Timestamp
			return nil
		})
	}
	return x.timestamps[id]
}

func (x *archiveIndex) listKeyframes(epoch *record.EpochSummary) []record.Keyframe {
	indexed := cmp.Or(x.epochs[epoch.Epoch], &indexedEpoch{})
	x.epochs[epoch.Epoch] = indexed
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
	query := nodeapi.KeyframeQuery{Match: x.plan.key, Epoch: epoch}
	if earlier := selectKeyframes(indexed.keyframes, record.Range{Last: unseen[0].First}); len(earlier) > 0 {
		query.Timestamp = earlier[len(earlier)-1].Timestamp + 1
	}
	for {
		page := <-nodeapi.CallNodes[[]record.Keyframe](x.ctx, x.plan.nodes, []string{node}, nodeapi.KeyframeListPath, query)
		if page.Err != nil {
			return page.Err
		}
		indexed.keyframes = record.SortKeyframes(append(indexed.keyframes, page.Body...))
		if len(page.Body) < nodeapi.MaxKeyframeCount {
			break
		}
		query.Timestamp = page.Body[len(page.Body)-1].Timestamp + 1
	}
	for _, sequences := range unseen {
		indexed.covered = indexed.covered.Add(sequences)
	}
	return nil
}

// findSegment returns the index of the first of segments that starts at or after id.
func findSegment(segments []protocol.Segment, id protocol.FrameID) (index int, found bool) {
	return slices.BinarySearchFunc(segments, id, func(segment protocol.Segment, id protocol.FrameID) int { return segment.GetFirstFrame().Compare(id) })
}
