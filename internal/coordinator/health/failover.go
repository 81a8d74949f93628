package health

import (
	"fmt"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
)

// maxUnprotectedRatio allows for the viewers that have just joined or moved, and have no standby yet.
const maxUnprotectedRatio = 0.1

// assessFailover says whether the other relays have capacity for the viewers of the busiest, and whether viewers have standbys.
func assessFailover(nodes []cluster.NodeStatus) cluster.Verdict {
	var busiest *cluster.NodeStatus
	for index := range nodes {
		node := &nodes[index]
		if isReportingRelay(node) && (busiest == nil || node.Load.ViewerCount > busiest.Load.ViewerCount) {
			busiest = node
		}
	}
	if busiest == nil {
		return cluster.Verdict{Level: cluster.HealthUnknown, Summary: "No relay reports its load."}
	}
	spareViewerCount, viewerCount := 0, 0
	for index := range nodes {
		node := &nodes[index]
		if isReportingRelay(node) {
			viewerCount += node.Load.ViewerCount
		}
		if isReportingRelay(node) && (node.State == stateReady || node.State == stateSlow) && node != busiest {
			spareViewerCount += int((1 - node.Load.Utilization) / topology.EstimateViewerCost(&node.Load))
		}
	}
	level, outcome := cluster.HealthOK, "would survive"
	if spareViewerCount == 0 || spareViewerCount < busiest.Load.ViewerCount {
		level, outcome = cluster.HealthDegraded, "would not survive"
	}
	summary := fmt.Sprintf(
		"The cluster %s the loss of its busiest relay: %s has %d viewers, and the others have capacity for about %d.",
		outcome, busiest.ID, busiest.Load.ViewerCount, spareViewerCount)
	if count := CountUnprotectedViewers(nodes); float64(count) > maxUnprotectedRatio*float64(viewerCount) {
		level = cluster.HealthDegraded
		summary = fmt.Sprintf("%d of %d viewers have no standby, and could miss frames if their relay failed. %s",
			count, viewerCount, summary)
	}
	return cluster.Verdict{Level: level, Summary: summary}
}

// CountUnprotectedViewers returns the number of viewers for whom no other relay has reserved capacity.
func CountUnprotectedViewers(nodes []cluster.NodeStatus) int {
	reservationCounts := map[string]int{}
	for index := range nodes {
		if node := &nodes[index]; isReportingRelay(node) {
			for relay, count := range node.Load.Standbys {
				if relay != node.ID {
					reservationCounts[relay] += count
				}
			}
		}
	}
	unprotectedCount := 0
	for index := range nodes {
		if node := &nodes[index]; isReportingRelay(node) {
			unprotectedCount += max(node.Load.ViewerCount-reservationCounts[node.ID], 0)
		}
	}
	return max(unprotectedCount-reservationCounts[""], 0)
}

func isReportingRelay(node *cluster.NodeStatus) bool {
	return node.Role == cluster.RoleRelay && node.Live && !node.Stale
}
