package replay

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// FindEndedMatches returns, by match, the last frame of each epoch that has an end
// marker on a node that answers. It seals nothing. One marker suffices, because only the
// encoder's End creates one.
func (s *Service) FindEndedMatches(ctx context.Context, matches []cluster.Assignment) map[string]protocol.FrameID {
	matchesByNode := map[string][]cluster.Assignment{}
	for _, match := range matches {
		for _, node := range match.Archives {
			matchesByNode[node] = append(matchesByNode[node], match)
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	lastFrames := map[string]protocol.FrameID{}
	for node, assigned := range matchesByNode {
		calls.Go(func() {
			ended := s.findEndsOnNode(ctx, node, assigned)
			mutex.Lock()
			defer mutex.Unlock()
			maps.Copy(lastFrames, ended)
		})
	}
	calls.Wait()
	return lastFrames
}

// findEndsOnNode stops at the first request that fails.
func (s *Service) findEndsOnNode(ctx context.Context, node string, matches []cluster.Assignment) map[string]protocol.FrameID {
	ended := map[string]protocol.FrameID{}
	for page := range slices.Chunk(matches, nodeapi.MaxBatchSize) {
		queries := make([]nodeapi.ReplicaQuery, len(page))
		for index, match := range page {
			queries[index].Match = match.Key()
		}
		response := <-nodeapi.CallNodes[[]nodeapi.Replica](ctx, s.nodes, []string{node}, nodeapi.ReplicasPath, queries)
		if response.Err != nil || len(response.Body) != len(page) {
			break
		}
		for index, match := range page {
			if epoch := response.Body[index].Summary.GetEpoch(match.Epoch); epoch.Ended {
				ended[match.Match] = protocol.FrameID{Epoch: match.Epoch, Sequence: epoch.EndSequence}
			}
		}
	}
	return ended
}
