package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

const scanPageSize = 5000

// reconciliation finds the matches on which etcd and the archive nodes disagree.
type reconciliation struct {
	*Catalog
	copyCounts  map[cluster.MatchKey]int
	differences map[cluster.MatchKey]bool
	deleted     []deletedRecord
	// hasPendingNodes says that a node may hold the tombstone of a broadcast, which no inventory lists, of any schedule.
	hasPendingNodes bool
}

// runReconciliation imports what it can although some nodes fail.
func (c *Catalog) runReconciliation(ctx context.Context) (matchCount int, err error) {
	c.passMutex.Lock()
	defer c.passMutex.Unlock()
	r := reconciliation{Catalog: c, copyCounts: map[cluster.MatchKey]int{}, differences: map[cluster.MatchKey]bool{}}
	r.hasPendingNodes = len(c.ListPendingNodes()) > 0
	var nodeErrors error
	nodes := slices.DeleteFunc(c.listComparisons(), func(target comparison) bool {
		err := c.visitInventory(ctx, target.node, "", func(entries []nodeapi.InventoryEntry) error { return r.compareEntries(ctx, entries) })
		nodeErrors = errors.Join(nodeErrors, err)
		return err != nil
	})
	if err = r.scanRecords(ctx); err == nil {
		batch := importBatch{Catalog: c, nodes: nodes, nodeTimeout: nodeapi.ResponseTimeout}
		err = batch.importKeys(ctx, slices.Collect(maps.Keys(r.differences)))
		err = errors.Join(err, batch.nodeError)
	}
	if err == nil {
		c.mutex.Lock()
		for _, target := range nodes {
			c.compared[target], c.comparedLoadCounts[target.node] = true, target.loadCount
		}
		c.mutex.Unlock()
	}
	return len(r.copyCounts), errors.Join(err, nodeErrors, c.forgetDeletedMatches(ctx, r.deleted))
}

func (r *reconciliation) compareEntries(ctx context.Context, entries []nodeapi.InventoryEntry) error {
	matches, err := r.Store.FindMatches(ctx, listKeys(entries)...)
	if err != nil {
		return err
	}
	for index, entry := range entries {
		r.copyCounts[entry.Match]++
		match := matches[index]
		stored, held, isSchedule := match, entry.Summary.Record, entry.Match.IsScheduleKey()
		switch {
		case match.Revision == 0 || match.State == protocol.MatchDeleted,
			isSchedule && (held == nil || held.RecordVersion != match.RecordVersion || hasDivergedCopy(&match.MatchRecord, []nodeapi.Replica{entry.Replica})),
			!isSchedule && mergeCopies(&match, nil, []nodeapi.Replica{entry.Replica}):
			r.differences[entry.Match] = true
		case stored.RecordVersion > 0 && stored.IsConfirmed() && slices.Contains(stored.ListHolders(), entry.Node) &&
			(held == nil || held.RecordVersion < stored.RecordVersion):
			r.queueCopy([]string{entry.Node}, stored.MatchRecord)
		}
	}
	return nil
}

// scanRecords finds the records whose copies a deletion may have replaced with tombstones, and the unconfirmed ones.
func (r *reconciliation) scanRecords(ctx context.Context) error {
	for after := ""; ; {
		matches, next, err := r.Store.ScanMatches(ctx, after, scanPageSize)
		for _, match := range matches {
			if match.State == protocol.MatchDeleted {
				r.deleted = append(r.deleted, deletedRecord{match.Key(), match.Revision})
			} else if key := match.Key().FormatScheduleKey(); match.State == protocol.MatchScheduled && match.Incarnation != "" {
				if r.hasPendingNodes || r.copyCounts[key] < len(r.listScheduleNodes(key)) {
					r.differences[key] = true
				}
			} else if len(match.Archives) > 0 && r.copyCounts[match.Key()] < nodeapi.Quorum || !match.IsConfirmed() {
				r.differences[match.Key()] = true
			}
		}
		if after = next; err != nil || after == "" {
			return err
		}
	}
}
