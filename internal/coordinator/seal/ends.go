package seal

import (
	"context"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// FindEndedMatches returns, by match, the last frame of each epoch that has an end
// marker on a node that answers. It seals nothing. One marker suffices, because only an
// End creates one.
func (s *Service) FindEndedMatches(ctx context.Context, matches []cluster.Assignment) map[string]protocol.FrameID {
	records := make([]cluster.MatchRecord, len(matches))
	for index, match := range matches {
		records[index].Assignment = match
	}
	lastFrames := map[string]protocol.FrameID{}
	for index, replicas := range s.Nodes.QueryReplicas(ctx, records, map[string]bool{}) {
		union := nodeapi.MergeSummaries(replicas)
		if epoch := union.GetEpoch(matches[index].Epoch); epoch.Ended {
			lastFrames[matches[index].Match] = protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.EndSequence}
		}
	}
	return lastFrames
}
