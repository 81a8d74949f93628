//go:build knownbugs

package coordinator

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/coordinator/health"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

// Both viewers of a paused relay have resumed on their standbys. Its last heartbeat is not stale yet, and still counts them.
func TestKnownBugWA276ViewersWhoHaveFailedOverCountTwiceAsWithoutAStandby(t *testing.T) {
	const viewerCount = 2
	var history audienceHistory
	reports := map[string]membership.Report{}
	addHeartbeat := func(now time.Duration, id string, load cluster.Load) {
		node := cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true}
		reports[id] = membership.Report{NodeStatus: cluster.NodeStatus{Node: node, Ready: true, Load: load}, ReceivedAt: now}
		table := &nodeTable{reports: reports, byRole: map[cluster.Role][]cluster.NodeStatus{}, readyCounts: map[cluster.Role]int{}}
		table.buildIndexes()
		history = history.addReports(now, table)
	}
	const now = 2 * membership.HeartbeatInterval
	addHeartbeat(membership.HeartbeatInterval, "paused", cluster.Load{ViewerCount: viewerCount})
	addHeartbeat(membership.HeartbeatInterval, "survivor", cluster.Load{Standbys: map[string]int{"paused": viewerCount}})
	addHeartbeat(now, "survivor", cluster.Load{ViewerCount: viewerCount})

	status := cluster.Status{Audience: new(cluster.Audience)}
	for _, id := range []string{"paused", "survivor"} {
		report := reports[id]
		report.Observation = report.GetObservation(now)
		report.State = health.GetNodeState(&report.NodeStatus)
		status.Nodes = append(status.Nodes, report.NodeStatus)
	}
	if status.Audience.ViewerCount, _ = history.countViewers(); status.Audience.ViewerCount != viewerCount {
		t.Fatalf("the audience has %d viewers; expected %d", status.Audience.ViewerCount, viewerCount)
	}
	var failures []string
	if count := health.CountUnprotectedViewers(status.Nodes); count > viewerCount {
		summary := health.AssessCluster(health.Input{Status: &status, IsComplete: true}).Failover.Summary
		failures = append(failures, fmt.Sprintf("with %d viewers, the status says: %s", viewerCount, summary))
	}
	knownbug.Bug{ID: "WA276", Symptom: "^with 2 viewers, the status says: 4 of 4 viewers have no standby"}.ExpectFailures(t, failures)
}
