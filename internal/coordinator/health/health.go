// Package health assesses a cluster's status: whether people can watch, whether frames
// are saved, and which nodes need attention. It does no I/O.
package health

import (
	"fmt"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
)

// maxNamedMatchCount bounds the match IDs in one sentence.
const maxNamedMatchCount = 3

// minFrozenViewerCount keeps one viewer's link from counting as an outage.
const minFrozenViewerCount = 2

var levelOrder = []cluster.HealthLevel{cluster.HealthOK, cluster.HealthUnknown, cluster.HealthDegraded, cluster.HealthOutage}

// Input is what a coordinator knows.
type Input struct {
	*cluster.Status
	// LiveMatches should have an encoder by now.
	LiveMatches []string
	// IsComplete is true if the absence of a node is evidence that it is down.
	IsComplete bool
	// IsIsolated is true while the coordinator is in contact with no other node.
	IsIsolated bool
}

// AssessCluster requires each node's State to be that of GetNodeState.
func AssessCluster(input Input) cluster.Health {
	staying := slices.DeleteFunc(slices.Clone(input.Nodes), isLeaving)
	problems, isDegraded := listProblems(staying)
	health := cluster.Health{Problems: problems, Warnings: listWarnings(input.Nodes), Failover: assessFailover(input.Nodes)}
	if input.IsComplete && !input.IsIsolated {
		nodes := summarizeNodes(staying)
		health.Watching, health.Saving = assessWatching(input, nodes), assessSaving(input, nodes)
	} else {
		health.Watching = cluster.Verdict{Level: cluster.HealthUnknown, Summary: "This coordinator has not had a heartbeat from every node since it started."}
		if input.IsComplete {
			health.Watching.Summary = "This coordinator is in contact with no other node. It has been paused or cut off, or they are all down."
		}
		health.Saving = health.Watching
	}
	levels := []cluster.HealthLevel{health.Watching.Level, health.Saving.Level}
	if isDegraded {
		levels = append(levels, cluster.HealthDegraded)
	}
	health.Level = slices.MaxFunc(levels, compareLevels)
	return health
}

func compareLevels(a, b cluster.HealthLevel) int {
	return slices.Index(levelOrder, a) - slices.Index(levelOrder, b)
}

type findings []cluster.Verdict

func (f *findings) add(level cluster.HealthLevel, format string, arguments ...any) {
	*f = append(*f, cluster.Verdict{Level: level, Summary: fmt.Sprintf(format, arguments...)})
}

// addMatches reports those of matches that are affected. If all are, it is an outage.
func (f *findings) addMatches(problem string, matches []string, isAffected func(match string) bool) {
	affected := slices.DeleteFunc(slices.Clone(matches), func(match string) bool { return !isAffected(match) })
	if len(affected) == 0 {
		return
	}
	level, names := cluster.HealthDegraded, strings.Join(affected[:min(len(affected), maxNamedMatchCount)], ", ")
	if len(affected) == len(matches) {
		level = cluster.HealthOutage
	}
	if len(affected) > maxNamedMatchCount {
		names += " and others"
	}
	f.add(level, "%s in %d of %d live matches: %s.", problem, len(affected), len(matches), names)
}

// buildVerdict joins the findings, the worst first. okSummary applies if there are none.
func (f *findings) buildVerdict(okSummary string) cluster.Verdict {
	if len(*f) == 0 {
		return cluster.Verdict{Level: cluster.HealthOK, Summary: okSummary}
	}
	slices.SortStableFunc(*f, func(a, b cluster.Verdict) int { return compareLevels(b.Level, a.Level) })
	verdict := (*f)[0]
	for _, finding := range (*f)[1:] {
		verdict.Summary += " " + finding.Summary
	}
	return verdict
}

