package topology

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
)

func buildView(relayCount, fanout int) *cluster.View {
	view := &cluster.View{RelayFanout: fanout, Nodes: map[string]cluster.Node{"origin": {ID: "origin", Role: cluster.RoleOrigin, Live: true}}}
	for index := range relayCount {
		id := formatRelayID(index)
		view.Nodes[id] = cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true}
	}
	return view
}

func formatRelayID(index int) string { return fmt.Sprintf("relay-%04d", index) }

// Relays of different versions share trees, so the score must never change.
func TestScoreIsStable(t *testing.T) {
	const expected uint64 = 0x4fac402f888b30bc
	if score := scoreRelay("final", "relay-0").score; score != expected {
		t.Fatalf("score = %#x, expected %#x", score, expected)
	}
}

func TestParentsOutrankTheirChildInAnyView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		relayCount := rapid.IntRange(1, 60).Draw(t, "relayCount")
		siteCount, wasRefused := rapid.IntRange(1, 20).Draw(t, "siteCount"), rapid.Bool().Draw(t, "wasRefused")
		view := buildView(relayCount, rapid.IntRange(0, 13).Draw(t, "fanout"))
		for index := range relayCount {
			node := view.Nodes[formatRelayID(index)]
			node.Live, node.Draining = rapid.IntRange(0, 5).Draw(t, "live") < 5, rapid.IntRange(0, 9).Draw(t, "draining") == 9
			node.Site = fmt.Sprint("site-", rapid.IntRange(1, siteCount).Draw(t, "site"))
			view.Nodes[node.ID] = node
		}
		match, self := rapid.String().Draw(t, "match"), formatRelayID(rapid.IntRange(0, relayCount).Draw(t, "self"))
		if count := len(FindSources(view, match, self, Position{}).Parents); 0 < count && count < RootCount {
			t.Fatalf("a relay that is no root has %d parents", count)
		}
		parents := FindSources(view, match, self, Position{
			Parent: formatRelayID(rapid.IntRange(0, relayCount).Draw(t, "parent")), HasChildren: rapid.Bool().Draw(t, "hasChildren"),
			WasRefused: wasRefused,
		}).Parents
		seen := map[string]bool{}
		for _, parent := range parents {
			if seen[parent.ID] || parent.Role != cluster.RoleRelay || !parent.IsAvailable() ||
				compareRank(scoreRelay(match, parent.ID), scoreRelay(match, self)) >= 0 {
				t.Fatalf("%+v is not a legal parent of %s", parent, self)
			}
			seen[parent.ID] = true
		}
	})
}

func TestTreeHasTwoRootsAndSpreadsOrphans(t *testing.T) {
	const relayCount = 120
	view := buildView(relayCount, 0)
	roots, childCounts, orphanCounts := map[string]bool{}, map[string]int{}, map[[2]string]int{}
	for index := range relayCount {
		if parents := FindSources(view, "final", formatRelayID(index), Position{}).Parents; len(parents) == 0 {
			roots[formatRelayID(index)] = true
		} else {
			childCounts[parents[0].ID]++
			orphanCounts[[2]string{parents[0].ID, parents[1].ID}]++
		}
	}
	if len(roots) != RootCount {
		t.Errorf("roots = %v, expected %d", roots, RootCount)
	}
	for parents, count := range orphanCounts {
		if childCounts[parents[0]] > DefaultFanout || count > 1 && !roots[parents[0]] {
			t.Errorf("%s has %d children, of which %d would move to %s", parents[0], childCounts[parents[0]], count, parents[1])
		}
	}
}

func TestStallingRelaysFeedNoChildWhileMostAreHealthy(t *testing.T) {
	const relayCount = 10
	for stallingCount, feedsChild := range map[int]bool{1: false, 4: false, 5: true} {
		view, hasChild := buildView(relayCount, 2), false
		for index := range stallingCount {
			node := view.Nodes[formatRelayID(index)]
			node.Stalling = true
			view.Nodes[node.ID] = node
		}
		for index := range 20 * relayCount {
			match, self := fmt.Sprint("match-", index/relayCount), formatRelayID(index%relayCount)
			for _, parent := range FindSources(view, match, self, Position{Parent: formatRelayID(0)}).Parents {
				hasChild = hasChild || parent.Stalling
			}
		}
		if hasChild != feedsChild {
			t.Errorf("with %d of %d relays stalling, one of them is a parent: %t", stallingCount, relayCount, hasChild)
		}
	}
}
