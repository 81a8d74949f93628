package replication

import (
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// The delay before each further query of waitForLiveFrames doubles, to 750 ms in all.
const (
	minCatchUpDelay = 50 * time.Millisecond
	maxCatchUpDelay = 400 * time.Millisecond
)

// isLagging reports whether a voter may lack frames only because they were in flight.
func (m *matchCopies) isLagging() bool {
	return m.State == protocol.MatchLive && slices.ContainsFunc(m.replicas, func(replica nodeapi.Replica) bool {
		return !m.cannotVote(replica.Node) && !m.hasUnion(replica.Node)
	})
}

// waitForLiveFrames sets caughtUpNodes. A node that has stopped storing a live match then counts as incomplete.
func (a *Auditor) waitForLiveFrames(ctx context.Context, matches []*matchCopies, failedNodes map[string]bool) {
	matches = slices.Clone(matches)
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
				if m := matches[index]; replica.Summary.HasFrames(&m.union) {
					m.caughtUpNodes = append(m.caughtUpNodes, replica.Node)
				}
			}
		}
	}
}