func assessWatching(input Input, nodes *nodeSummary) cluster.Verdict {
	var result findings
	relays, origins := nodes.roles[cluster.RoleRelay], nodes.roles[cluster.RoleOrigin]
	relaySummary := fmt.Sprintf("%d of %d relays accept viewers.", relays.ready, relays.total)
	switch {
	case relays.ready == 0 && relays.stale > 0:
		result.add(cluster.HealthUnknown, "No relay is known to accept viewers.")
	case relays.ready == 0 && relays.full > 0:
		result.add(cluster.HealthOutage, "Every relay refuses new viewers. Connected viewers continue.")
	case relays.ready == 0:
		result.add(cluster.HealthOutage, "Nobody can watch: %s", relaySummary)
	case relays.ready < relays.total:
		result.add(cluster.HealthDegraded, "%s", relaySummary)
	}
	if origins.stale > 0 {
		result.add(cluster.HealthUnknown, "The encoders of %d of %d origins are unknown.", origins.stale, origins.total)
	} else {
		result.addMatches("Stalled: no video from the encoder", input.LiveMatches,
			func(match string) bool { return !nodes.flowing[match] })
	}
	result.addMatches("Relays lack the stream", input.LiveMatches, func(match string) bool { return nodes.flowing[match] && nodes.starved[match] && !nodes.served[match] })
	if quality := input.Quality; quality != nil && quality.NoVideoRatio > 0.5 && isAudienceFrozen(input.Nodes) {
		result.add(cluster.HealthOutage, "Viewers get no video for %.0f%% of the time.", 100*quality.NoVideoRatio)
	}
	if origins.ready+origins.full+origins.stale == 0 {
		result.add(cluster.HealthOutage, "No origin is ready.")
	} else if origins.ready+origins.stale == 0 {
		result.add(cluster.HealthDegraded, "No match can start: every origin is full.")
	}
	if count := nodes.roles[cluster.RoleArchive].total; count > 0 && count < nodeapi.ReplicaCount {
		result.add(cluster.HealthDegraded, "No match can start: the cluster has %d archive nodes, and needs %d.", count, nodeapi.ReplicaCount)
	}
	if !input.HasQuorum {
		result.add(cluster.HealthDegraded, "No match can start: the coordinators have no quorum.")
	} else if input.EtcdFull {
		result.add(cluster.HealthDegraded, "No match can start: etcd is full.")
	}
	return result.buildVerdict(relaySummary)
}

// isAudienceFrozen reports whether most viewers get no video now. A mean of the past outlasts its outage.
func isAudienceFrozen(nodes []cluster.NodeStatus) bool {
	var frozenCount, viewerCount int
	for index := range nodes {
		if node := &nodes[index]; isReportingRelay(node) {
			for _, load := range node.Load.Matches {
				frozenCount, viewerCount = frozenCount+load.FrozenViewerCount, viewerCount+load.ViewerCount
			}
		}
	}
	return frozenCount >= minFrozenViewerCount && 2*frozenCount > viewerCount
}

func assessSaving(input Input, nodes *nodeSummary) cluster.Verdict {
	var result findings
	archives := nodes.roles[cluster.RoleArchive]
	archiveSummary := fmt.Sprintf("%d of %d archive nodes accept frames.", archives.ready, archives.total)
	if archives.ready+archives.stale < nodeapi.Quorum {
		result.add(cluster.HealthOutage, "%s Saving needs %d.", archiveSummary, nodeapi.Quorum)
	} else if archives.ready < archives.total {
		result.add(cluster.HealthDegraded, "%s", archiveSummary)
	}
	result.addMatches("Frames are not saved", input.LiveMatches, func(match string) bool { return nodes.unsaved[match] })
	if len(nodes.slow) > 0 {
		result.add(cluster.HealthDegraded, "Saving was slow in the last minute on %s.", strings.Join(nodes.slow, ", "))
	}
	switch replication := input.Replication; {
	case replication == nil:
		result.add(cluster.HealthUnknown, "The copies of the recordings have not been compared yet.")
	case replication.LostCount > 0:
		// A loss is permanent, so as an outage it would mask every later one.
		result.add(cluster.HealthDegraded, "Matches with lost frames: %d.", replication.LostCount)
	case replication.UnderReplicatedCount > 0:
		result.add(cluster.HealthDegraded, "Matches with fewer than three copies: %d.", replication.UnderReplicatedCount)
	}
	return result.buildVerdict(archiveSummary)
}
