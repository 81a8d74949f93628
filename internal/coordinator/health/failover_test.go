package health

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
)

func TestFailoverAssessment(t *testing.T) {
	buildRelay := func(id string, viewerCount int, standbys map[string]int) cluster.NodeStatus {
		load := cluster.Load{ViewerCount: viewerCount, Utilization: float64(viewerCount) / 100, Standbys: standbys}
		node := cluster.NodeStatus{Node: cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true}, Ready: true, Load: load}
		node.State = GetNodeState(&node)
		return node
	}
	stale := buildRelay("b", 20, map[string]int{"a": 30})
	stale.Stale = true
	for name, test := range map[string]struct {
		nodes               []cluster.NodeStatus
		expectedLevel       cluster.HealthLevel
		expectedUnprotected int
	}{
		"no relay":    {nil, cluster.HealthUnknown, 0},
		"idle relay":  {[]cluster.NodeStatus{buildRelay("a", 0, nil)}, cluster.HealthDegraded, 0},
		"capacity":    {[]cluster.NodeStatus{buildRelay("a", 50, map[string]int{"b": 45}), buildRelay("b", 40, map[string]int{"a": 45, "": 2})}, cluster.HealthOK, 3},
		"no capacity": {[]cluster.NodeStatus{buildRelay("a", 70, map[string]int{"b": 30}), buildRelay("b", 40, map[string]int{"a": 60})}, cluster.HealthDegraded, 20},
		"no standby":  {[]cluster.NodeStatus{buildRelay("a", 25, nil), buildRelay("b", 0, nil)}, cluster.HealthDegraded, 25},
		"stale peer":  {[]cluster.NodeStatus{buildRelay("a", 30, map[string]int{"a": 30}), stale}, cluster.HealthDegraded, 30},
	} {
		verdict, unprotectedCount := assessFailover(test.nodes), CountUnprotectedViewers(test.nodes)
		if verdict.Level != test.expectedLevel || unprotectedCount != test.expectedUnprotected {
			t.Errorf("%s: %+v with %d unprotected viewers; expected %s and %d", name, verdict, unprotectedCount, test.expectedLevel, test.expectedUnprotected)
		}
	}
}
