package monitor

import (
	"maps"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/checker"
)

func newStatus(role cluster.Role, id, parent string, viewerCount int, egressBytes uint64) cluster.NodeStatus {
	load := cluster.MatchLoad{Match: "final", Parent: parent, ViewerCount: viewerCount, Publishing: role == cluster.RoleOrigin}
	return cluster.NodeStatus{Node: cluster.Node{ID: id, Role: role}, Load: cluster.Load{EgressBytes: egressBytes, Matches: []cluster.MatchLoad{load}}}
}

func TestTreeFollowsParentChangesAndRestarts(t *testing.T) {
	origin := newStatus(cluster.RoleOrigin, "origin", "", 0, 0)
	tree := NewTree()
	for second := range 2 {
		tree.AddSample(time.Duration(second)*time.Second, []cluster.NodeStatus{
			origin, newStatus(cluster.RoleRelay, "root", "origin", 1, 0),
			newStatus(cluster.RoleRelay, "middle", "root", 10, 0), newStatus(cluster.RoleRelay, "leaf", "middle", 100, uint64(1000-second)),
		})
	}
	if root := tree.GetPosition("root"); root.DescendantCount != 2 || root.DescendantViewerCount != 110 {
		t.Errorf("position of root = %+v", root)
	}
	middle := tree.GetPosition("middle")
	if !maps.Equal(middle.Upstream, map[string]bool{"root": true, "origin": true}) || !maps.Equal(middle.Downstream, map[string]bool{"leaf": true}) {
		t.Errorf("position of middle = %+v", middle)
	}
	tree.AddSample(2*time.Second, []cluster.NodeStatus{origin, newStatus(cluster.RoleRelay, "leaf", "origin", 100, 30)})

	history := tree.GetHistory()
	expectedEdges := []checker.TreeEdge{
		{Match: "final", Node: "root", Parent: "origin", Until: time.Second},
		{Match: "final", Node: "middle", Parent: "root", Until: time.Second},
		{Match: "final", Node: "leaf", Parent: "middle", Until: time.Second},
		{Match: "final", Node: "leaf", Parent: "origin", From: 2 * time.Second, Until: 2 * time.Second},
	}
	if history.SampleCount != 3 || !slices.Equal(history.Edges, expectedEdges) {
		t.Errorf("%d samples with edges %+v", history.SampleCount, history.Edges)
	}
	if leaf := history.Relays["leaf"]; leaf.DepthMax != 3 || leaf.Egress.Total != 1030 || history.RelayCountPeaks["final"] != 3 {
		t.Errorf("leaf = %+v, relay counts = %v", leaf, history.RelayCountPeaks)
	}
}

func TestTreeGivesNoDepthToACycle(t *testing.T) {
	tree := NewTree()
	tree.AddSample(0, []cluster.NodeStatus{
		newStatus(cluster.RoleRelay, "first", "second", 1, 0), newStatus(cluster.RoleRelay, "second", "first", 1, 0),
		newStatus(cluster.RoleRelay, "leaf", "first", 1, 0),
	})
	if depth := tree.GetHistory().Relays["leaf"].DepthMax; depth != 0 {
		t.Errorf("depth below a cycle = %d, expected 0", depth)
	}
}

func TestFinalUtilizationCoversTheLastSamplesOfLiveRelays(t *testing.T) {
	tree := NewTree()
	buildRelay := func(id string, utilization float64) cluster.NodeStatus {
		return cluster.NodeStatus{Node: cluster.Node{ID: id, Role: cluster.RoleRelay}, Load: cluster.Load{Utilization: utilization}}
	}
	tree.AddSample(0, []cluster.NodeStatus{buildRelay("killed", 1), buildRelay("survivor", 1)})
	for index := range finalSampleCount {
		tree.AddSample(0, []cluster.NodeStatus{buildRelay("survivor", float64(index%2))})
	}
	history := tree.GetHistory()
	if killed, survivor := history.GetFinalUtilization("killed"), history.GetFinalUtilization("survivor"); killed != nil || *survivor != 0.5 {
		t.Errorf("the final utilizations are %v and %v; expected none and 0.5", killed, *survivor)
	}
}
