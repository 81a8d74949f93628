package catalog

import (
	"cmp"
	"context"
	"hash/fnv"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// A schedule has no archive nodes. Its copy is stored under cluster.MatchKey.FormatScheduleKey on any three, because
// an import asks them all. A tombstone under that key retires the copy once the match has started or was cancelled.

// queryConcurrency bounds the requests of findBroadcasts to one node.
const queryConcurrency = 32

// listScheduleNodes ranks the live archive nodes by a hash, so that all changes of one schedule reach the same nodes.
func (c *Catalog) listScheduleNodes(schedule cluster.MatchKey) (nodes []string) {
	for _, report := range c.ListArchives() {
		if report.Live {
			nodes = append(nodes, report.ID)
		}
	}
	getScore := func(node string) uint64 {
		hash := fnv.New64a()
		_, _ = hash.Write([]byte(node + string(schedule)))
		return hash.Sum64()
	}
	slices.SortFunc(nodes, func(first, second string) int { return cmp.Compare(getScore(first), getScore(second)) })
	return nodes[:min(len(nodes), nodeapi.ReplicaCount)]
}

// newScheduleCopy returns what archive nodes store of schedule. The deleted state stands for its tombstone.
func newScheduleCopy(schedule cluster.MatchRecord) cluster.MatchRecord {
	schedule.Incarnation = schedule.Key().FormatScheduleKey()
	return schedule
}

// StoreSchedule returns nil once two archive nodes, or all if the cluster has fewer, have the schedule or its cancellation.
func (c *Catalog) StoreSchedule(ctx context.Context, schedule cluster.MatchRecord) error {
	if schedule.Incarnation == "" { // it has no schedule key
		return nil
	}
	_, err := c.storeOnQuorum(ctx, c.listScheduleNodes(schedule.Key()), len(c.ListArchives()), newScheduleCopy(schedule))
	return err
}

// findBroadcasts returns, for the schedule keys among keys, the latest broadcast that a node holds, deleted or not. A schedule
// of the backup moves to that key. It removes the nodes that fail from b, so that the import does not wait for them again.
func (b *importBatch) findBroadcasts(ctx context.Context, keys []cluster.MatchKey) (broadcasts []cluster.MatchKey) {
	ctx, cancel := b.limitDuration(ctx)
	defer cancel()
	var mutex sync.Mutex
	latest := map[cluster.MatchKey]cluster.MatchKey{}
	callNodes(b, func(node string) (any, error) {
		queries, ctx := errgroup.WithContext(ctx)
		queries.SetLimit(queryConcurrency)
		for _, key := range keys {
			if !key.IsScheduleKey() || ctx.Err() != nil {
				continue
			}
			queries.Go(func() error { // the prefix includes the schedule's own key, under which old data has its broadcast
				page, err := b.Nodes.ListInventory(ctx, node, nodeapi.InventoryQuery{Prefix: string(key.StreamKey())})
				mutex.Lock()
				defer mutex.Unlock()
				for _, entry := range page.Entries {
					if entry.Match != key && entry.Match.StreamKey() == key.StreamKey() {
						latest[key] = max(latest[key], entry.Match) // the import finds any other broadcast by itself
					}
				}
				return err
			})
		}
		return nil, queries.Wait()
	})
	b.nodes = slices.DeleteFunc(b.nodes, func(target comparison) bool { return slices.Contains(b.failedNodes, target.node) })
	b.startedSchedules = map[cluster.MatchKey]bool{}
	for key, broadcast := range latest {
		broadcasts, b.startedSchedules[key] = append(broadcasts, broadcast), true
		if saved, isInBackup := b.backup[key]; isInBackup {
			delete(b.backup, key)
			if _, hasBroadcast := b.backup[broadcast]; !hasBroadcast {
				b.backup[broadcast] = saved
			}
		}
	}
	return broadcasts
}

// importSchedules is importPage for schedule keys. It follows the import of their broadcasts.
func (b *importBatch) importSchedules(ctx context.Context, keys []cluster.MatchKey) (conflicts map[string]bool, err error) {
	ids := make([]string, len(keys))
	for index, key := range keys {
		ids[index] = key.Name()
	}
	owners, err := b.Store.GetMatches(ctx, ids...)
	if err != nil {
		return nil, err
	}
	changesByName, stale := map[string][]store.Match{}, staleKeys{}
	replicasByIndex := b.listReplicas(ctx, keys)
	answers := b.findStored(ctx, keys, func(index int) bool {
		return b.mayHaveBroadcast(keys[index], &owners[index], replicasByIndex[index])
	})
	for index, replicas := range replicasByIndex {
		key, match := keys[index], owners[index]
		if changes := changesByName[key.Name()]; len(changes) > 0 {
			match = changes[0]
		}
		_, isInBackup := b.backup[key]
		isMissing := match.State == ""
		if isInBackup && isMissing {
			if err := b.checkNodesAnswered(key); err != nil {
				return nil, err
			}
		}
		if b.mayHaveBroadcast(key, &match, replicas) {
			if isResolved, err := b.importStoredSchedule(ctx, key, &match, replicas, answers[index], stale); err != nil {
				return nil, err
			} else if isResolved {
				continue
			}
		}
		completesBroadcast := completeBroadcast(key, &match, replicas)
		if completesBroadcast || b.resolveSchedule(key, &match, replicas) {
			changesByName[key.Name()] = []store.Match{match}
		} else if match.State == protocol.MatchScheduled && match.Key() == key.StreamKey() {
			b.refreshScheduleCopies(match.MatchRecord, replicas)
		}
		// The write of a completed broadcast can fail, so only a later import deletes the copies of its schedule.
		if !completesBroadcast && (match.State != protocol.MatchScheduled || match.Key() != key.StreamKey()) {
			stale.addCopies(key, replicas)
		}
		if isInBackup {
			b.countRestoredRecord(key, isMissing, match.State == protocol.MatchDeleted)
		}
	}
	b.deleteStaleCopies(ctx, stale)
	return b.writeChanges(ctx, changesByName)
}

// completeBroadcast gives match the fields of the latest of replicas, the copies of the schedule with key, if match is a
// broadcast of that schedule and was rebuilt without a record. The copy of a record that has started still overrides them.
func completeBroadcast(key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica) (isChanged bool) {
	if !match.IsStartsAtUnknown || match.Epoch == 0 || match.State == protocol.MatchDeleted || match.Key().StreamKey() != key.StreamKey() {
		return false
	}
	var schedule *cluster.MatchRecord
	for _, replica := range replicas {
		if held := replica.Summary.Record; held != nil && held.State == protocol.MatchScheduled {
			schedule = new(cluster.MergeRecords(*cmp.Or(schedule, held), *held))
		}
	}
	if schedule != nil {
		match.Title, match.StartsAt, match.IsStartsAtUnknown = schedule.Title, schedule.StartsAt, false
	}
	return schedule != nil
}

// refreshScheduleCopies updates the older ones of replicas, and adds copies until there are nodeapi.ReplicaCount.
func (b *importBatch) refreshScheduleCopies(schedule cluster.MatchRecord, replicas []nodeapi.Replica) {
	var nodes []string
	if len(replicas) < nodeapi.ReplicaCount {
		nodes = b.listScheduleNodes(schedule.Key())
	}
	for _, replica := range replicas {
		if held := replica.Summary.Record; held == nil || held.RecordVersion < schedule.RecordVersion {
			nodes = append(nodes, replica.Node)
		}
	}
	b.queueCopy(nodes, newScheduleCopy(schedule))
}

// resolveSchedule merges the copies of a schedule into match, the record that has its ID, unless that is another match.
func (b *importBatch) resolveSchedule(key cluster.MatchKey, match *store.Match, replicas []nodeapi.Replica) (isChanged bool) {
	saved, isInBackup := b.backup[key]
	isRetired := new(nodeapi.MergeSummaries(replicas)).Deleted
	if match.State == "" && !b.startedSchedules[key] && (isInBackup || !isRetired && len(replicas) > 0) {
		match.MatchRecord, isChanged = newUnknownRecord(key.StreamKey()), true
	} else if match.State != protocol.MatchScheduled || match.Key() != key.StreamKey() {
		return false
	}
	previous := match.MatchRecord
	if isInBackup && isChanged {
		match.MatchRecord = saved
	} else if isInBackup {
		match.MatchRecord = cluster.MergeRecords(match.MatchRecord, saved)
	}
	for _, replica := range replicas {
		if held := replica.Summary.Record; held != nil && match.IsStartsAtUnknown {
			match.MatchRecord = *held // even the version 0 of old data overrides the unknown record
		} else if held != nil {
			match.MatchRecord = cluster.MergeRecords(match.MatchRecord, *held)
		}
	}
	if match.Match, match.Incarnation = previous.Match, previous.Incarnation; isRetired && b.rulesOutBroadcasts() {
		match.ImportDeletion()
	}
	return isChanged || !isEqual(&match.MatchRecord, &previous) || hasDivergedCopy(&match.MatchRecord, replicas)
}

// rulesOutBroadcasts reports whether the nodes that have not answered are too few to hold a broadcast alone.
// Only then does the tombstone of a schedule without a broadcast mean that it was cancelled.
func (b *importBatch) rulesOutBroadcasts() bool {
	silent, answered := b.listArchiveIDs(isPresent), b.listAnsweredNodes()
	for _, report := range b.ListArchives() {
		silent = append(silent, report.ID)
	}
	slices.Sort(silent)
	return len(slices.DeleteFunc(slices.Compact(silent), func(node string) bool { return slices.Contains(answered, node) })) < nodeapi.Quorum
}

func (b *importBatch) checkNodesAnswered(key cluster.MatchKey) error {
	if failedNodes := slices.Compact(slices.Sorted(slices.Values(b.failedNodes))); len(failedNodes) >= nodeapi.Quorum {
		return protocol.Errorf(protocol.CodeUnavailable,
			"archive nodes %s did not answer whether the scheduled match %q was played or deleted: %v",
			strings.Join(failedNodes, ", "), key.Name(), b.nodeError)
	}
	return nil
}
