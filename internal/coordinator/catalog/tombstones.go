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
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// formatRemovalKey returns the key whose tombstone says that an archive node was removed. No match has it.
func formatRemovalKey(node string) cluster.MatchKey {
	return cluster.MatchKey(cluster.FormatKeyPrefix(node) + "removed")
}

// formatReuseKey returns the key whose tombstone says that the ID of a removed node was accepted again, after
// etcd lost the removal. It overrides the tombstone of formatRemovalKey, which cannot be deleted.
func formatReuseKey(node string) cluster.MatchKey {
	return cluster.MatchKey(cluster.FormatKeyPrefix(node) + "reused")
}

// listArchiveIDs returns the sorted IDs of the stored archive nodes that isSelected accepts.
func (c *Catalog) listArchiveIDs(isSelected func(store.Node) bool) (ids []string) {
	for id, stored := range c.Store.ListNodes() {
		if stored.Role == cluster.RoleArchive && isSelected(stored) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func isRemoved(node store.Node) bool { return node.Removed }

// isUnheard reports whether only a backup or a manifest has named node.
func isUnheard(node store.Node) bool { return !node.Removed && node.InternalURL == "" }

// maintainTombstones runs after each change of the archive nodes, until ctx ends.
func (c *Catalog) maintainTombstones(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	var handledState string
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		startedAt := time.Now()
		state := fmt.Sprint(c.listComparisons(), len(c.ListArchives()), c.listArchiveIDs(isRemoved), c.listArchiveIDs(isUnheard))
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

// StoreRemovals tells the live archive nodes which nodes were removed, so that this survives the loss of etcd.
func (c *Catalog) StoreRemovals(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons()}
	batch.storeNodeTombstones(ctx, c.listArchiveIDs(isRemoved), formatRemovalKey)
	return batch.nodeError
}

func (b *importBatch) storeNodeTombstones(ctx context.Context, ids []string, formatKey func(string) cluster.MatchKey) {
	for page := range slices.Chunk(ids, nodeapi.MaxBatchSize) {
		keys := formatKeys(page, formatKey)
		callNodes(b, func(node string) (any, error) { return nil, b.Nodes.StoreTombstones(ctx, node, keys) })
	}
}

// filterByTombstone returns those of ids whose key has a tombstone on any node of b.
func (b *importBatch) filterByTombstone(ctx context.Context, ids []string, formatKey func(string) cluster.MatchKey) (found []string) {
	for page := range slices.Chunk(ids, nodeapi.MaxBatchSize) {
		for index, replicas := range b.listReplicas(ctx, formatKeys(page, formatKey)) {
			if len(replicas) > 0 {
				found = append(found, page[index])
			}
		}
	}
	return found
}

func formatKeys(ids []string, formatKey func(string) cluster.MatchKey) []cluster.MatchKey {
	keys := make([]cluster.MatchKey, len(ids))
	for index, id := range ids {
		keys[index] = formatKey(id)
	}
	return keys
}

// storeReusedIDs overrides the removal tombstones of the live nodes that etcd does not list as removed.
func (c *Catalog) storeReusedIDs(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout}
	ids := batch.filterByTombstone(ctx, batch.listAnsweredNodes(), formatRemovalKey)
	batch.storeNodeTombstones(ctx, slices.DeleteFunc(ids, c.Store.IsRemovedArchive), formatReuseKey)
	return batch.nodeError
}

// importRemovals applies the removal tombstones of unheard nodes, except those whose IDs were reused
// or that hold a match. The second check covers a reuse that storeReusedIDs has missed.
func (c *Catalog) importRemovals(ctx context.Context) error {
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout}
	ids := batch.filterByTombstone(ctx, c.listArchiveIDs(isUnheard), formatRemovalKey)
	reusedIDs := batch.filterByTombstone(ctx, ids, formatReuseKey)
	ids = slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(reusedIDs, id) })
	if len(ids) == 0 || batch.nodeError != nil {
		return batch.nodeError
	}
	if err := c.ImportMatches(ctx); err != nil {
		return err
	}
	for after := ""; ; {
		matches, next, err := c.Store.ScanMatches(ctx, after, scanPageSize)
		if err != nil {
			return err
		}
		for _, match := range matches {
			if holders := match.ListHolders(); match.State != protocol.MatchDeleted {
				ids = slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(holders, id) })
			}
		}
		if after = next; after == "" {
			return c.applyRemovals(ctx, ids)
		}
	}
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
