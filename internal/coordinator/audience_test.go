package coordinator

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
)

func TestViewersAreNotCountedTwiceInAFailover(t *testing.T) {
	const failureTime = 5200 * time.Millisecond
	var history audienceHistory
	reports := map[string]membership.Report{}
	report := func(now time.Duration, id string, viewerCount int) {
		load := cluster.Load{ViewerCount: viewerCount, Matches: []cluster.MatchLoad{{Match: "final", ViewerCount: viewerCount}}}
		node := cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true}
		reports[id] = membership.Report{NodeStatus: cluster.NodeStatus{Node: node, Load: load}, ReceivedAt: now}
	}
	for now := time.Second; now < 12*time.Second; now += 100 * time.Millisecond {
		switch phase := now % membership.HeartbeatInterval; {
		case phase == 0 && now < failureTime:
			report(now, "failed", 60)
		case phase == 400*time.Millisecond && now < failureTime:
			report(now, "survivor", 40)
		case phase == 400*time.Millisecond:
			report(now, "survivor", 100)
		}
		table := &nodeTable{reports: reports, byRole: map[cluster.Role][]cluster.NodeStatus{}, readyCounts: map[cluster.Role]int{}}
		table.buildIndexes()
		history = history.addReports(now, table)
		if total, byMatch := history.countViewers(); now >= 2*time.Second && (total != 100 || byMatch["final"] != 100) {
			t.Fatalf("at %v the counts are %d and %v; expected 100", now, total, byMatch)
		}
	}
}
