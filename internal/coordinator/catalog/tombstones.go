package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
)

// maintainTombstones runs after each change of the archive nodes, until ctx ends.
func (c *Catalog) maintainTombstones(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	var handledState string
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		startedAt := time.Now()
		state := fmt.Sprint(c.listComparisons(), len(c.ListArchives()), c.listArchiveIDs(isRemoved), c.listArchiveIDs(isPresent))
		if pause = pollInterval; state == handledState || !c.Store.HasQuorum() {
			continue
		}
		if err := c.syncTombstones(ctx); err == nil {
			handledState = state
		} else if ctx.Err() == nil {
			pause = minPause + pauseFactor*time.Since(startedAt)
			logLimiter.Do(func() { c.Logger.Warn("cannot replicate all tombstones yet", "error", err) })
		}
	}
}

func (c *Catalog) syncTombstones(ctx context.Context) error {
	return errors.Join(c.StoreRemovals(ctx), c.storeReusedIDs(ctx), c.importRemovals(ctx), c.replicateTombstones(ctx))
}

// replicateTombstones gives each tombstone nodeapi.ReplicaCount copies, also if etcd has forgotten its match.
// It waits while a node is down, because that node may return with its copies.
func (c *Catalog) replicateTombstones(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons()}
	if len(batch.nodes) < len(c.ListArchives()) {
		return nil
	}
	for query := (nodeapi.InventoryQuery{}); ; {
		pages := callNodes(&batch, func(node string) (nodeapi.InventoryPage, error) { return c.Nodes.ListInventory(ctx, node, query) })
		if batch.nodeError != nil {
			return batch.nodeError
		}
		keysByNode, next := batch.planTombstoneCopies(pages)
		for node, keys := range keysByNode {
			for page := range slices.Chunk(keys, nodeapi.MaxBatchSize) {
				if err := c.Nodes.StoreTombstones(ctx, node, page); err != nil {
					return err
				}
			}
		}
		if query.After = next; next == "" {
			return nil
		}
	}
}

// planTombstoneCopies takes one page of each node. It covers the keys through next, or all if next is empty.
func (b *importBatch) planTombstoneCopies(pages []nodeapi.InventoryPage) (keysByNode map[string][]cluster.MatchKey, next cluster.MatchKey) {
	copyCounts := map[cluster.MatchKey]int{}
	for _, page := range pages {
		if next == "" || page.Next != "" && page.Next < next {
			next = page.Next
		}
		for _, entry := range page.Entries {
			if entry.Summary.Deleted {
				copyCounts[entry.Match]++
			}
		}
	}
	keysByNode = map[string][]cluster.MatchKey{}
	for key, count := range copyCounts {
		for index, target := range b.nodes {
			// The import decides on a node that holds frames under key, which may be another broadcast's.
			_, hasEntry := slices.BinarySearchFunc(pages[index].Entries, key, func(entry nodeapi.InventoryEntry, key cluster.MatchKey) int {
				return cmp.Compare(entry.Match, key)
			})
			if (next == "" || key <= next) && count < nodeapi.ReplicaCount && !hasEntry {
				count, keysByNode[target.node] = count+1, append(keysByNode[target.node], key)
			}
		}
	}
	return keysByNode, next
}
