package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// importBatch makes the records of some matches agree with all their copies on nodes.
type importBatch struct {
	*Catalog
	nodes       []comparison
	nodeTimeout time.Duration
	// backup supplies the records that etcd lacks, in place of the nodes.
	backup map[cluster.MatchKey]cluster.MatchRecord

	nodeError    error // the first failure of a node
	failedNodes  []string
	writtenCount atomic.Int64
	// isMissingByKey says whether etcd lacked a record of backup before this batch wrote anything.
	isMissingByKey map[cluster.MatchKey]bool
	// isDeletedByKey says whether the match of a record of backup is deleted.
	isDeletedByKey map[cluster.MatchKey]bool
}

// RestoreMatches adds those of records that etcd lacks and that were not deleted since.
// The archive nodes' later knowledge overrides a record.
func (c *Catalog) RestoreMatches(
	ctx context.Context, records []cluster.MatchRecord,
) (result cluster.RestoreResult, err error) {
	batch := importBatch{
		Catalog: c, nodes: c.listComparisons(), nodeTimeout: nodeapi.ResponseTimeout,
		backup:         map[cluster.MatchKey]cluster.MatchRecord{},
		isMissingByKey: map[cluster.MatchKey]bool{}, isDeletedByKey: map[cluster.MatchKey]bool{},
	}
	for _, match := range records {
		if err := cmp.Or(protocol.ValidateMatchID(match.Match), record.ValidateKey(match.Key())); err != nil {
			return result, err
		}
		hasStarted := match.Epoch > 0 && (match.State == protocol.MatchLive || match.State == protocol.MatchEnded)
		if isScheduled := match.Epoch == 0 && match.State == protocol.MatchScheduled; !hasStarted && !isScheduled || slices.Contains(match.ListHolders(), "") {
			return result, protocol.Errorf(protocol.CodeBadRequest, "the record of match %q needs an epoch and "+
				"the state live or ended, or else the state scheduled, and no empty node ID", match.Match)
		}
	}
	keys := batch.findBroadcastKeys(ctx, records)
	for index, match := range records {
		match.Incarnation = cmp.Or(keys[index], match.Incarnation)
		keys[index], batch.backup[match.Key()] = match.Key(), match
	}
	err = batch.importKeys(ctx, keys)
	for key, isMissing := range batch.isMissingByKey {
		switch {
		case batch.isDeletedByKey[key]:
			result.DeletedCount++
		case isMissing:
			result.RestoredCount++
		default:
			result.ExistingCount++
		}
	}
	return result, err
}

// importKeys starts with the newest match, so live matches return first, and the newest of
// several incarnations gets their ID. It fails only if etcd does.
func (b *importBatch) importKeys(ctx context.Context, keys []cluster.MatchKey) (err error) {
	slices.SortFunc(keys, func(first, second cluster.MatchKey) int {
		return cmp.Or(second.CreatedAt().Compare(first.CreatedAt()), cmp.Compare(first, second))
	})
	for page := range slices.Chunk(slices.Compact(keys), nodeapi.MaxBatchSize) {
		for err = store.ErrConflict; errors.Is(err, store.ErrConflict); {
			err = b.importPage(ctx, page)
		}
		if err != nil {
			break
		}
	}
	if count := b.writtenCount.Load(); count > 0 {
		b.importedCount.Add(count)
		b.Logger.Warn("imported match records that were missing or outdated", "match_count", count, "from_backup", b.backup != nil)
	}
	return err
}

// importPage reads the records before the replicas, so a replica that is ahead of its record
// because of a concurrent change causes store.ErrConflict and no write.
func (b *importBatch) importPage(ctx context.Context, keys []cluster.MatchKey) error {
	matches, err := b.Store.FindMatches(ctx, keys...)
	if err != nil {
		return err
	}
	changesByName, staleKeysByNode, holders := map[string][]store.Match{}, map[string][]cluster.MatchKey{}, map[string]bool{}
	for index, replicas := range b.listReplicas(ctx, keys) {
		key, match := keys[index], matches[index]
		replicas = b.removeOtherGrants(key, &match, replicas)
		isChanged, err := b.resolveRecord(ctx, key, &match, replicas)
		if err != nil {
			return err
		}
		if match.State == protocol.MatchDeleted {
			// Without a record, the next backup would take a schedule that was played and deleted for a lost one.
			isChanged = isChanged && (match.Revision != 0 || b.backup[key].State == protocol.MatchScheduled)
			for _, replica := range replicas {
				if !replica.Summary.Deleted {
					staleKeysByNode[replica.Node] = append(staleKeysByNode[replica.Node], key)
				}
			}
		} else if isChanged {
			for _, id := range match.ListHolders() {
				holders[id] = true
			}
		}
		if isChanged {
			changesByName[key.Name()] = append(changesByName[key.Name()], match)
		}
	}
	for node, staleKeys := range staleKeysByNode {
		b.nodeError = cmp.Or(b.nodeError, b.Nodes.StoreTombstones(ctx, node, staleKeys))
	}
	if err := b.RegisterNodes(ctx, slices.Collect(maps.Keys(holders))); err != nil {
		return err
	}
	return b.writeChanges(ctx, changesByName)
}

