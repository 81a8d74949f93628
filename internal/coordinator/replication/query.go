package replication

import (
	"context"
	"maps"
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
