package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/replication"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// This file makes a testCluster stand in for etcd and the heartbeats, around the coordinators' real ledger driver.

// restartDriver drops the steps and the unsent records of the previous driver, if any, as a coordinator's restart does.
func (c *testCluster) restartDriver() {
	if c.stopDriver != nil {
		c.stopDriver()
	}
	ctx, cancel := context.WithCancel(context.Background())
	nodes := nodeapi.NewClient(func() *cluster.View {
		if ctx.Err() != nil {
			return &cluster.View{}
		}
		return c.getView()
	}, nil)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.coordinatorNodes = nodes
	c.driver = replication.NewDriver(replication.DriverConfig{
		Store: c, Nodes: c.coordinatorNodes, Sender: replication.NewSender(c.coordinatorNodes),
		ListArchives: c.listArchiveReports, ListOrigins: c.listOriginReports, ImportAnswers: c.importAnswers,
		GetRank: func() int { return 0 }, RequestTimeout: time.Hour, Logger: discardLogger,
	})
	var running sync.WaitGroup
	driver := c.driver
	running.Go(func() { driver.Run(ctx) })
	c.stopDriver = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		nodes.Close()
	})
	c.t.Cleanup(c.stopDriver)
}

func (c *testCluster) CheckWritable() error {
	if c.isDriverPaused.Load() {
		return errors.New("the driver is paused")
	}
	return nil
}

func (c *testCluster) ListStartedMatches() (matches []*store.LiveMatch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, match := range c.matches {
		if match.State == protocol.MatchLive || match.NeedsDecision() {
			matches = append(matches, &store.LiveMatch{Record: match})
		}
	}
	return matches
}

func (c *testCluster) PutMatch(_ context.Context, match store.Match) (store.Match, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.CheckWritable(); err != nil || c.matches[match.Match].Revision != match.Revision {
		return match, cmp.Or(err, store.ErrConflict)
	}
	return c.writeMatch(match.Match, match), nil
}

// writeMatch requires the mutex.
func (c *testCluster) writeMatch(id string, match store.Match) store.Match {
	if match.State == protocol.MatchEnded && !match.Ledgers.GetLast().IsClosing() {
		match.CloseLedger()
	}
	match.Match, match.RecordVersion, match.Revision = id, match.RecordVersion+1, match.Revision+1
	c.matches[id] = match
	if !c.isDriverPaused.Load() && match.State != protocol.MatchDeleted {
		c.driver.Sender.StoreRecord(match.ListHolders(), &match.MatchRecord)
		c.driver.Wake()
	}
	return match
}

func (c *testCluster) IsRemovedArchive(id string) bool {
	_, isRemoved := c.removedNodes.Load(id)
	return isRemoved
}

func (c *testCluster) importAnswers(ctx context.Context, match store.Match, replicas []nodeapi.Replica) error {
	match.MatchRecord = nodeapi.MergeRecord(match.MatchRecord, replicas)
	union := nodeapi.MergeSummaries(replicas)
	if !match.Decision.IsFinal() {
		match.Epoch = max(match.Epoch, union.GetLastEpoch(), match.Ledgers.GetLast().Epoch)
	}
	if union.Deleted {
		match.State = protocol.MatchDeleted
	}
	_, err := c.PutMatch(ctx, match)
	return err
}

// importFrom merges the answer of one node into the record of match m. It works while the driver is paused.
func (c *testCluster) importFrom(id string) {
	answer := testenv.Must(c.nodes[id].store.GetReplica("m"))(c.t)
	c.updateMatch("m", func(match *cluster.MatchRecord) { *match = nodeapi.MergeRecord(*match, []nodeapi.Replica{answer}) })
}

// listArchiveReports returns the report of the latest process of each node, unless it has stopped or isCutFromCatalog.
func (c *testCluster) listArchiveReports() (reports []membership.Report) {
	for _, value := range c.runningNodes.Range {
		if node := value.(*testNode); !node.isCutFromCatalog.Load() && !c.IsRemovedArchive(node.id) {
			member := node.store.GetMember()
			report := membership.Report{ReceivedAt: clock.Now()}
			report.ID, report.Live = node.id, true
			report.Load.Archive = &cluster.ArchiveHealth{Process: member.Process, Disk: member.Disk}
			reports = append(reports, report)
		}
	}
	return reports
}

