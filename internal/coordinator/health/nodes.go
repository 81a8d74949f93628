package health

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/protocol"
)

// Values of cluster.Observation.State.
const (
	stateDown            = "down"
	stateStopped         = "stopped"
	stateStale           = "stale"
	stateDiskError       = "disk_error"
	stateDraining        = "draining"
	stateDecommissioning = "decommissioning"
	stateUnready         = "unready"
	stateFull            = "full"
	stateSlow            = "slow"
	stateReady           = "ready"
)

// After crashLoopRestartCount restarts, a node must run for crashLoopTimeout before it counts as back.
const (
	crashLoopRestartCount = 3
	crashLoopTimeout      = time.Minute
)

// GetNodeState returns the value for node.State.
func GetNodeState(node *cluster.NodeStatus) string {
	switch {
	case !node.Live && node.Draining && !node.Silent && node.Role.IsStateless():
		return stateStopped
	case !node.Live:
		return stateDown
	case node.Stale:
		return stateStale
	case node.Load.Archive != nil && node.Load.Archive.Error != "":
		return stateDiskError
	case node.Draining:
		return stateDraining
	case node.Decommissioning:
		return stateDecommissioning
	case !node.Ready:
		return stateUnready
	case (node.Role.IsStateless() || node.Role == cluster.RoleOrigin) && (node.Load.Full || node.Load.Utilization >= 1):
		return stateFull
	case node.IsSlow():
		return stateSlow
	}
	return stateReady
}

// isLeaving is true for a relay or an ingest node that an operator has stopped. It holds no data, so it is no problem.
func isLeaving(node cluster.NodeStatus) bool {
	return node.Role.IsStateless() && (node.State == stateDraining || node.State == stateStopped)
}

// isInCrashLoop is true for a node that has restarted several times, and recently.
func isInCrashLoop(node cluster.NodeStatus) bool {
	return node.RestartCount >= crashLoopRestartCount && time.Duration(node.RestartAgeSeconds)*time.Second < crashLoopTimeout
}

type roleCounts struct{ total, ready, full, stale int }

// nodeSummary aggregates the nodes' current reports.
type nodeSummary struct {
	roles map[cluster.Role]roleCounts
	// These are sets of matches. An origin receives the frames of a flowing match, and cannot save those of
	// an unsaved one. Some relay with viewers lacks the stream of a starved match, and has that of a served one.
	flowing, unsaved, starved, served map[string]bool
	// slow holds the IDs of the nodes that were recently slow.
	slow []string
}

func summarizeNodes(nodes []cluster.NodeStatus) *nodeSummary {
	s := &nodeSummary{
		roles:   map[cluster.Role]roleCounts{},
		flowing: map[string]bool{}, unsaved: map[string]bool{}, starved: map[string]bool{}, served: map[string]bool{},
	}
	for _, node := range nodes {
		if node.SlowLagMillis > 0 {
			s.slow = append(s.slow, node.ID)
		}
		counts := s.roles[node.Role]
		switch counts.total++; node.State {
		case stateReady, stateDecommissioning, stateSlow:
			counts.ready++
		case stateFull:
			counts.full++
		case stateStale:
			counts.stale++
		}
		if s.roles[node.Role] = counts; node.Stale {
			continue
		}
		for _, load := range node.Load.Matches {
			switch {
			case load.Publishing:
				s.flowing[load.Match] = s.flowing[load.Match] || !load.Silent
				s.unsaved[load.Match] = s.unsaved[load.Match] || load.Unsaved
			case hasStarvedViewers(load):
				s.starved[load.Match] = true
			case load.ViewerCount > 0:
				s.served[load.Match] = true
			}
		}
	}
	return s
}

func hasStarvedViewers(load cluster.MatchLoad) bool {
	return load.State == protocol.StateStarved && load.ViewerCount > 0
}

// listWarnings groups the matches by the warnings of their ingest nodes.
func listWarnings(nodes []cluster.NodeStatus) (warnings []cluster.MatchWarning) {
	matchesBySummary := map[string][]string{}
	for _, node := range nodes {
		for _, load := range node.Load.Matches {
			for _, summary := range load.Warnings {
				matchesBySummary[summary] = append(matchesBySummary[summary], load.Match)
			}
		}
	}
	for _, summary := range slices.Sorted(maps.Keys(matchesBySummary)) {
		matches := slices.Compact(slices.Sorted(slices.Values(matchesBySummary[summary])))
		warnings = append(warnings, cluster.MatchWarning{Summary: summary, Matches: matches})
	}
	return warnings
}

// listProblems groups the nodes by problem, the most urgent first. relay-2 precedes relay-19.
// isDegraded is false if they are only restarts of nodes that are back.
func listProblems(nodes []cluster.NodeStatus) (problems []cluster.NodeProblem, isDegraded bool) {
	collator := collate.New(language.Und, collate.Numeric)
	nodes = slices.SortedStableFunc(slices.Values(nodes), func(a, b cluster.NodeStatus) int {
		return collator.CompareString(a.ID, b.ID)
	})
	addNode := func(summary, id string) {
		if len(problems) == 0 || problems[len(problems)-1].Summary != summary {
			problems = append(problems, cluster.NodeProblem{Summary: summary})
		}
		last := &problems[len(problems)-1]
		last.Nodes = append(last.Nodes, id)
	}
	for _, kind := range []struct{ state, summary string }{
		{stateDown, "Down"}, {stateDiskError, "Disk error"}, {stateFull, "Refusing new work"},
		{stateUnready, "Not ready"}, {stateStale, "No recent heartbeat"}, {stateDraining, "Draining"},
	} {
		for _, node := range nodes {
			if node.State == kind.state {
				addNode(kind.summary, node.ID)
			}
		}
	}
	for _, problem := range listObjectStoreProblems(nodes) {
		addNode(problem.Summary, problem.Nodes[0])
	}
	for _, node := range nodes {
		if !node.Stale && slices.ContainsFunc(node.Load.Matches, hasStarvedViewers) {
			addNode("Not receiving a watched match", node.ID)
		}
	}
	for _, node := range nodes {
		if node.Live && node.Stalling {
			addNode("The host has withheld CPU time in the last 30 s", node.ID)
		}
	}
	for _, node := range nodes {
		if node.SlowLagMillis > 0 {
			const format = "Saved slowly in the last minute, with frames unsaved for %.1f s"
			addNode(fmt.Sprintf(format, node.GetSlowLag().Seconds()), node.ID)
		}
	}
	isDegraded = len(problems) > 0 || slices.ContainsFunc(nodes, isInCrashLoop)
	restarted := slices.DeleteFunc(slices.Clone(nodes), func(node cluster.NodeStatus) bool { return node.RestartCount == 0 })
	slices.SortStableFunc(restarted, func(a, b cluster.NodeStatus) int { return b.RestartCount - a.RestartCount })
	for _, node := range restarted {
		age := time.Duration(node.RestartAgeSeconds) * time.Second
		if node.RestartCount == 1 {
			addNode(fmt.Sprintf("Restarted %v ago", age), node.ID)
		} else {
			addNode(fmt.Sprintf("Restarted %d times in %.0f minutes, last %v ago", node.RestartCount, membership.RestartWindow.Minutes(), age), node.ID)
		}
	}
	return problems, isDegraded
}
