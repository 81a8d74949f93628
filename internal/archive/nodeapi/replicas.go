package nodeapi

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// largeQueryConcurrency is the number of large summaries that one call requests from a node at once.
const largeQueryConcurrency = 4

// ListReplicas returns the answers of node to at most MaxBatchSize queries, or nil if it does not answer.
// It asks for each large summary alone. If that fails, it returns an error together with all
// answers, in which the missing ones have IsOmitted.
func (c *Client) ListReplicas(ctx context.Context, node string, queries []ReplicaQuery) ([]Replica, error) {
	call := func(queries ...ReplicaQuery) ([]Replica, error) {
		response := <-CallNodes[[]Replica](ctx, c, []string{node}, ReplicasPath, queries)
		if response.Err == nil && len(response.Body) != len(queries) {
			return nil, fmt.Errorf("%s: received %d replicas; expected %d", node, len(response.Body), len(queries))
		}
		return response.Body, response.Err
	}
	batch := slices.Clone(queries)
	for index := range batch {
		batch[index].OmitLarge = true
	}
	answers, err := call(batch...)
	if err != nil {
		return nil, err
	}
	var workers errgroup.Group
	var takenCount atomic.Int64
	for range largeQueryConcurrency {
		// A worker stops at its first failure, which bounds the wait for a node that has stopped answering.
		workers.Go(func() error {
			for index := takenCount.Add(1) - 1; index < int64(len(answers)); index = takenCount.Add(1) - 1 {
				if answers[index].IsOmitted {
					single, err := call(queries[index])
					if err != nil {
						return err
					}
					answers[index] = single[0]
				}
			}
			return nil
		})
	}
	return answers, workers.Wait()
}

// QueryReplicas returns, for each of matches, the replicas of the holders that answer. It
// asks no node in skipped, and adds each node that fails to it.
func (c *Client) QueryReplicas(
	ctx context.Context, matches []cluster.MatchRecord, skipped map[string]bool,
) [][]Replica {
	indexesByNode := map[string][]int{}
	for index := range matches {
		for _, node := range matches[index].ListHolders() {
			if !skipped[node] && matches[index].State != protocol.MatchDeleted {
				indexesByNode[node] = append(indexesByNode[node], index)
			}
		}
	}
	replicas := make([][]Replica, len(matches))
	var calls sync.WaitGroup
	var mutex sync.Mutex
	queryBatch := func(node string, indexes []int) bool {
		queries := make([]ReplicaQuery, len(indexes))
		for position, index := range indexes {
			queries[position] = ReplicaQuery{Match: matches[index].Key()}
		}
		answers, _ := c.ListReplicas(ctx, node, queries)
		mutex.Lock()
		defer mutex.Unlock()
		if answers == nil {
			skipped[node] = true
			return false
		}
		for position, index := range indexes {
			if !answers[position].IsOmitted {
				replicas[index] = append(replicas[index], answers[position])
			}
		}
		return true
	}
	for node, indexes := range indexesByNode {
		calls.Go(func() {
			for batch := range slices.Chunk(indexes, MaxBatchSize) {
				if !queryBatch(node, batch) {
					return
				}
			}
		})
	}
	calls.Wait()
	return replicas
}

// FindReplica returns the answer of node, or an empty replica if replicas have none.
func FindReplica(replicas []Replica, node string) Replica {
	if index := slices.IndexFunc(replicas, func(replica Replica) bool { return replica.Node == node }); index >= 0 {
		return replicas[index]
	}
	return Replica{}
}
