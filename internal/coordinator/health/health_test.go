package health

import (
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

func TestAssessCluster(t *testing.T) {
	const origin, relay, archive = 0, 1, 3 // the first index of each role
	freezeViewers := func(in *Input, frozenCount, viewerCount int) {
		in.Quality = &protocol.Quality{NoVideoRatio: 0.6}
		in.Nodes[relay].Load.Matches = []cluster.MatchLoad{{Match: "a", ViewerCount: viewerCount, FrozenViewerCount: frozenCount}}
	}
	for name, test := range map[string]struct {
		applyFault func(*Input)
		expected   string // overall, watching and saving
	}{
		"no fault":          {func(*Input) {}, "ok ok ok"},
		"new coordinator":   {func(in *Input) { in.IsComplete = false }, "unknown unknown unknown"},
		"isolated":          {func(in *Input) { in.IsIsolated = true }, "unknown unknown unknown"},
		"frozen viewers":    {func(in *Input) { freezeViewers(in, 2, 3) }, "outage outage ok"},
		"past freeze":       {func(in *Input) { freezeViewers(in, 0, 3) }, "ok ok ok"},
		"frozen minority":   {func(in *Input) { freezeViewers(in, 2, 4) }, "ok ok ok"},
		"one frozen viewer": {func(in *Input) { freezeViewers(in, 1, 1) }, "ok ok ok"},
		"slow viewers":      {func(in *Input) { in.Quality = &protocol.Quality{FrozenRatio: 0.6} }, "ok ok ok"},
		"restart":           {func(in *Input) { in.Nodes[origin].RestartCount = 1 }, "ok ok ok"},
		"crash loop":        {func(in *Input) { in.Nodes[origin].RestartCount = 3 }, "degraded ok ok"},
		"past crash loop":   {func(in *Input) { in.Nodes[relay].RestartCount, in.Nodes[relay].RestartAgeSeconds = 3, 60 }, "ok ok ok"},
		"draining relay":    {func(in *Input) { in.Nodes[relay].Draining = true }, "ok ok ok"},
		"drained relay":     {func(in *Input) { in.Nodes[relay].Live, in.Nodes[relay].Draining = false, true }, "ok ok ok"},
		"no relay stays":    {func(in *Input) { in.Nodes[relay].Draining, in.Nodes[relay+1].Draining = true, true }, "outage outage ok"},
		"drained archive":   {func(in *Input) { in.Nodes[archive].Live, in.Nodes[archive].Draining = false, true }, "degraded ok degraded"},
		"crash in a drain": {func(in *Input) {
			in.Nodes[relay].Live, in.Nodes[relay].Draining, in.Nodes[relay].Silent = false, true, true
		}, "degraded degraded ok"},
		"no quorum":             {func(in *Input) { in.HasQuorum = false }, "degraded degraded ok"},
		"one relay down":        {func(in *Input) { in.Nodes[relay].Live = false }, "degraded degraded ok"},
		"no relay has capacity": {func(in *Input) { in.Nodes[relay].Live, in.Nodes[relay+1].Load.Full = false, true }, "outage outage ok"},
		"stale relays":          {func(in *Input) { in.Nodes[relay].Stale, in.Nodes[relay+1].Stale = true, true }, "degraded unknown ok"},
		"stale origin":          {func(in *Input) { in.Nodes[origin].Stale = true }, "degraded unknown ok"},
		"origin down":           {func(in *Input) { in.Nodes[origin].Live = false }, "outage outage ok"},
		"silent encoder":        {func(in *Input) { in.Nodes[origin].Load.Matches[0].Silent = true }, "degraded degraded ok"},
		"absent encoders":       {func(in *Input) { in.Nodes[origin].Load.Matches = nil }, "outage outage ok"},
		"unsaved match":         {func(in *Input) { in.Nodes[origin].Load.Matches[0].Unsaved = true }, "degraded ok degraded"},
		"no archive quorum":     {func(in *Input) { in.Nodes[archive].Live, in.Nodes[archive+1].Ready = false, false }, "outage ok outage"},
		"two archive nodes":     {func(in *Input) { in.Nodes = in.Nodes[:archive+2] }, "degraded degraded ok"},
		"no audit":              {func(in *Input) { in.Replication = nil }, "unknown ok unknown"},
		"lost frames":           {func(in *Input) { in.Replication.LostCount = 1 }, "degraded ok degraded"},
		"starved relay": {func(in *Input) {
			in.Nodes[relay].Load.Matches = []cluster.MatchLoad{{Match: "a", ViewerCount: 1, State: protocol.StateStarved}}
		}, "degraded degraded ok"},
	} {
		input := Input{Status: &cluster.Status{HasQuorum: true, Replication: &cluster.ReplicationStatus{}}, LiveMatches: []string{"a", "b"}, IsComplete: true}
		for role := range strings.FieldsSeq("origin relay relay archive archive archive") {
			input.Nodes = append(input.Nodes, cluster.NodeStatus{Node: cluster.Node{Role: cluster.Role(role), Live: true}, Ready: true})
		}
		input.Nodes[origin].Load.Matches = []cluster.MatchLoad{{Match: "a", Publishing: true}, {Match: "b", Publishing: true}}
		test.applyFault(&input)
		for index := range input.Nodes {
			input.Nodes[index].State = GetNodeState(&input.Nodes[index])
		}
		if health := AssessCluster(input); string(health.Level+" "+health.Watching.Level+" "+health.Saving.Level) != test.expected {
			t.Errorf("%s: health = %+v, expected levels %s", name, health, test.expected)
		}
	}
}
