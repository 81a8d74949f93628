package coordinator

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
)

func TestOriginSitesBeginWithThatOfTheActiveOrigin(t *testing.T) {
	match := cluster.Assignment{Match: "m", Origins: []string{"a", "b"}}
	for name, test := range map[string]struct {
		activeID, deadID string
		expected         [cluster.OriginCount]string
	}{
		"no report":    {expected: [2]string{"site-a", "site-b"}},
		"first active": {activeID: "a", expected: [2]string{"site-a", "site-b"}},
		"after a move": {activeID: "b", expected: [2]string{"site-b", "site-a"}},
		"dead origin":  {activeID: "a", deadID: "a", expected: [2]string{"site-b"}},
	} {
		table := &nodeTable{
			reports: map[string]membership.Report{}, byRole: map[cluster.Role][]cluster.NodeStatus{},
		}
		for _, id := range match.Origins {
			var report membership.Report
			report.Node = cluster.Node{ID: id, Role: cluster.RoleOrigin, Site: "site-" + id, Live: id != test.deadID}
			report.Load.Matches = []cluster.MatchLoad{{Key: match.Key(), Publishing: id == test.activeID}}
			table.reports[id] = report
		}
		table.buildIndexes()
		table.getOriginLoads = table.indexOriginLoads
		requireEqual(t, name, table.listOriginSites(match), test.expected)
	}
}
