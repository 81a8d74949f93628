package replication

import (
	"context"
	"maps"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
)

// The attempts of one query outlast any pause that leaves a node live.
const (
	maxQueryAttempts = 3
	queryRetryDelay  = 100 * time.Millisecond
)

// The delay before each further query of waitForCopies doubles, to 750 ms in all.
const (
	minCatchUpDelay = 50 * time.Millisecond
	maxCatchUpDelay = 400 * time.Millisecond
)

// queryReplicas is nodeapi.Client.QueryReplicas, but it repeats the query before it adds a live node to failedNodes.
func (a *Auditor) queryReplicas(ctx context.Context, matches []cluster.MatchRecord, failedNodes map[string]bool) [][]nodeapi.Replica {
	for attempt := 1; ; attempt++ {
		failed := maps.Clone(failedNodes)
		replicas := a.Nodes.QueryReplicas(ctx, matches, failed)
		hasNewFailure := len(a.listSilentNodes(failed)) > len(a.listSilentNodes(failedNodes))
		if !hasNewFailure || attempt == maxQueryAttempts || wait.Sleep(ctx, queryRetryDelay) != nil {
			maps.Copy(failedNodes, failed)
			return replicas
		}
	}
}

// listSilentNodes returns those of failedNodes that are live. Their copies are unknown, whereas a node that is down serves none.
func (a *Auditor) listSilentNodes(failedNodes map[string]bool) (silent []string) {
	for _, report := range a.ListArchives() {
		if report.Live && failedNodes[report.ID] {
			silent = append(silent, report.ID)
		}
	}
	return silent
}

// isLagging reports whether a node may lack frames or the decision only because they were in flight.
func (m *matchCopies) isLagging() bool {
	return m.doubt == nil && slices.ContainsFunc(m.Archives, func(node string) bool {
		replica := m.getReplica(node)
		return replica.Node != "" && !replica.IsRemoved && !m.isComplete(node) && (!m.Decision.IsFinal() || !m.storesDecision(&replica))
	})
}

// waitForCopies sets caughtUpNodes. A node that has stopped storing a live match then counts as incomplete.
// It first sends the record to each node that has missed its decision.
func (a *Auditor) waitForCopies(ctx context.Context, matches []*matchCopies, failedNodes map[string]bool) {
	matches = slices.Clone(matches)
	for _, m := range matches {
		for _, node := range m.Archives {
			if replica := m.getReplica(node); replica.Node != "" && !replica.IsRemoved && !m.union.Deleted && !m.storesDecision(&replica) {
				a.Sender.StoreRecord([]string{node}, m.MatchRecord)
			}
		}
	}
	for delay := minCatchUpDelay; delay <= maxCatchUpDelay; delay *= 2 {
		matches = slices.DeleteFunc(matches, func(m *matchCopies) bool { return !m.isLagging() })
		if len(matches) == 0 || wait.Sleep(ctx, delay) != nil {
			return
		}
		records := make([]cluster.MatchRecord, len(matches))
		for index, m := range matches {
			records[index] = *m.MatchRecord
		}
		for index, replicas := range a.queryReplicas(ctx, records, failedNodes) {
			for _, replica := range replicas {
				if m := matches[index]; !m.getReplica(replica.Node).IsRemoved && m.holdsFrames(&replica, &m.contents) {
					m.caughtUpNodes = append(m.caughtUpNodes, replica.Node)
				}
			}
		}
	}
}
