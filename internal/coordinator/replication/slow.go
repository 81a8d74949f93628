package replication

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/internal/node/wait"
)

// ReplaceSlowVoters moves live matches away from slow archive nodes until ctx ends. It is apart from Run,
// because an audit of a large archive takes minutes.
func (a *Auditor) ReplaceSlowVoters(ctx context.Context) {
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for wait.Sleep(ctx, pollInterval) == nil {
		if a.IsImporting() || !a.Store.HasQuorum() {
			continue
		}
		if err := a.updateLiveMatches(ctx); err != nil && ctx.Err() == nil {
			logLimiter.Do(func() { a.Logger.Warn("cannot replace a slow archive node", "error", err) })
		}
	}
}

// updateLiveMatches starts the replacements that are due, and records those that have finished.
func (a *Auditor) updateLiveMatches(ctx context.Context) error {
	var matches []store.Match
	var records []cluster.MatchRecord
	for _, live := range a.Store.ListLiveMatches() {
		matches, records = append(matches, live.Record), append(records, live.Record.MatchRecord)
	}
	current := a.newAudit("")
	slowVoters := current.selectSlowVoters(records, a.ListOrigins())
	matches = slices.DeleteFunc(matches, func(match store.Match) bool {
		return match.Ending || slowVoters[match.Key()] == "" && len(match.Predecessors) == 0
	})
	records = records[:0]
	for _, match := range matches {
		records = append(records, match.MatchRecord)
	}
	var writes errgroup.Group
	writes.SetLimit(writeConcurrency)
	for index, replicas := range a.Nodes.QueryReplicas(ctx, records, current.listDownNodes()) {
		match, slowVoter := matches[index], slowVoters[matches[index].Key()]
		next, _ := current.planReplicaSet(newMatchCopies(&records[index], replicas), slowVoter) // the next poll tries again
		if next.Version == match.Version {
			continue
		}
		writes.Go(func() error {
			match.ReplicaSet = next
			_, err := a.Store.PutMatch(ctx, match)
			if err == nil && slices.Contains(next.RetiringArchives, slowVoter) {
				a.Logger.Info("replacing a slow archive node",
					"match", match.Match, "archive", slowVoter, "archives", next.Archives)
			} else if errors.Is(err, store.ErrConflict) {
				return nil
			}
			return err
		})
	}
	return writes.Wait()
}

func (p *planner) listDownNodes() map[string]bool {
	isDown := map[string]bool{}
	for _, node := range p.archives {
		isDown[node.ID] = !node.Live
	}
	return isDown
}

// selectSlowVoters returns the voter to replace, for each of matches that should move now. A match whose saving
// lags moves at once. The others still have a quorum, so a slow node hands over one of them at a time. All
// coordinators scan matches in the same order, so their writes conflict instead of adding up.
func (p *planner) selectSlowVoters(
	matches []cluster.MatchRecord, origins []cluster.NodeStatus,
) map[cluster.MatchKey]string {
	linksByMatch := map[cluster.MatchKey]map[string]cluster.ArchiveLink{}
	for _, origin := range origins {
		for _, load := range origin.Load.Matches {
			if load.Publishing && origin.SlowLagMillis == 0 { // other archive nodes do not help a slow origin
				linksByMatch[load.Key] = origin.Load.ArchiveLinks
			}
		}
	}
	isDown, isHandingOver := p.listDownNodes(), map[string]bool{}
	for _, match := range matches {
		for added, predecessor := range match.Predecessors {
			isHandingOver[predecessor] = isHandingOver[predecessor] || !isDown[added]
		}
	}
	slowVoters := map[cluster.MatchKey]string{}
	for _, match := range matches {
		links, slowest, fastCount := linksByMatch[match.Key()], "", 0
		for _, node := range match.Archives {
			if !links[node].IsSlow && !isDown[node] {
				fastCount++
			} else if links[node].IsSlow && links[node].SlowLagMillis > links[slowest].SlowLagMillis {
				slowest = node
			}
		}
		hasAlternative := slices.ContainsFunc(p.archives, func(node cluster.NodeStatus) bool {
			return slowest != "" && p.isHealthy(node) && !slices.Contains(match.ListStoringNodes(), node.ID)
		})
		if hasAlternative && len(match.AddedArchives) == 0 && (fastCount < nodeapi.Quorum || !isHandingOver[slowest]) {
			slowVoters[match.Key()], isHandingOver[slowest] = slowest, true
		}
	}
	return slowVoters
}
