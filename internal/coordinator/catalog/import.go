package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// importBatch makes the records of some matches agree with all their copies on nodes.
type importBatch struct {
	*Catalog
	nodes       []comparison
	nodeTimeout time.Duration
	// backup holds the records of a restore, by the keys that they have on the nodes.
	backup map[cluster.MatchKey]cluster.MatchRecord

	// startedSchedules holds the schedule keys of which a node has a broadcast, or its tombstone.
	startedSchedules map[cluster.MatchKey]bool

	nodeError    error // the first failure of a node
	objectError  error // the first failure of the object store
	failedNodes  []string
	writtenCount atomic.Int64
	// isMissingByKey says whether etcd lacked a record of backup before this batch wrote anything.
	isMissingByKey map[cluster.MatchKey]bool
	// isDeletedByKey says whether the match of a record of backup is deleted.
	isDeletedByKey map[cluster.MatchKey]bool
}

// importKeys starts with the newest match, so live matches return first, and the newest of
// several incarnations gets their ID. It fails only if etcd does.
func (b *importBatch) importKeys(ctx context.Context, keys []cluster.MatchKey) (err error) {
	keys = append(keys, b.findBroadcasts(ctx, keys)...)
	slices.SortFunc(keys, func(first, second cluster.MatchKey) int {
		return cmp.Or(second.CreatedAt().Compare(first.CreatedAt()), cmp.Compare(first, second))
	})
	keys = slices.Compact(keys)
	scheduleKeys := slices.DeleteFunc(slices.Clone(keys), func(key cluster.MatchKey) bool { return !key.IsScheduleKey() })
	if err = importPages(ctx, slices.DeleteFunc(keys, cluster.MatchKey.IsScheduleKey), b.importPage); err == nil {
		err = importPages(ctx, scheduleKeys, b.importSchedules)
	}
	if count := b.writtenCount.Load(); count > 0 {
		b.importedCount.Add(count)
		b.Logger.Warn("imported match records that were missing or outdated", "match_count", count, "from_backup", b.backup != nil)
	}
	return err
}

// pageImporter returns the names whose keys must be imported again, or store.ErrConflict if all must.
type pageImporter func(context.Context, []cluster.MatchKey) (conflicts map[string]bool, err error)

func importPages(ctx context.Context, keys []cluster.MatchKey, importPage pageImporter) error {
	for page := range slices.Chunk(keys, nodeapi.MaxBatchSize) {
		for len(page) > 0 {
			if conflicts, err := importPage(ctx, page); err == nil {
				page = slices.DeleteFunc(slices.Clone(page), func(key cluster.MatchKey) bool { return !conflicts[key.Name()] })
			} else if !errors.Is(err, store.ErrConflict) {
				return err
			}
		}
	}
	return nil
}

// importPage reads the records before the replicas, so a replica that is ahead of its record
// because of a concurrent change causes a conflict and no write.
func (b *importBatch) importPage(ctx context.Context, keys []cluster.MatchKey) (conflicts map[string]bool, err error) {
	matches, err := b.Store.FindMatches(ctx, keys...)
	if err != nil {
		return nil, err
	}
	changesByName, staleKeysByNode, holders := map[string][]store.Match{}, staleKeys{}, map[string]bool{}
	replicasByIndex := b.listReplicas(ctx, keys)
	for index, key := range keys {
		replicasByIndex[index] = b.removeOtherGrants(key, &matches[index], replicasByIndex[index])
	}
	answers := b.findStored(ctx, keys, func(index int) bool { return b.mayHaveMoved(keys[index], &matches[index], replicasByIndex[index]) })
	for index, key := range keys {
		match := matches[index]
		replicas, isResolved, err := b.importStored(ctx, key, &match, replicasByIndex[index], answers[index], staleKeysByNode)
		if err != nil {
			return nil, err
		} else if isResolved {
			continue
		}
		isChanged, err := b.resolveRecord(key, &match, replicas)
		if err != nil {
			return nil, err
		}
		if match.State == protocol.MatchDeleted {
			// Without a record, the next backup would take a schedule that was played and deleted for a lost one.
			isChanged = isChanged && (match.Revision != 0 || b.backup[key].State == protocol.MatchScheduled)
			staleKeysByNode.addCopies(key, replicas)
		} else if isChanged {
			for _, id := range match.ListHolders() {
				holders[id] = true
			}
		}
		if isChanged {
			changesByName[key.Name()] = append(changesByName[key.Name()], match)
		}
	}
	b.deleteStaleCopies(ctx, staleKeysByNode)
	if err := b.RegisterNodes(ctx, slices.Collect(maps.Keys(holders)), nil); err != nil {
		return nil, err
	}
	return b.writeChanges(ctx, changesByName)
}

