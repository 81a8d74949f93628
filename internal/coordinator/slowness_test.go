package coordinator

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestSlowNodesAreNamedAndGetNoNewMatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 3, Relays: 1, Archives: 4}, Config{})
	slow := cluster.ArchiveLink{IsSlow: true, SlowLagMillis: 4200}
	for id, links := range map[string]map[string]cluster.ArchiveLink{
		"origin-0": {"archive-1": slow, "archive-2": slow, "archive-3": slow},
		"origin-1": {"archive-0": {SlowLagMillis: 1500}, "archive-1": {}, "archive-2": {}, "archive-3": {}},
	} {
		f.agents[id].SetLoadSource(func() cluster.Load { return cluster.Load{ArchiveLinks: links} })
	}
	f.waitForCondition("origin-0 and archive-0 are slow", func() bool {
		return f.findNodeStatus("origin-0").SlowLagMillis == 4200 && f.findNodeStatus("archive-0").SlowLagMillis == 1500
	})
	requireEqual(t, "state", f.findNodeStatus("archive-0").State, "slow")
	health := f.getStatus(0).Health
	requireEqual(t, "problems", health.Problems, []cluster.NodeProblem{
		{Summary: "Saved slowly in the last minute, with frames unsaved for 1.5 s", Nodes: []string{"archive-0"}},
		{Summary: "Saved slowly in the last minute, with frames unsaved for 4.2 s", Nodes: []string{"origin-0"}},
	})
	requireEqual(t, "level of saving", health.Saving.Level, cluster.HealthDegraded)

	address := "http://" + f.coordinators[0].Admin.String() + "/metrics"
	response := testenv.Must(f.httpClient.Do(testenv.Must(http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil))(t)))(t)
	defer response.Body.Close()
	const expected = `tuvalo_coordinator_slow_node_unsaved_seconds{slow_node="origin-0"} 4.2`
	if metrics := string(testenv.Must(io.ReadAll(response.Body))(t)); !strings.Contains(metrics, expected) {
		t.Errorf("the metrics lack %s", expected)
	}

	for index := range 6 {
		match := f.getRecord(0, f.startMatch(0, fmt.Sprint("match-", index)).Match)
		if slices.Contains(match.Origins, "origin-0") || slices.Contains(match.Archives, "archive-0") {
			t.Errorf("%s is on %v and %v", match.Match, match.Origins, match.Archives)
		}
	}
}

func TestStallingNodesAreNamedAndGetNoNewWork(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 3, Relays: 3, Archives: 4}, Config{})
	running := f.startMatch(0, "running")
	stalling := []string{"archive-0", running.Origins[0].Node, "relay-0"}
	for _, id := range stalling {
		f.stallingIDs.Store(id, true)
	}
	f.waitForCondition("three nodes are slow", func() bool {
		return !slices.ContainsFunc(stalling, func(id string) bool { return f.findNodeStatus(id).State != "slow" })
	})
	requireEqual(t, "problems", f.getStatus(0).Health.Problems, []cluster.NodeProblem{
		{Summary: "The host has withheld CPU time in the last 30 s", Nodes: stalling},
	})
	for index := range 6 {
		match := f.getRecord(0, f.startMatch(0, fmt.Sprint("match-", index)).Match)
		if slices.Contains(match.Origins, stalling[1]) || slices.Contains(match.Archives, "archive-0") {
			t.Errorf("%s is on %v and %v", match.Match, match.Origins, match.Archives)
		}
	}
	for range 2 {
		list := testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/running/origins?grant_id="+running.ID))(t)
		requireEqual(t, "origin count of the running match", len(list.Origins), 3)
	}
}

func TestStallingRelayComesLastInTickets(t *testing.T) {
	table := &nodeTable{
		reports: map[string]membership.Report{}, byRole: map[cluster.Role][]cluster.NodeStatus{}, readyCounts: map[cluster.Role]int{},
	}
	for _, id := range []string{"healthy", "stalling"} {
		var report membership.Report
		report.Node, report.Ready = cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true, Stalling: id == "stalling"}, true
		table.reports[id] = report
	}
	table.buildIndexes()
	if loads := table.describeRelays(0, nil).Loads; loads[0].Suspect || !loads[1].Suspect || loads[1].Unusable {
		t.Errorf("loads = %+v; expected a usable but suspect second relay", loads)
	}
}

func TestSteadyOriginTakesOnlyItsWeightedShareFromStallingOnes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 4, Relays: 1}, Config{})
	running := f.startMatch(0, "running")
	var steadyID string
	for _, origin := range f.layout.ListNodes(cluster.RoleOrigin) {
		if steadyID == "" && !slices.Contains(f.getRecord(0, "running").Origins, origin.ID) {
			steadyID = origin.ID
		} else {
			f.stallingIDs.Store(origin.ID, true)
		}
	}
	// The weights are 100, 80, 80 and 80, so the steady origin's share of 34 matches is 10.
	for _, test := range []struct{ steadyCount, expectedOriginCount int }{{11, 2}, {10, 3}} {
		for id, matchCount := range map[string]int{steadyID: test.steadyCount, running.Origins[0].Node: 34 - test.steadyCount} {
			loads := make([]cluster.MatchLoad, matchCount)
			for index := range loads {
				loads[index] = cluster.MatchLoad{Match: fmt.Sprint(id, index), Key: cluster.MatchKey(fmt.Sprint(id, index)), Publishing: true}
			}
			f.agents[id].SetLoadSource(func() cluster.Load { return cluster.Load{Matches: loads} })
			f.waitForCondition("the coordinator has the matches of "+id, func() bool { return len(f.findNodeStatus(id).Load.Matches) == matchCount })
		}
		f.waitForCondition("three origins stall, and the steady one has its limit", func() bool {
			steady := slices.DeleteFunc(f.getStatus(0).Nodes, func(node cluster.NodeStatus) bool { return node.Role != cluster.RoleOrigin || node.Stalling })
			return len(steady) == 1 && f.agents[steadyID].GetHandoverLimit() == 11
		})
		list := testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, "/v1/matches/running/origins?grant_id="+running.ID))(t)
		requireEqual(t, "origin count of the running match", len(list.Origins), test.expectedOriginCount)
	}
}

func TestUnreachableOriginIsReplacedAlthoughEveryHostStalls(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Spec{Coordinators: 1, Origins: 3, Relays: 1}, Config{})
	running := f.startMatch(0, "running")
	for _, origin := range f.layout.ListNodes(cluster.RoleOrigin) {
		f.stallingIDs.Store(origin.ID, true)
		f.waitForCondition(origin.ID+" stalls", func() bool { return f.findNodeStatus(origin.ID).Stalling })
	}
	path := "/v1/matches/running/origins?grant_id=" + running.ID + "&" + protocol.UnreachableParameter + "=" + running.Origins[1].Node
	requireEqual(t, "origin count", len(testenv.Must(fetchReply[protocol.OriginList](f, 0, http.MethodGet, path))(t).Origins), 3)
}
