// Package replication is a coordinator's part of the archive. The Driver opens, fences and decides ledgers. The Auditor
// compares the copies of every match, moves matches away from removed, decommissioned and slow nodes, and applies
// retention. Every write is a compare-and-swap, so all coordinators run both. See internal/archive/README.md.
package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// pollInterval is also how long the nodes must be unchanged before an audit. That lets origins
	// disconnect from a removed node, and lets grants that had chosen it commit.
	pollInterval = membership.HeartbeatInterval
	// pausePerMatch limits a coordinator to reading 1,000 matches per second on average. pausePerCopy is for the survey.
	pausePerMatch = time.Millisecond
	pausePerCopy  = 5 * time.Microsecond
	// writeConcurrency lets raft batch writes without crowding out grants.
	writeConcurrency = 32
	// maxNamedMatches bounds the match IDs in a status or an error.
	maxNamedMatches = 10
)

// Config configures an Auditor. Every field is required.
type Config struct {
	Store  *store.Store
	Nodes  *nodeapi.Client
	Sender *Sender
	// GetRank counts the working coordinators that precede this one.
	GetRank func() int
	// ListArchives returns the archive nodes that were not removed, in a stable order.
	ListArchives func() []membership.Report
	// ListOrigins returns the origins whose reports are recent.
	ListOrigins func() []cluster.NodeStatus
	// IsImporting reports whether archive nodes may hold matches without a record.
	IsImporting func() bool
	// ListUncomparedNodes returns the archive nodes whose matches may have no record, live or not.
	ListUncomparedNodes func() []string
	// ChooseArchive returns the best of candidates to join the nodes of match.
	ChooseArchive func(candidates []cluster.NodeStatus, match cluster.Assignment) string
	// ExpireMatch returns store.ErrConflict if the record has another revision.
	ExpireMatch func(context.Context, Expiry) error
	Logger      *slog.Logger
}

// Auditor is safe for concurrent use.
type Auditor struct {
	Config
	latest atomic.Pointer[audit]
	// expiryMutex is locked while the deletions of one audit run.
	expiryMutex    sync.Mutex
	expiryWarnedAt time.Time // guarded by expiryMutex
	// closingMutex is locked while closeLegacyMatches runs.
	closingMutex sync.Mutex
}

// audit is one count of all matches. It is immutable once it is Auditor.latest.
type audit struct {
	planner
	nodeStates string
	startedAt  time.Duration
	status     cluster.ReplicationStatus
	// hasUnansweredCopies is true if a live node did not answer, so that status is unknown.
	hasUnansweredCopies bool
}

// formatNodeStates returns a value that changes with every event that can invalidate an audit.
func (a *Auditor) formatNodeStates() string {
	var states strings.Builder
	fmt.Fprintln(&states, a.Store.LoadCount(), a.IsImporting())
	for _, report := range a.ListArchives() {
		fmt.Fprintln(&states, report.ID, report.Instance, report.Live, report.Ready, report.Decommissioning, a.Store.IsRemovedArchive(report.ID))
	}
	return states.String()
}

// GetStatus returns nil unless an audit has run entirely since the last change to an archive node,
// and every live node has answered it.
func (a *Auditor) GetStatus() *cluster.ReplicationStatus {
	latest := a.latest.Load()
	if latest == nil || latest.hasUnansweredCopies || latest.nodeStates != a.formatNodeStates() || a.IsImporting() || !a.Store.HasQuorum() {
		return nil
	}
	status := latest.status
	status.AgeSeconds = int((clock.Now() - latest.startedAt).Seconds())
	return &status
}

// Run repeats the audit until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	defer a.expiryMutex.Lock() // waits for the deletions
	defer a.closingMutex.Lock()
	var nodeStates string
	var dueAt time.Duration
	for wait.Sleep(ctx, pollInterval) == nil {
		if current := a.formatNodeStates(); current != nodeStates {
			nodeStates, dueAt = current, 0
		} else if clock.Now() >= dueAt && a.Store.HasQuorum() {
			pause, err := a.auditMatches(ctx, nodeStates)
			if dueAt = clock.Now() + pause; err != nil && ctx.Err() == nil && !errors.Is(err, store.ErrIndexLoading) {
				logLimiter.Do(func() { a.Logger.Warn("the audit of the archive is incomplete", "error", err) })
			}
		}
	}
}

func (a *Auditor) listRemovedNodes() map[string]bool {
	removed := map[string]bool{}
	for id, stored := range a.Store.ListNodes() {
		removed[id] = stored.Removed
	}
	return removed
}

