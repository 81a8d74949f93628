package grant

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestMatchesSpreadOverNodesPairsAndConnections(t *testing.T) {
	const matchCount, originCount, archiveCount = 2000, 24, 36
	origins, archives := buildNodes(originCount), buildNodes(archiveCount)
	for index := range origins {
		origins[index].ID = fmt.Sprint("origin-", index)
	}
	selector := NewSelector()
	nodes, pairs, triples, connections := map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}
	for range matchCount {
		matchOrigins := selector.ChooseOrigins(origins, nil)
		chosen := slices.Sorted(slices.Values(selector.ChooseArchives(archives, matchOrigins)))
		triples[fmt.Sprint(chosen)]++
		for index, node := range chosen {
			nodes[node]++
			connections[matchOrigins[0]+" "+node]++
			for _, peer := range chosen[:index] {
				pairs[peer+" "+node]++
			}
		}
	}
	// The means are 166.7, 9.5, 0.3 and 6.9.
	for _, test := range []struct {
		name        string
		matchCounts map[string]int
		limit       int
	}{{"node", nodes, 170}, {"pair", pairs, 12}, {"triple", triples, 5}, {"connection", connections, 9}} {
		peak := slices.Max(slices.Collect(maps.Values(test.matchCounts)))
		t.Logf("%s: %d in use, at most %d matches on one", test.name, len(test.matchCounts), peak)
		if peak > test.limit {
			t.Errorf("one %s has %d matches; expected at most %d", test.name, peak, test.limit)
		}
	}
}

func TestEmptyNodesDoNotShareAllNewMatches(t *testing.T) {
	archives, selector := buildNodes(39), NewSelector()
	for range 2000 {
		selector.ChooseArchives(archives[:36], nil)
	}
	sharedCount := 0
	for range 100 {
		if chosen := selector.ChooseArchives(archives, nil); slices.Contains(chosen, "36") && slices.Contains(chosen, "37") {
			sharedCount++
		}
	}
	if sharedCount > 12 {
		t.Errorf("two new nodes share %d of 100 new matches; expected at most 12", sharedCount)
	}
}

func TestOriginsAndReplicasAreInDifferentSites(t *testing.T) {
	origins, archives, sites := buildNodes(6), buildNodes(6), map[string]string{}
	for index, site := range "aaabbc" {
		origins[index].ID = fmt.Sprint("origin-", index)
		origins[index].Site, archives[index].Site = string(site), string(site)
		sites[origins[index].ID], sites[archives[index].ID] = string(site), string(site)
	}
	selector := NewSelector()
	for range 100 {
		matchOrigins := selector.ChooseOrigins(origins, nil)
		for _, ids := range [][]string{matchOrigins, selector.ChooseArchives(archives, matchOrigins)} {
			usedSites := map[string]bool{}
			for _, id := range ids {
				usedSites[sites[id]] = true
			}
			if len(usedSites) != len(ids) {
				t.Fatalf("nodes %v are in the sites %v", ids, usedSites)
			}
		}
	}
}

func TestKeptOriginsLeaveASharedSite(t *testing.T) {
	for isLive, expected := range map[bool][]string{true: {"1", "2"}, false: {"1", "0"}} {
		origins := buildNodes(3)
		origins[2].Site, origins[2].Live = "b", isLive
		if chosen := NewSelector().ChooseOrigins(origins, []string{"1", "0"}); !slices.Equal(chosen, expected) {
			t.Errorf("the other site's origin is live: %v; origins = %v, expected %v", isLive, chosen, expected)
		}
	}
}
