package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// copyInterval lets one request carry the changes of many matches.
	copyInterval = 100 * time.Millisecond
	// maxQueuedCopies bounds the memory for one node. A reconciliation finds the copies that were dropped.
	maxQueuedCopies = 50_000
)

// copyQueue holds the latest record of each key that one archive node has yet to store.
type copyQueue struct {
	records   map[cluster.MatchKey]cluster.MatchRecord
	isSending bool
}

// CopyRecord implements store.Config.OnWrite. It queues match for its archive nodes, and retires the copy of a schedule that it has replaced.
func (c *Catalog) CopyRecord(match store.Match, previousSchedule cluster.MatchKey) {
	isScheduled := match.State == protocol.MatchScheduled
	if previousSchedule.Name() != string(previousSchedule) && (!isScheduled || previousSchedule != match.Key()) {
		retired := cluster.MatchRecord{State: protocol.MatchDeleted, RecordVersion: match.RecordVersion}
		retired.Incarnation = previousSchedule
		c.queueCopy(c.listScheduleNodes(previousSchedule), newScheduleCopy(retired))
	}
	if isScheduled && match.Incarnation != "" {
		c.queueCopy(c.listScheduleNodes(match.Key()), newScheduleCopy(match.MatchRecord))
	} else if match.State != protocol.MatchDeleted && match.IsConfirmed() {
		c.queueCopy(match.ListHolders(), match.MatchRecord)
	}
}

func (c *Catalog) queueCopy(nodes []string, match cluster.MatchRecord) {
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	for _, node := range nodes {
		if c.queues[node] == nil {
			c.queues[node] = &copyQueue{records: map[cluster.MatchKey]cluster.MatchRecord{}}
		}
		records := c.queues[node].records
		if queued, isQueued := records[match.Key()]; isQueued {
			records[match.Key()] = cluster.MergeRecords(queued, match)
		} else if len(records) < maxQueuedCopies {
			records[match.Key()] = match
		}
	}
}

// sendCopies empties the queues until ctx ends. A slow node delays no other.
func (c *Catalog) sendCopies(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	for wait.Sleep(ctx, copyInterval) == nil {
		c.startCopies(ctx, &requests)
	}
}

// startCopies drops the queue of a node that is down, because its return starts a reconciliation.
func (c *Catalog) startCopies(ctx context.Context, requests *sync.WaitGroup) {
	reports := c.ListArchives()
	c.queueMutex.Lock()
	defer c.queueMutex.Unlock()
	for node, queue := range c.queues {
		if queue.isSending {
			continue
		}
		isLive := slices.ContainsFunc(reports, func(report membership.Report) bool { return report.ID == node && report.Live })
		if !isLive || len(queue.records) == 0 {
			delete(c.queues, node)
			continue
		}
		records := slices.Collect(maps.Values(queue.records))
		queue.records, queue.isSending = map[cluster.MatchKey]cluster.MatchRecord{}, true
		requests.Go(func() {
			if unsent := c.sendBatches(ctx, node, records); len(unsent) > 0 && wait.Sleep(ctx, time.Second) == nil {
				for _, match := range unsent {
					c.queueCopy([]string{node}, match)
				}
			}
			c.queueMutex.Lock()
			defer c.queueMutex.Unlock()
			queue.isSending = false
		})
	}
}

// sendBatches submits few records at a time, because fences share the sender.
func (c *Catalog) sendBatches(ctx context.Context, node string, records []cluster.MatchRecord) (unsent []cluster.MatchRecord) {
	unsent = records
	for batch := range slices.Chunk(records, nodeapi.MaxBatchSize) {
		if _, err := c.storeCopies(ctx, node, batch); err != nil {
			c.Logger.Debug("cannot copy match records to an archive node yet", "archive", node, "error", err)
			break
		}
		unsent = unsent[len(batch):]
	}
	return unsent
}

// storeCopies stores a tombstone for each deleted record, and returns the replicas of the others.
func (c *Catalog) storeCopies(ctx context.Context, node string, records []cluster.MatchRecord) (replicas []nodeapi.Replica, err error) {
	var deletedKeys []cluster.MatchKey
	var others []cluster.MatchRecord
	for _, match := range records {
		if match.State == protocol.MatchDeleted {
			deletedKeys = append(deletedKeys, match.Key())
		} else {
			others = append(others, match)
		}
	}
	if len(deletedKeys) > 0 {
		err = c.Nodes.StoreTombstones(ctx, node, deletedKeys)
	}
	if len(others) > 0 && err == nil {
		replicas, err = c.Nodes.StoreRecords(ctx, node, others)
	}
	return replicas, err
}

// StoreRecord returns match, merged with the copies of two of its archive nodes once they have stored it.
func (c *Catalog) StoreRecord(ctx context.Context, match cluster.MatchRecord) (cluster.MatchRecord, error) {
	replicas, err := c.storeOnQuorum(ctx, match.Archives, len(match.Archives), match)
	merged := nodeapi.MergeRecord(match, replicas)
	merged.KeepVersion = max(merged.KeepVersion, nodeapi.MergeSummaries(replicas).Manifest.KeepVersion)
	return merged, err
}

// storeOnQuorum returns once nodeapi.Quorum of nodes have stored match. nodeCount also counts those that are down,
// and replaces the quorum if it is lower.
func (c *Catalog) storeOnQuorum(
	ctx context.Context, nodes []string, nodeCount int, match cluster.MatchRecord,
) (replicas []nodeapi.Replica, err error) {
	responses := make(chan nodeapi.Response[[]nodeapi.Replica], len(nodes))
	for _, node := range nodes {
		go func() {
			body, err := c.storeCopies(context.WithoutCancel(ctx), node, []cluster.MatchRecord{match})
			responses <- nodeapi.Response[[]nodeapi.Replica]{Body: body, Err: err}
		}()
	}
	var failures []error
	for index := 0; index-len(failures) < min(nodeapi.Quorum, nodeCount); index++ {
		if index == len(nodes) {
			return nil, protocol.Errorf(protocol.CodeUnavailable,
				"too few archive nodes have stored the change, which may still be in force; repeat it (%v)",
				cmp.Or(errors.Join(failures...), errors.New("the others are down")))
		}
		if response := <-responses; response.Err != nil {
			failures = append(failures, response.Err)
		} else {
			replicas = append(replicas, response.Body...)
		}
	}
	return replicas, nil
}
