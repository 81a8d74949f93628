package replication

import (
	"context"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// tailFrameCount frames include the last pictures of an epoch, even if a minute of audio follows them.
const tailFrameCount = 64 * protocol.MaxAudioFrameRate

// findLastPresentation returns the highest presentation time of the last epoch with frames, or 0 if it has no B-frames.
// Summaries have only decode times, which a picture after a pause exceeds by that pause.
// A failed read gives a lower result, so that it prevents no grant.
func (d *Driver) findLastPresentation(
	ctx context.Context, key cluster.MatchKey, union *record.Summary, replicas []nodeapi.Replica,
) (last protocol.Microseconds) {
	for _, epoch := range slices.Backward(union.Epochs) {
		if len(epoch.Frames) == 0 {
			continue
		} else if epoch.Descriptor == nil || epoch.Descriptor.Config.ReorderDepth == 0 {
			break
		}
		query := nodeapi.FramesQuery{Match: key, Epoch: epoch.Epoch, Range: epoch.Frames[len(epoch.Frames)-1]}
		for query.First = query.Last - min(query.Last-query.First, tailFrameCount); query.First <= query.Last; {
			samples, err := d.Nodes.ReadSamples(ctx, replicas, query)
			if err != nil {
				d.Logger.Warn("the next epoch may start before the last picture is presented", "match", key, "error", err)
				break
			}
			for _, sample := range samples {
				last = max(last, protocol.ToMicroseconds(sample.Timestamp+sample.PresentationOffset))
			}
			query.First += uint32(len(samples))
		}
		break
	}
	return last
}