// listOriginReports also looks the match up for each writer that cannot save, as an origin does.
func (c *testCluster) listOriginReports() []membership.Report {
	report := membership.Report{ReceivedAt: clock.Now()}
	report.Live = true
	for key := range c.reportingWriters.Range {
		w := key.(*testWriter)
		load := cluster.MatchLoad{Match: w.assignment.Match, Key: w.assignment.Key(), Publishing: true}
		if w.Describe(&load); load.AwaitsLedger || w.CheckQuorum() != nil {
			w.MergeReplicaSet(c.getMatch(load.Match).ReplicaSet)
		}
		report.Load.Matches = append(report.Load.Matches, load)
	}
	return []membership.Report{report}
}

// updateStoredMatch is a write of a coordinator. It works while the driver is paused, but then tells no node.
func (c *testCluster) updateStoredMatch(id string, update func(*store.Match)) store.Match {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	match := c.matches[id]
	update(&match)
	return c.writeMatch(id, match)
}

func (c *testCluster) updateMatch(id string, update func(*cluster.MatchRecord)) {
	c.updateStoredMatch(id, func(match *store.Match) { update(&match.MatchRecord) })
}

func (c *testCluster) getMatch(id string) cluster.MatchRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.matches[id].MatchRecord
}

// grantEpoch creates a match on nodeIDs or replaces its epoch. It opens a ledger if two of its nodes are reporting.
func (c *testCluster) grantEpoch(id string, timestampBase time.Duration) cluster.Assignment {
	processes := replication.ListProcesses(clock.Now(), c.listArchiveReports())
	return c.updateStoredMatch(id, func(match *store.Match) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchLive, false, time.Time{}
		match.TimestampBase, match.ClosingEpoch = protocol.ToMicroseconds(timestampBase), 0
		if match.Epoch++; match.Epoch == 1 {
			match.Archives = nodeIDs
		}
		processes.OpenLedger(&match.MatchRecord)
	}).Assignment
}

// fenceEpoch is the first step of a takeover. The driver then leaves the match alone until grantEpoch.
func (c *testCluster) fenceEpoch(id string) (last protocol.Microseconds, err error) {
	for err = store.ErrConflict; errors.Is(err, store.ErrConflict); {
		last, err = c.driver.FenceEpoch(c.t.Context(), c.updateStoredMatch(id, func(match *store.Match) {
			match.CloseLedger()
			match.ClosingEpoch = match.Epoch
		}))
	}
	return last, err
}

// recordEnd records an End of match m that no node may hold.
func (c *testCluster) recordEnd(last uint32) { c.recordEndOf("m", last) }

func (c *testCluster) recordEndOf(id string, last uint32) {
	c.updateMatch(id, func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt, match.LastSequence = protocol.MatchEnded, false, time.Now(), last
	})
}

func (c *testCluster) recordInterruption(id string) {
	c.updateMatch(id, func(match *cluster.MatchRecord) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, time.Now()
	})
}

// recordResumption makes an interrupted match live in the same epoch. It opens a ledger if two nodes are reporting.
func (c *testCluster) recordResumption(id string) cluster.Assignment {
	processes := replication.ListProcesses(clock.Now(), c.listArchiveReports())
	return c.updateStoredMatch(id, func(match *store.Match) {
		match.State, match.Abandoned, match.EndedAt = protocol.MatchLive, false, time.Time{}
		processes.OpenLedger(&match.MatchRecord)
	}).Assignment
}

// replaceNode makes added take the place of retiring in a match.
func (c *testCluster) replaceNode(id, retiring, added string) {
	c.updateMatch(id, func(match *cluster.MatchRecord) {
		match.Archives = slices.Clone(match.Archives)
		match.Archives[slices.Index(match.Archives, retiring)] = added
		match.RetiringArchives, match.Version = append(slices.Clip(match.RetiringArchives), retiring), match.Version+1
	})
}

