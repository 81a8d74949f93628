package catalog

import (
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

// tombstonePauseFactor leaves a pass over the tombstones a twentieth of the time.
const tombstonePauseFactor = 19

// maintainTombstones runs after each change of the archive nodes, until ctx ends.
func (c *Catalog) maintainTombstones(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	var handledState string
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		startedAt := time.Now()
		state := c.formatNodeStates()
		if pause = pollInterval; state == handledState || !c.Store.HasQuorum() {
			continue
		}
		if err := c.syncTombstones(ctx); err == nil {
			handledState = state
		} else if ctx.Err() == nil && !errors.Is(err, errNodesChanged) {
			pause = minPause + min(pauseFactor*time.Since(startedAt), time.Minute)
			logLimiter.Do(func() { c.Logger.Warn("cannot replicate all tombstones yet", "error", err) })
		}
	}
}

func (c *Catalog) formatNodeStates() string {
	return fmt.Sprint(c.listComparisons(), len(c.ListArchives()), c.listArchiveIDs(isRemoved), c.listArchiveIDs(isPresent))
}

func (c *Catalog) syncTombstones(ctx context.Context) error {
	return errors.Join(c.StoreRemovals(ctx), c.storeReusedIDs(ctx), c.importRemovals(ctx), c.replicateTombstones(ctx))
}

// replicateTombstones gives each tombstone nodeapi.ReplicaCount copies, also if etcd has forgotten its match.
// It waits while a node is down, because that node may return with its copies.
func (c *Catalog) replicateTombstones(ctx context.Context) error {
	states := c.formatNodeStates()
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout}
	if len(batch.nodes) < len(c.ListArchives()) {
		return nil
	}
	for after := cluster.MatchKey(""); ; {
		startedAt := time.Now()
		pages := callNodes(&batch, func(node string) ([]cluster.MatchKey, error) { return c.Nodes.ListTombstones(ctx, node, after) })
		keys, next := selectUnderReplicated(pages)
		for page := range slices.Chunk(keys, nodeapi.MaxBatchSize) {
			if batch.nodeError == nil {
				batch.copyTombstones(ctx, page)
			}
		}
		if after = next; batch.nodeError != nil || after == "" {
			return batch.nodeError
		} else if len(keys) == 0 && wait.Sleep(ctx, tombstonePauseFactor*time.Since(startedAt)) != nil || c.formatNodeStates() != states {
			return errNodesChanged // the removals must not wait for this pass
		}
	}
}

// selectUnderReplicated takes one page of each node. It covers the keys through next, or all if next is empty.
func selectUnderReplicated(pages [][]cluster.MatchKey) (keys []cluster.MatchKey, next cluster.MatchKey) {
	copyCounts := map[cluster.MatchKey]int{}
	for _, page := range pages {
		if len(page) == nodeapi.MaxBatchSize && (next == "" || page[len(page)-1] < next) {
			next = page[len(page)-1]
		}
		for _, key := range page {
			copyCounts[key]++
		}
	}
	for key, count := range copyCounts {
		if (next == "" || key <= next) && count < min(nodeapi.ReplicaCount, len(pages)) {
			keys = append(keys, key)
		}
	}
	return keys, next
}

// copyTombstones leaves to the import a node that holds frames under a key, which may be another broadcast's.
func (b *importBatch) copyTombstones(ctx context.Context, keys []cluster.MatchKey) {
	keysByNode := staleKeys{}
	for index, replicas := range b.listReplicas(ctx, keys) {
		count := len(slices.DeleteFunc(slices.Clone(replicas), func(replica nodeapi.Replica) bool { return !replica.Summary.Deleted }))
		for _, target := range b.nodes {
			if count > 0 && count < nodeapi.ReplicaCount && nodeapi.FindReplica(replicas, target.node).Node == "" {
				count, keysByNode[target.node] = count+1, append(keysByNode[target.node], keys[index])
			}
		}
	}
	if b.nodeError == nil {
		b.deleteStaleCopies(ctx, keysByNode)
	}
}