func (a *Auditor) newAudit(nodeStates string) *audit {
	current := &audit{nodeStates: nodeStates, startedAt: clock.Now()}
	reports := a.ListArchives()
	current.planner = planner{
		processes: ListProcesses(current.startedAt, reports), removed: a.listRemovedNodes(), decommissioning: map[string]bool{},
		chooseArchive: a.ChooseArchive,
	}
	current.status.Decommissions = map[string]*cluster.DecommissionProgress{}
	for _, report := range reports {
		if current.archives = append(current.archives, report.NodeStatus); report.Decommissioning {
			current.decommissioning[report.ID], current.status.Decommissions[report.ID] = true, &cluster.DecommissionProgress{}
		}
	}
	return current
}

// auditMatches returns the pause that limits its share of the time.
func (a *Auditor) auditMatches(ctx context.Context, nodeStates string) (pause time.Duration, err error) {
	current, failedNodes := a.newAudit(nodeStates), map[string]bool{}
	nodes, err := a.surveyNodes(ctx, current.removed, failedNodes)
	if err != nil {
		a.latest.Store(nil)
		return 0, err
	}
	for id, progress := range current.status.Decommissions {
		if result := nodes.Results[id]; result != nil {
			progress.ByteCount = result.FrameBytes // countMatch corrects it for the matches that it reads
		}
	}
	usages := newRetention(current.archives)
	var writes errgroup.Group
	writes.SetLimit(writeConcurrency)
	pause, hasLegacyMatches, hasMoved := time.Duration(nodes.CountCompared())*pausePerCopy, false, false
	err = a.visitMatches(ctx, current.selectMatches(nodes).listIDs(), current.removed, failedNodes, selectAll, func(match store.Match, copies *matchCopies) {
		pause += pausePerMatch
		next, planError := current.planReplicaSet(copies, "")
		if current.countMatch(copies, planError); match.State == protocol.MatchLive { // its nodes may hold its end
			usages.addMatch(copies, match.Revision, match.EndMark)
		}
		hasLegacyMatches, hasMoved = hasLegacyMatches || needsClosingLedger(&match), hasMoved || next.Version > match.Version
		a.startMove(ctx, &writes, current, match, next)
	})
	for _, progress := range current.status.Decommissions {
		progress.ByteCount = max(progress.ByteCount, 0)
	}
	if hasMoved {
		pause = 0
	}
	if hasLegacyMatches && !a.IsImporting() && a.GetRank() == 0 && a.closingMutex.TryLock() {
		go func() {
			defer a.closingMutex.Unlock()
			if err := a.closeLegacyMatches(ctx, nodes.Snapshot); err != nil && ctx.Err() == nil {
				a.Logger.Warn("cannot decide all matches of an earlier release yet", "error", err)
			}
		}()
	}
	for _, node := range current.archives {
		if err == nil && node.Decommissioning && node.IsAvailable() && current.status.Decommissions[node.ID].MatchCount == 0 {
			err = a.copyTombstones(ctx, node.ID, current)
		}
	}
	if err != nil {
		a.latest.Store(nil)
		return pause, errors.Join(err, writes.Wait())
	}
	current.hasUnansweredCopies = len(a.listSilentNodes(failedNodes)) > 0
	a.latest.Store(current)
	// A deletion can wait seconds for evidence, which must not delay the next audit.
	if len(usages) > 0 && a.expiryMutex.TryLock() {
		go func() {
			defer a.expiryMutex.Unlock()
			if err := a.runRetention(ctx, usages, nodes); err != nil && ctx.Err() == nil && time.Since(a.expiryWarnedAt) > time.Minute {
				a.expiryWarnedAt = time.Now()
				a.Logger.Warn("retention cannot delete a match yet", "error", err)
			}
		}()
	}
	return pause, writes.Wait()
}

func (a *audit) countMatch(m *matchCopies, planError error) {
	if m.countComplete() < nodeapi.ReplicaCount {
		a.status.UnderReplicatedCount++
	}
	if m.doubt == nil && m.hasLostFrames() {
		if a.status.LostCount++; a.status.LostCount <= maxNamedMatches {
			a.status.LostMatches = append(a.status.LostMatches, m.Match)
		}
	}
	for _, node := range m.ListHolders() {
		if progress := a.status.Decommissions[node]; progress != nil {
			progress.MatchCount++
			if progress.ByteCount += m.countUncopiedBytes(node); slices.Contains(m.Archives, node) {
				progress.ByteCount -= m.getReplica(node).Summary.FrameBytes
			}
			if planError != nil && progress.Error == "" {
				progress.Error = fmt.Sprintf("match %s: %v", m.Match, planError)
			}
		}
	}
}
