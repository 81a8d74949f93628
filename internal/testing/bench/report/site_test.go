package report

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/monitor"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestSiteEntriesCountSimultaneousParentsOutsideTheSite(t *testing.T) {
	const source = "{duration: 9s, cluster: {relays: 8, sites: 2}, matches: [{name: final, count: 2}]}"
	type edge = checker.TreeEdge
	for name, test := range map[string]struct {
		edge     checker.TreeEdge
		expected int
	}{
		"a second entry":        {edge{Match: "final-0", Node: "relay-2", Parent: "relay-1", From: time.Second}, 2},
		"a later entry":         {edge{Match: "final-0", Node: "relay-2", Parent: "relay-1", From: time.Minute}, 1},
		"a parent in the site":  {edge{Match: "final-0", Node: "relay-2", Parent: "relay-0"}, 1},
		"an origin in the site": {edge{Match: "final-0", Node: "relay-2", Parent: "origin-0"}, 1},
		"another site":          {edge{Match: "final-0", Node: "relay-1", Parent: "origin-0"}, 1},
		"another match":         {edge{Match: "final-1", Node: "relay-2", Parent: "origin-1"}, 1},
	} {
		first := checker.TreeEdge{Match: "final-0", Node: "relay-0", Parent: "origin-1", Until: time.Second}
		tree := &monitor.TreeHistory{Edges: []checker.TreeEdge{first, test.edge}}
		result := testenv.Must(Merge([]*Shard{{ScenarioSource: []byte(source), Tree: tree}}))(t)
		if actual := *result.MatchGroups["final"].SiteEntryCountPeak; actual != test.expected {
			t.Errorf("%s: site_entry_count_peak is %d; expected %d", name, actual, test.expected)
		}
	}
}
