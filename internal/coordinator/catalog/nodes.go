package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/survey"
)

// NodeClient calls one archive node. keys and records have at most nodeapi.MaxBatchSize elements.
type NodeClient interface {
	survey.Client
	// ListTombstones is nodeapi.Client.ListTombstones.
	ListTombstones(ctx context.Context, node string, after cluster.MatchKey) ([]cluster.MatchKey, error)
	ListInventory(ctx context.Context, node string, query nodeapi.InventoryQuery) (nodeapi.InventoryPage, error)
	// ListReplicas returns one replica for each key.
	ListReplicas(ctx context.Context, node string, keys []cluster.MatchKey) ([]nodeapi.Replica, error)
	// StoreRecords returns one replica for each record, once the node has merged them durably.
	StoreRecords(ctx context.Context, node string, records []cluster.MatchRecord) ([]nodeapi.Replica, error)
	// StoreTombstones returns nil once the tombstones are durable.
	StoreTombstones(ctx context.Context, node string, keys []cluster.MatchKey) error
}

// RemoteNodes is the NodeClient of a real cluster.
type RemoteNodes struct {
	*nodeapi.Client
	Sender *replication.Sender
}

// ListReplicas implements NodeClient.
func (n RemoteNodes) ListReplicas(ctx context.Context, node string, keys []cluster.MatchKey) ([]nodeapi.Replica, error) {
	queries := make([]nodeapi.ReplicaQuery, len(keys))
	for index, key := range keys {
		queries[index].Match = key
	}
	return n.Client.ListReplicas(ctx, node, queries)
}

// StoreRecords implements NodeClient.
func (n RemoteNodes) StoreRecords(ctx context.Context, node string, records []cluster.MatchRecord) ([]nodeapi.Replica, error) {
	calls := make([]<-chan nodeapi.Response[nodeapi.Replica], len(records))
	for index := range records {
		calls[index] = n.Sender.StoreRecord([]string{node}, &records[index])
	}
	replicas := make([]nodeapi.Replica, len(records))
	for index, call := range calls {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case response := <-call:
			if replicas[index] = response.Body; response.Err != nil {
				return nil, response.Err
			} else if response.Body.IsUnsynced {
				return nil, fmt.Errorf("%s: its disk accepts no write", node)
			}
		}
	}
	return replicas, nil
}

// StoreTombstones implements NodeClient.
func (n RemoteNodes) StoreTombstones(ctx context.Context, node string, keys []cluster.MatchKey) error {
	requests := make([]nodeapi.MergeRequest, len(keys))
	for index, key := range keys {
		requests[index].Match, requests[index].Markers = key, record.Summary{Deleted: true}
	}
	return (<-nodeapi.CallNodes[[]nodeapi.Replica](ctx, n.Client, []string{node}, nodeapi.MergePath, requests)).Err
}

// callNodes calls each node of batch concurrently. A call that fails has a zero result, and batch records its error.
func callNodes[T any](batch *importBatch, call func(node string) (T, error)) []T {
	results, failures := make([]T, len(batch.nodes)), make([]error, len(batch.nodes))
	var group sync.WaitGroup
	for index, target := range batch.nodes {
		group.Go(func() {
			if result, err := call(target.node); err == nil {
				results[index] = result
			} else {
				failures[index] = err
			}
		})
	}
	group.Wait()
	for index, err := range failures {
		if err != nil {
			batch.nodeError = cmp.Or(batch.nodeError, err)
			batch.failedNodes = append(batch.failedNodes, batch.nodes[index].node)
		}
	}
	return results
}

func (b *importBatch) listAnsweredNodes() (ids []string) {
	for _, target := range b.nodes {
		if !slices.Contains(b.failedNodes, target.node) {
			ids = append(ids, target.node)
		}
	}
	return ids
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
