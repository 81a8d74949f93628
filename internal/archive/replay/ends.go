package replay

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
)

// maxEndQueryCount keeps one request well within a node's size limit and nodeapi.ResponseTimeout.
const maxEndQueryCount = 1000

// FindEndedMatches returns, in no order, those of matches whose epoch has an end marker
// on a node that answers. It seals nothing. One marker suffices, because only the
// encoder's End creates one.
func (s *Service) FindEndedMatches(ctx context.Context, matches []cluster.Assignment) []cluster.Assignment {
	matchesByNode := map[string][]cluster.Assignment{}
	for _, match := range matches {
		for _, node := range match.Archives {
			matchesByNode[node] = append(matchesByNode[node], match)
		}
	}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	endedByID := map[string]cluster.Assignment{}
	for node, assigned := range matchesByNode {
		calls.Go(func() {
			ended := s.findEndsOnNode(ctx, node, assigned)
			mutex.Lock()
			defer mutex.Unlock()
			for _, match := range ended {
				endedByID[match.Match] = match
			}
		})
	}
	calls.Wait()
	return slices.Collect(maps.Values(endedByID))
}

// findEndsOnNode stops at the first request that fails.
func (s *Service) findEndsOnNode(ctx context.Context, node string, matches []cluster.Assignment) (ended []cluster.Assignment) {
	for page := range slices.Chunk(matches, maxEndQueryCount) {
		queries := make([]nodeapi.ReplicaQuery, len(page))
		for index, match := range page {
			queries[index].Match = match.Match
		}
		response := <-nodeapi.CallNodes[[]nodeapi.Replica](ctx, s.nodes, []string{node}, nodeapi.ReplicasPath, queries)
		if response.Err != nil || len(response.Body) != len(page) {
			break
		}
		for index, match := range page {
			if response.Body[index].Summary.GetEpoch(match.Epoch).Ended {
				ended = append(ended, match)
			}
		}
	}
	return ended
}