// removeNode removes a node from the cluster, and gives its place in a match to added.
func (c *testCluster) removeNode(id, removed, added string) {
	c.removedNodes.Store(removed, nil)
	c.updateMatch(id, func(match *cluster.MatchRecord) {
		match.Archives, match.Version = slices.Clone(match.Archives), match.Version+1
		match.Archives[slices.Index(match.Archives, removed)] = added
	})
}

// restoreRecord puts an earlier record back, as a restore of the coordinators does. It tells no node.
func (c *testCluster) restoreRecord(earlier cluster.MatchRecord) {
	c.stopDriver()
	defer c.restartDriver()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.matches[earlier.Match] = store.Match{MatchRecord: earlier, Revision: c.matches[earlier.Match].Revision + 1}
}

// addHolder does what an import does that finds further frames of a match on node.
func (c *testCluster) addHolder(id, node string) {
	c.updateMatch(id, func(match *cluster.MatchRecord) {
		match.RetiringArchives, match.Version = append(slices.Clip(match.RetiringArchives), node), match.Version+1
	})
}

// waitForDecision waits until every ledger of a match but the last is decided, the last of a
// live match names the reporting processes, and each of ids has stored that record.
func (c *testCluster) waitForDecision(id string, ids ...string) (match cluster.MatchRecord) {
	c.t.Helper()
	testenv.WaitUntil(c.t, testTimeout, func() error {
		match = c.getMatch(id)
		last := match.Ledgers.GetLast()
		for _, report := range c.listArchiveReports() {
			isVoting := match.State == protocol.MatchLive && slices.Contains(match.Archives, report.ID)
			if isVoting && !last.IsVoter(report.ID, report.Load.Archive.Process) {
				return fmt.Errorf("%s is no voter of %+v", report.ID, last)
			}
		}
		if match.NeedsDecision() {
			return fmt.Errorf("the undecided ledgers are %+v", match.Ledgers)
		}
		for _, node := range ids {
			if held, _ := c.nodes[node].store.GetSummary(match.Key()); held.Record == nil || held.Record.RecordVersion < match.RecordVersion {
				return fmt.Errorf("%s has the record %+v; expected version %d", node, held.Record, match.RecordVersion)
			}
		}
		return nil
	})
	return match
}

// waitForCopies is waitForDecision, and also waits until each of ids holds the decided frames.
func (c *testCluster) waitForCopies(id string, ids ...string) {
	c.t.Helper()
	match := c.waitForDecision(id, ids...)
	for _, node := range ids {
		testenv.WaitUntil(c.t, testTimeout, func() error {
			held, err := c.nodes[node].store.GetSummary(match.Key())
			for _, epoch := range match.Decision.Epochs {
				if absent := epoch.Frames.Subtract(held.GetEpoch(epoch.Epoch).Frames); len(absent) > 0 {
					return fmt.Errorf("%s lacks the frames %v of epoch %d", node, absent, epoch.Epoch)
				}
			}
			return err
		})
	}
}

// nodeCatalog is the catalog as one archive process reaches it.
type nodeCatalog struct {
	*testCluster
	node  string
	isCut atomic.Bool
}

func (c *nodeCatalog) ListCurrentMatches(context.Context) (membership.MatchPage, error) {
	page, err := c.listMatches()
	page.Records = slices.DeleteFunc(page.Records, func(match cluster.MatchRecord) bool {
		return match.State != protocol.MatchLive && !match.NeedsDecision()
	})
	return page, err
}

// ListArchiveMatches returns an empty page first, as a coordinator may.
func (c *nodeCatalog) ListArchiveMatches(_ context.Context, _, after string) (membership.MatchPage, error) {
	if c.isSweepDown.Load() {
		return membership.MatchPage{}, errors.New("the list of all matches is unavailable")
	} else if after == "" {
		return membership.MatchPage{Next: "-"}, nil
	}
	return c.listMatches()
}

// listMatches knows no end of a log, so no rollback is detected.
func (c *nodeCatalog) listMatches() (page membership.MatchPage, err error) {
	if c.isCatalogDown.Load() || c.isCut.Load() {
		return page, errors.New("no coordinator answers")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, match := range c.matches {
		if slices.Contains(match.ListStoringNodes(), c.node) {
			page.Records = append(page.Records, match.MatchRecord)
		}
	}
	return page, nil
}
