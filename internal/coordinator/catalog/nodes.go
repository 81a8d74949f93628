package catalog

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// NodeClient calls one archive node. keys has at most nodeapi.MaxBatchSize elements.
type NodeClient interface {
	ListInventory(ctx context.Context, node string, query nodeapi.InventoryQuery) (nodeapi.InventoryPage, error)
	// ListReplicas returns one replica for each key.
	ListReplicas(ctx context.Context, node string, keys []cluster.MatchKey) ([]nodeapi.Replica, error)
	// StoreTombstones returns nil once the tombstones are durable.
	StoreTombstones(ctx context.Context, node string, keys []cluster.MatchKey) error
}

// RemoteNodes is the NodeClient of a real cluster.
type RemoteNodes struct{ *nodeapi.Client }

// ListReplicas implements NodeClient.
func (n RemoteNodes) ListReplicas(ctx context.Context, node string, keys []cluster.MatchKey) ([]nodeapi.Replica, error) {
	queries := make([]nodeapi.ReplicaQuery, len(keys))
	for index, key := range keys {
		queries[index].Match = key
	}
	response := <-nodeapi.CallNodes[[]nodeapi.Replica](ctx, n.Client, []string{node}, nodeapi.ReplicasPath, queries)
	if response.Err == nil && len(response.Body) != len(keys) {
		return nil, fmt.Errorf("%s: received %d replicas; expected %d", node, len(response.Body), len(keys))
	}
	return response.Body, response.Err
}

// StoreTombstones implements NodeClient.
func (n RemoteNodes) StoreTombstones(ctx context.Context, node string, keys []cluster.MatchKey) error {
	requests := make([]nodeapi.MergeRequest, len(keys))
	for index, key := range keys {
		requests[index].Match, requests[index].Markers = key, record.Summary{Deleted: true}
	}
	return (<-nodeapi.CallNodes[[]nodeapi.Replica](ctx, n.Client, []string{node}, nodeapi.MergePath, requests)).Err
}

// callNodes calls each node concurrently. The result of a call that fails is zero.
func callNodes[T any](nodes []comparison, call func(node string) (T, error)) ([]T, error) {
	results, failures := make([]T, len(nodes)), make([]error, len(nodes))
	var group sync.WaitGroup
	for index, target := range nodes {
		group.Go(func() {
			if result, err := call(target.node); err == nil {
				results[index] = result
			} else {
				failures[index] = err
			}
		})
	}
	group.Wait()
	return results, errors.Join(failures...)
}

func (c *Catalog) visitInventory(ctx context.Context, node, prefix string, visit func([]nodeapi.InventoryEntry) error) error {
	for query := (nodeapi.InventoryQuery{Prefix: prefix, OmitDeleted: true}); ; {
		page, err := c.Nodes.ListInventory(ctx, node, query)
		if err == nil {
			err = visit(page.Entries)
		}
		if query.After = page.Next; err != nil || query.After == "" {
			return err
		}
	}
}

func listKeys(entries []nodeapi.InventoryEntry) []cluster.MatchKey {
	keys := make([]cluster.MatchKey, len(entries))
	for index := range entries {
		keys[index] = entries[index].Match
	}
	return keys
}