// resolveRecord makes match, which is zero if etcd lacks key, agree with replicas and the backup.
func (b *importBatch) resolveRecord(
	ctx context.Context, key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica,
) (isChanged bool, err error) {
	isMissing := match.Revision == 0
	if saved, isInBackup := b.backup[key]; isMissing && isInBackup {
		*match = newImportedMatch(saved, nil)
	} else if isMissing && len(replicas) > 0 {
		*match = newImportedMatch(nodeapi.RecoverRecord(key, replicas), replicas)
		match.IsStartsAtUnknown = true
	} else if isMissing {
		return false, nil
	}
	isChanged = updateRecord(match, replicas) || isMissing
	if b.backup == nil {
		return isChanged, nil
	}
	// The empty StartsAt of a started match may come from a rebuilt record, so only that of a schedule counts as cleared.
	if saved := b.backup[key]; match.IsStartsAtUnknown && (!saved.StartsAt.IsZero() || saved.State == protocol.MatchScheduled) {
		match.StartsAt, match.IsStartsAtUnknown, isChanged = saved.StartsAt, false, true
	}
	b.isDeletedByKey[key] = match.State == protocol.MatchDeleted
	if isMissing && match.State != protocol.MatchDeleted {
		// A disk may have been emptied while no record existed. updateRecord marks only a set that it changes.
		if len(match.Archives) > 0 && match.Version == b.backup[key].Version {
			match.Version++
			match.RecoveredVersion = match.Version
		}
		isMissing, err = b.prepareRestoredMatch(ctx, match, replicas)
		isChanged = isMissing
	}
	b.isMissingByKey[key] = b.isMissingByKey[key] || isMissing
	return isChanged, err
}

// listReplicas returns the copies of each key that are not empty.
func (b *importBatch) listReplicas(ctx context.Context, keys []cluster.MatchKey) [][]nodeapi.Replica {
	if b.nodeTimeout < nodeapi.ResponseTimeout { // each request has that timeout, and large summaries take several
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, b.nodeTimeout)
		defer cancel()
	}
	answers := callNodes(b, func(node string) ([]nodeapi.Replica, error) {
		return b.Nodes.ListReplicas(ctx, node, keys)
	})
	replicas := make([][]nodeapi.Replica, len(keys))
	for _, answer := range answers {
		for index, replica := range answer {
			if !replica.Summary.IsEmpty() {
				replicas[index] = append(replicas[index], replica)
			}
		}
	}
	return replicas
}

// RegisterNodes lists as down those archive nodes of ids that no coordinator has heard since etcd lost
// its data. They then count as uncompared. An operator can remove them, which gives their matches other nodes.
func (c *Catalog) RegisterNodes(ctx context.Context, ids []string) error {
	stored, heard := c.Store.ListNodes(), c.ListArchives()
	for _, id := range ids {
		if _, isStored := stored[id]; isStored || slices.ContainsFunc(heard, func(report membership.Report) bool { return report.ID == id }) {
			continue
		}
		err := c.Store.PutNode(ctx, store.Node{Node: cluster.Node{ID: id, Role: cluster.RoleArchive}})
		if err != nil && !errors.Is(err, store.ErrConflict) {
			return err
		}
	}
	return nil
}

// writeChanges writes the matches of one name in order.
func (b *importBatch) writeChanges(ctx context.Context, changesByName map[string][]store.Match) error {
	var group errgroup.Group
	group.SetLimit(writeConcurrency)
	for _, matches := range changesByName {
		group.Go(func() (err error) {
			for _, match := range matches {
				if match.Revision == 0 {
					err = b.Store.InsertMatch(ctx, match)
				} else {
					err = b.Store.CorrectMatch(ctx, match)
				}
				if err != nil {
					return err
				}
				b.writtenCount.Add(1)
			}
			return nil
		})
	}
	return group.Wait()
}
