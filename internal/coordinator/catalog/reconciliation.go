package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/matchindex"
	"tuvalo.example/spectator/internal/coordinator/survey"
	"tuvalo.example/spectator/protocol"
)

var (
	errNodesChanged     = errors.New("the live archive nodes have changed")
	errRebuiltElsewhere = errors.New("another coordinator has imported records since the survey")
)

// reconciliation finds the matches on which etcd and the archive nodes disagree. It reads only the copies that a survey leaves in doubt.
type reconciliation struct {
	*Catalog
	*survey.Survey
	differences map[cluster.MatchKey]bool
	// hasPendingNodes says that a node may hold the tombstone of a broadcast, which no survey lists, of any schedule.
	hasPendingNodes bool
	// readCount is the number of copies that were requested.
	readCount int
}

// runReconciliation imports what it can although some nodes fail. readCount measures its cost.
func (c *Catalog) runReconciliation(ctx context.Context) (readCount int, err error) {
	c.passMutex.Lock()
	defer c.passMutex.Unlock()
	for err = errRebuiltElsewhere; errors.Is(err, errRebuiltElsewhere); {
		readCount, err = c.reconcileOnce(ctx)
	}
	return readCount, err
}

func (c *Catalog) reconcileOnce(ctx context.Context) (readCount int, err error) {
	startedAt := time.Now()
	hasPendingNodes, live := len(c.ListPendingNodes()) > 0, c.listComparisons() // before the index, which may be of a later load
	snapshot, err := c.Store.ReadIndex(ctx)
	if err != nil {
		return 0, err
	}
	r := reconciliation{Catalog: c, Survey: survey.New(snapshot), differences: map[cluster.MatchKey]bool{}, hasPendingNodes: hasPendingNodes}
	batch := importBatch{Catalog: c, nodes: slices.Clone(live), nodeTimeout: nodeapi.ResponseTimeout}
	nodeErrors := r.AddNodes(ctx, c.Nodes, batch.listAnsweredNodes())
	batch.nodes = slices.DeleteFunc(batch.nodes, func(target comparison) bool {
		if err := r.compareNode(ctx, target.node); err != nil {
			nodeErrors = errors.Join(nodeErrors, err)
			delete(r.Results, target.node)
		}
		return r.Results[target.node] == nil
	})
	if len(r.differences) >= minRebuildSize && c.GetRank() > 0 &&
		c.waitForRebuild(ctx, snapshot, max(minProgressInterval, time.Since(startedAt))) {
		return 0, errRebuiltElsewhere
	}
	nodes := slices.Clone(batch.nodes)
	if err = errors.Join(r.checkUnsettled(ctx), r.checkSettled(ctx, live)); err == nil {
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
	return r.readCount + len(r.differences), errors.Join(err, nodeErrors, c.forgetDeletedMatches(ctx, snapshot.ListDeleted()))
}

// compareNode reads the pending copies of node, unless it has not answered the survey.
func (r *reconciliation) compareNode(ctx context.Context, node string) error {
	result := r.Results[node]
	if result == nil {
		return nil
	}
	var recorded []cluster.MatchKey
	for key := range result.Pending {
		if key.IsScheduleKey() || r.FindKey(key) != nil {
			recorded = append(recorded, key)
		} else {
			r.differences[key] = true // so that a rebuild does not read every copy twice
		}
	}
	for keys := range slices.Chunk(recorded, nodeapi.MaxBatchSize) {
		replicas, err := r.Nodes.ListReplicas(ctx, node, keys)
		if r.readCount += len(keys); err != nil {
			return err
		}
		var entries []nodeapi.InventoryEntry
		for index, replica := range replicas {
			if replica.Summary.Deleted {
				r.differences[keys[index]] = true
			} else if !replica.Summary.IsEmpty() {
				entries = append(entries, nodeapi.InventoryEntry{Match: keys[index], Replica: replica})
			}
		}
		if err := r.compareEntries(ctx, entries); err != nil {
			return err
		}
	}
	return nil
}

func (r *reconciliation) compareEntries(ctx context.Context, entries []nodeapi.InventoryEntry) error {
	matches, err := r.Store.FindMatches(ctx, listKeys(entries)...)
	if err != nil {
		return err
	}
	for index, entry := range entries {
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

// countCopies returns the number of nodes that have a copy of key, given the holders of a settled record.
func (r *reconciliation) countCopies(key cluster.MatchKey, holders []string) (count int) {
	for node, result := range r.Results {
		if isHeld, isPending := result.Pending[key]; isHeld || !isPending && slices.Contains(holders, node) {
			count++
		}
	}
	return count
}

// checkUnsettled finds the records whose copies a deletion may have replaced with tombstones, and the unconfirmed ones.
func (r *reconciliation) checkUnsettled(ctx context.Context) error {
	for page := range slices.Chunk(slices.Collect(r.ListUnsettled(0, cluster.ShardCount)), nodeapi.MaxBatchSize) {
		matches, err := r.Store.GetMatches(ctx, matchindex.ListIDs(page)...)
		if err != nil {
			return err
		}
		for _, match := range matches {
			switch scheduleKey := match.Key().FormatScheduleKey(); {
			case match.State == protocol.MatchDeleted:
			case match.State == protocol.MatchScheduled && match.Incarnation != "":
				if r.hasPendingNodes || r.countCopies(scheduleKey, nil) < len(r.listScheduleNodes(scheduleKey)) {
					r.differences[scheduleKey] = true
				}
			case len(match.Archives) > 0 && r.countCopies(match.Key(), nil) < nodeapi.Quorum || !match.IsConfirmed():
				r.differences[match.Key()] = true
			}
		}
	}
	return nil
}

// checkSettled looks on the other nodes for tombstones of the settled records that have fewer than two copies. It
// also finds those whose retired copies may be needed again. It gives up once more nodes than live can answer.
func (r *reconciliation) checkSettled(ctx context.Context, live []comparison) error {
	entries := r.ListPendingSettled()
	r.VisitSettled(0, func(nodes *matchindex.NodeSet) bool {
		answerCount := r.CountAnswers(nodes.Holders)
		return answerCount < nodeapi.Quorum && answerCount < len(r.Results)
	}, func(entry matchindex.Entry) bool {
		entries[entry] = true
		return true
	})
	keysByNode := map[string][]cluster.MatchKey{}
	for entry := range entries {
		if r.CountAnswers(entry.Nodes.Retired) > 0 && r.CountCompleteCopies(entry) == 0 {
			r.differences[entry.Key] = true
		} else if r.countCopies(entry.Key, entry.Nodes.Holders) < nodeapi.Quorum {
			for node := range r.Results {
				if !entry.Nodes.IsStoring(node) {
					keysByNode[node] = append(keysByNode[node], entry.Key)
				}
			}
		}
	}
	for node, allKeys := range keysByNode {
		for keys := range slices.Chunk(allKeys, nodeapi.MaxBatchSize) {
			if len(r.listComparisons()) > len(live) {
				return errNodesChanged
			}
			replicas, err := r.Nodes.ListReplicas(ctx, node, keys)
			if r.readCount += len(keys); err != nil {
				return err
			}
			for index, replica := range replicas {
				if replica.Summary.Deleted {
					r.differences[keys[index]] = true
				}
			}
		}
	}
	return nil
}