// staleKeys holds, by node, the keys of deleted matches and retired schedules of which it has a copy.
type staleKeys map[string][]cluster.MatchKey

func (s staleKeys) addCopies(key cluster.MatchKey, replicas []nodeapi.Replica) {
	for _, replica := range replicas {
		if !replica.Summary.Deleted {
			s[replica.Node] = append(s[replica.Node], key)
		}
	}
}

func (b *importBatch) deleteStaleCopies(ctx context.Context, keysByNode staleKeys) {
	for node, keys := range keysByNode {
		b.nodeError = cmp.Or(b.nodeError, b.Nodes.StoreTombstones(ctx, node, keys))
	}
}

// resolveRecord makes match, which is zero if etcd lacks key, agree with replicas and the backup.
func (b *importBatch) resolveRecord(key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica) (isChanged bool, err error) {
	isMissing, wasConfirmed := match.Revision == 0, match.IsConfirmed()
	if isMissing {
		match.MatchRecord = newUnknownRecord(key)
	}
	saved, isInBackup := b.backup[key]
	if !isInBackup {
		isRebuilt := match.Epoch == 0
		if isChanged = mergeCopies(match, nil, replicas); isRebuilt && isChanged || !wasConfirmed {
			isChanged = b.confirmRecord(match, replicas) || isChanged
		}
		return isChanged, nil
	}
	if err := checkSavedEpoch(&saved, match.Epoch, replicas); err != nil {
		return false, err
	}
	if isMissing {
		match.Match, match.BackupKey = saved.Match, key
	}
	match.AnsweredNodes = nil // the operator has asked for the record
	isChanged = mergeCopies(match, &saved, replicas) || !wasConfirmed
	if isMissing && saved.RecordVersion == 0 { // or an older backup could return a StartsAt that was cleared
		match.IsStartsAtUnknown = false
	}
	b.countRestoredRecord(key, isMissing, match.State == protocol.MatchDeleted)
	return isChanged, nil
}

// confirmRecord updates match.AnsweredNodes. A confirmed deletion has reached all holders but one, so
// the answers of two holders rule it out, and so does the removal of those that could contradict the others.
func (b *importBatch) confirmRecord(match *store.Match, replicas []nodeapi.Replica) (isChanged bool) {
	answered := slices.Concat(match.AnsweredNodes, b.listAnsweredNodes())
	previousCount := len(match.AnsweredNodes)
	var answeredHolders []string
	for _, node := range match.ListHolders() {
		if slices.Contains(answered, node) {
			answeredHolders = append(answeredHolders, node)
		}
	}
	if len(answeredHolders) >= nodeapi.Quorum || len(b.listSilentHolders(match, answered)) < nodeapi.Quorum ||
		match.State == protocol.MatchDeleted {
		match.AnsweredNodes = nil
	} else {
		for _, replica := range replicas {
			answeredHolders = append(answeredHolders, replica.Node)
		}
		match.AnsweredNodes = slices.Compact(slices.Sorted(slices.Values(append(answeredHolders, match.AnsweredNodes...))))
	}
	return len(match.AnsweredNodes) != previousCount
}

// listSilentHolders returns the holders of match that are neither in answered nor removed.
func (c *Catalog) listSilentHolders(match *store.Match, answered []string) []string {
	return slices.DeleteFunc(match.ListHolders(), func(node string) bool {
		return slices.Contains(answered, node) || c.Store.IsRemovedArchive(node)
	})
}

func (b *importBatch) limitDuration(ctx context.Context) (context.Context, context.CancelFunc) {
	if b.nodeTimeout < nodeapi.ResponseTimeout { // each request has that timeout, and large summaries take several
		return context.WithTimeout(ctx, b.nodeTimeout)
	}
	return context.WithCancel(ctx)
}

// listReplicas returns the copies of each key that are not empty.
func (b *importBatch) listReplicas(ctx context.Context, keys []cluster.MatchKey) [][]nodeapi.Replica {
	ctx, cancel := b.limitDuration(ctx)
	defer cancel()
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
