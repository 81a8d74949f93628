package catalog

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// maxAbsentEpochCount bounds the epochs of a restored record that no node holds. Each gets a loss marker.
const maxAbsentEpochCount = 10_000

// queryConcurrency bounds the requests of findBroadcastKeys to one node.
const queryConcurrency = 32

// prepareRestoredMatch adapts match, which etcd lacks, for its insertion from a backup.
//
// A schedule may have been played on nodes that are down and that not even the backup names. It therefore gets a
// new key, unless its viewers are still waiting. It is not restored if another match has its ID.
func (b *importBatch) prepareRestoredMatch(ctx context.Context, match *store.Match, replicas []nodeapi.Replica) (isMissing bool, err error) {
	key := match.Key()
	if heldEpoch := new(nodeapi.MergeSummaries(replicas)).GetLastEpoch(); match.Epoch-min(match.Epoch, heldEpoch) > maxAbsentEpochCount {
		return false, protocol.Errorf(protocol.CodeBadRequest,
			"the epoch %d of match %q exceeds the last one on the running archive nodes by more than %d",
			match.Epoch, match.Match, maxAbsentEpochCount)
	}
	if match.BackupKey = key; match.State != protocol.MatchScheduled {
		return true, nil
	}
	owner, err := b.Store.GetMatch(ctx, match.Match)
	if err != nil || owner.Revision != 0 {
		b.isDeletedByKey[key] = owner.State == protocol.MatchDeleted
		return false, err
	}
	if failedNodes := slices.Compact(slices.Sorted(slices.Values(b.failedNodes))); len(failedNodes) >= nodeapi.Quorum {
		return false, protocol.Errorf(protocol.CodeUnavailable,
			"archive nodes %s did not answer whether the scheduled match %q was played or deleted: %v",
			strings.Join(failedNodes, ", "), match.Match, b.nodeError)
	}
	if match.IsRenamed() || b.IsAwaited == nil || !b.IsAwaited(ctx, match.Assignment) {
		match.Incarnation = cluster.NewMatchKey(match.Match, time.Now())
	}
	return true, nil
}

// findBroadcastKeys returns, for each of records, "" unless it is a schedule of which a node holds a broadcast or its tombstone.
// It removes the nodes that fail from b, so that the import does not wait for them again.
func (b *importBatch) findBroadcastKeys(ctx context.Context, records []cluster.MatchRecord) []cluster.MatchKey {
	keys := make([]cluster.MatchKey, len(records))
	var mutex sync.Mutex
	callNodes(b, func(node string) (any, error) {
		queries, ctx := errgroup.WithContext(ctx)
		queries.SetLimit(queryConcurrency)
		for index, match := range records {
			if match.State != protocol.MatchScheduled || ctx.Err() != nil {
				continue
			}
			queries.Go(func() error {
				page, err := b.Nodes.ListInventory(ctx, node, nodeapi.InventoryQuery{Prefix: match.Key().FormatBroadcastPrefix()})
				mutex.Lock()
				defer mutex.Unlock()
				for _, entry := range page.Entries {
					keys[index] = max(keys[index], entry.Match) // the import finds any other broadcast by itself
				}
				return err
			})
		}
		return nil, queries.Wait()
	})
	b.nodes = slices.DeleteFunc(b.nodes, func(target comparison) bool { return slices.Contains(b.failedNodes, target.node) })
	return keys
}

// RestoreRemovals applies the removals of a backup. An ID that was reused may have been so after the backup, and is listed as down instead.
func (c *Catalog) RestoreRemovals(ctx context.Context, ids []string) error {
	ids = slices.DeleteFunc(slices.Clone(ids), c.Store.IsRemovedArchive)
	batch := importBatch{Catalog: c, nodes: c.listComparisons(), nodeTimeout: lookupTimeout}
	reusedIDs := batch.filterByTombstone(ctx, ids, formatReuseKey)
	if err := c.RegisterNodes(ctx, reusedIDs); err != nil {
		return err
	}
	return c.applyRemovals(ctx, slices.DeleteFunc(ids, func(id string) bool { return slices.Contains(reusedIDs, id) }))
}

// applyRemovals marks those archive nodes of ids as removed that have not run since etcd lost its data.
// The others may hold new matches.
func (c *Catalog) applyRemovals(ctx context.Context, ids []string) error {
	storedNodes, reports := c.Store.ListNodes(), c.ListArchives()
	for _, id := range ids {
		stored := storedNodes[id]
		wasHeard := slices.ContainsFunc(reports, func(report membership.Report) bool { return report.ID == id && report.InternalURL != "" })
		if stored.Removed || stored.InternalURL != "" || wasHeard {
			continue
		}
		stored.ID, stored.Role, stored.Removed = id, cluster.RoleArchive, true
		if err := c.Store.PutNode(ctx, stored); err != nil {
			return err
		}
	}
	return nil
}
