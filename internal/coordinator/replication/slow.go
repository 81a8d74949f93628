package replication

import (
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
)

func (p *planner) listDownNodes() map[string]bool {
	isDown := map[string]bool{}
	for _, node := range p.archives {
		isDown[node.ID] = !node.Live
	}
	return isDown
}

// listStallingNodes returns the withheld percentage of each node that should give up work.
func (p *planner) listStallingNodes() map[string]int {
	withheldPercents := map[string]int{}
	for _, node := range p.archives {
		if node.Stalling && node.Load.WithheldPercent >= cluster.HandoverPercent {
			withheldPercents[node.ID] = node.Load.WithheldPercent
		}
	}
	return withheldPercents
}

// selectSlowVoters returns the voter to replace, for each of matches that should move now. A match whose saving
// lags moves at once. The others still have a quorum, so a slow node hands over one of them at a time, as
// does a stalling node that keeps up. All coordinators scan matches in the same order, so their writes
// conflict instead of adding up.
func (p *planner) selectSlowVoters(
	matches []cluster.MatchRecord, origins []cluster.NodeStatus,
) map[cluster.MatchKey]string {
	linksByMatch := indexArchiveLinks(origins)
	isDown, isHandingOver := p.listDownNodes(), map[string]bool{}
	for _, match := range matches {
		// A move that waits for a node that is down must not stop the others.
		if !slices.ContainsFunc(match.Archives, func(node string) bool { return isDown[node] }) {
			for _, node := range match.RetiringArchives {
				isHandingOver[node] = true
			}
		}
	}
	slowVoters, withheldPercents := map[cluster.MatchKey]string{}, p.listStallingNodes()
	weights := cluster.ComputeWeights(p.archives, func(node *cluster.NodeStatus) bool { return node.IsAvailable() })
	for _, match := range matches {
		links, slowest, fastCount := linksByMatch[match.Key()], "", 0
		for _, node := range match.Archives {
			if !links[node].IsSlow && !isDown[node] {
				fastCount++
			} else if links[node].IsSlow && links[node].SlowLagMillis > links[slowest].SlowLagMillis {
				slowest = node
			}
		}
		isLagging := slowest != ""
		if !isLagging && fastCount == len(match.Archives) && len(match.RetiringArchives) == 0 {
			// Only outliers give up matches for their stalls, or the few steady nodes would get them all.
			if slowest = findStallingVoter(match.Archives, withheldPercents); weights[slowest] > 0 {
				slowest = ""
			}
		}
		hasAlternative := slowest != "" && slices.ContainsFunc(p.archives, func(node cluster.NodeStatus) bool {
			return p.isHealthy(node) && (isLagging || !node.Stalling) && !slices.Contains(match.ListStoringNodes(), node.ID)
		})
		if hasAlternative && !match.NeedsDecision() && (fastCount < nodeapi.Quorum || !isHandingOver[slowest]) {
			slowVoters[match.Key()], isHandingOver[slowest] = slowest, true
		}
	}
	return slowVoters
}

// findStallingVoter returns the worst of voters if every quorum has one that is in withheldPercents, or else "".
func findStallingVoter(voters []string, withheldPercents map[string]int) (worst string) {
	steadyCount := 0
	for _, node := range voters {
		if withheldPercents[node] == 0 {
			steadyCount++
		} else if withheldPercents[node] > withheldPercents[worst] {
			worst = node
		}
	}
	if steadyCount >= nodeapi.Quorum {
		return ""
	}
	return worst
}

// indexArchiveLinks returns the links of each match's publishing origin.
func indexArchiveLinks(origins []cluster.NodeStatus) map[cluster.MatchKey]map[string]cluster.ArchiveLink {
	linksByMatch := map[cluster.MatchKey]map[string]cluster.ArchiveLink{}
	for _, origin := range origins {
		for _, load := range origin.Load.Matches {
			if load.Publishing && origin.SlowLagMillis == 0 { // other archive nodes do not help a slow origin
				linksByMatch[load.Key] = origin.Load.ArchiveLinks
			}
		}
	}
	return linksByMatch
}
