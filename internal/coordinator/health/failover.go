package health

import (
	"fmt"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/topology"
)

// maxUnprotectedRatio allows for the viewers that have just joined or moved, and have no standby yet.
const maxUnprotectedRatio = 0.1

// assessFailover says whether the other relays have room for the viewers of the busiest, and whether viewers have standbys.
func assessFailover(nodes []cluster.NodeStatus) cluster.Verdict {
	var busiest *cluster.NodeStatus
	for index := range nodes {
		node := &nodes[index]
		if isHeardRelay(node) && (busiest == nil || node.Load.ViewerCount > busiest.Load.ViewerCount) {
			busiest = node
		}
	}
	if busiest == nil {
		return cluster.Verdict{Level: cluster.HealthUnknown, Summary: "No relay reports its load."}
	}
	spareViewerCount, viewerCount := 0, 0
	for index := range nodes {
		node := &nodes[index]
		if isHeardRelay(node) {
			viewerCount += node.Load.ViewerCount
		}
		if isHeardRelay(node) && node.State == stateReady && node != busiest {
			spareViewerCount += int((1 - node.Load.Utilization) / topology.EstimateViewerCost(&node.Load))
		}
	}
	level, outcome := cluster.HealthOK, "would survive"
	if spareViewerCount == 0 || spareViewerCount < busiest.Load.ViewerCount {
		level, outcome = cluster.HealthDegraded, "would not survive"
	}
	summary := fmt.Sprintf(
		"The cluster %s the loss of its busiest relay: %s has %d viewers, and the others have room for about %d.",
		outcome, busiest.ID, busiest.Load.ViewerCount, spareViewerCount)
	if count := CountUnprotectedViewers(nodes); float64(count) > maxUnprotectedRatio*float64(viewerCount) {
		level = cluster.HealthDegraded
		summary = fmt.Sprintf("%d of %d viewers have no standby, and could miss frames if their relay failed. %s",
			count, viewerCount, summary)
	}
	return cluster.Verdict{Level: level, Summary: summary}
}

// CountUnprotectedViewers returns the number of viewers for whom no other relay has promised room.
func CountUnprotectedViewers(nodes []cluster.NodeStatus) int {
	promiseCounts := map[string]int{}
	for index := range nodes {
		if node := &nodes[index]; isHeardRelay(node) {
			for relay, count := range node.Load.Standbys {
				if relay != node.ID {
					promiseCounts[relay] += count
				}
			}
		}
	}
	unprotectedCount := 0
	for index := range nodes {
		if node := &nodes[index]; isHeardRelay(node) {
			unprotectedCount += max(node.Load.ViewerCount-promiseCounts[node.ID], 0)
		}
	}
	return max(unprotectedCount-promiseCounts[""], 0)
}

func isHeardRelay(node *cluster.NodeStatus) bool {
	return node.Role == cluster.RoleRelay && node.Live && !node.Stale
}
