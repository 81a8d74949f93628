package topology

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
)

func TestTicketsListSites(t *testing.T) {
	// sites has one letter for each relay. expected matches those of a ticket's relays.
	for name, test := range map[string]struct {
		sites, expected  string
		request          Request
		utilizations     map[string]float64
		downSite         string
		expectedFullness bool
	}{
		"own site first":  {sites: "aaaaabbcc", request: Request{Site: "a"}, expected: "aa[bc]aa"},
		"two relays":      {sites: "aabbcc", request: Request{Site: "b"}, expected: "bb[ac]"},
		"one relay":       {sites: "abb", request: Request{Site: "a"}, expected: "ab"},
		"one site":        {sites: "aaa", request: Request{Site: "a"}, expected: "aaa"},
		"no site":         {sites: "aabb", expected: "aab|bba"},
		"unknown site":    {sites: "aabb", request: Request{Site: "z"}, expected: "aab|bba"},
		"own site down":   {sites: "aabbcc", request: Request{Site: "a"}, downSite: "a", expected: "bbc|ccb"},
		"other site down": {sites: "aabbcc", request: Request{Site: "a"}, downSite: "b", expected: "aac"},
		"own site full": {
			sites: "aabbcc", request: Request{Site: "a"}, utilizations: map[string]float64{"a": 1}, expected: "bbc|ccb",
		},
		"other site full": {
			sites: "aabbcc", request: Request{Site: "a"}, utilizations: map[string]float64{"c": 1}, expected: "aab",
		},
		"site of the active origin": {
			sites: "aabbcc", request: Request{Site: "a", OriginSites: [2]string{"c", "b"}}, expected: "aac",
		},
		"active origin in the own site": {
			sites: "aabbcc", request: Request{Site: "a", OriginSites: [2]string{"a", "b"}}, expected: "aab",
		},
		"origin's site down": {
			sites: "aabbcc", request: Request{Site: "a", OriginSites: [2]string{"a", "b"}}, downSite: "b",
			expected: "aac",
		},
		"stale reports": {
			sites: "aabb", request: Request{Site: "a", HasStaleReports: true}, utilizations: map[string]float64{"a": 1},
			expected: "aab",
		},
		"all full": {
			sites: "aabb", request: Request{Site: "a"}, utilizations: map[string]float64{"a": 1, "b": 1},
			expected: "aab", expectedFullness: true,
		},
	} {
		reports, sites := buildReports(len(test.sites)), map[string]string{}
		for index := range reports {
			report := &reports[index]
			report.Site = test.sites[index : index+1]
			report.Usable, report.Load.Utilization = report.Site != test.downSite, test.utilizations[report.Site]
			sites[report.ID] = report.Site
		}
		placer := buildPlacer(reports)
		for index := range 50 {
			test.request.Match = fmt.Sprint("match-", index)
			placement, actual := placer.Place(test.request), ""
			for _, id := range placement.RelayIDs {
				actual += sites[id]
			}
			if !regexp.MustCompile("^("+test.expected+")$").MatchString(actual) || placement.IsFull != test.expectedFullness {
				t.Fatalf("%s: sites %q, full %t; expected %q", name, actual, placement.IsFull, test.expected)
			}
		}
	}
}

func TestFailoverSpreadsIfTheSiteOfAnOriginWouldBeCrowded(t *testing.T) {
	for name, test := range map[string]struct{ siteViewerCount, matchViewerCount int }{
		"large site": {siteViewerCount: 100_000}, "large match": {matchViewerCount: 1000},
	} {
		reports, sitesByID, ticketCounts := buildReports(9), map[string]string{}, map[string]int{}
		for index := range reports {
			reports[index].Site = "abc"[index/3:][:1]
			sitesByID[reports[index].ID] = reports[index].Site
		}
		reports[0].Load.ViewerCount, reports[0].Load.Utilization = test.siteViewerCount, 0.1
		placer := buildPlacer(reports)
		request := Request{Match: "m", Site: "a", ViewerCount: test.matchViewerCount, OriginSites: [2]string{"a", "b"}}
		for range 100 {
			ticketCounts[sitesByID[placer.Place(request).RelayIDs[otherSiteIndex]]]++
		}
		if min(ticketCounts["b"], ticketCounts["c"]) < 30 {
			t.Errorf("%s: the failover sites are %v; expected about 50 each of b and c", name, ticketCounts)
		}
	}
}

func TestStandbysLeaveTheSiteOnceTheyWouldNotFit(t *testing.T) {
	const spareViewerCount = 500
	reports := buildReports(3)
	reports[0].Site, reports[1].Site, reports[2].Site = "a", "a", "b"
	reports[1].Load.Utilization = 1 - spareViewerCount/(4.0*nominalViewersPerCore)
	placer, standbyCounts := buildPlacer(reports), map[string]int{}
	for index := range 800 {
		standbyCounts[placer.Place(Request{Match: fmt.Sprint("match-", index), Site: "a"}).RelayIDs[1]]++
	}
	if standbyCounts[reports[1].ID] != spareViewerCount || standbyCounts[reports[2].ID] != 300 {
		t.Errorf("standbys %v; expected %d in site a and the rest in site b", standbyCounts, spareViewerCount)
	}
}

func TestReplaysPreferTheSiteWhileItHasCapacity(t *testing.T) {
	for spareByteRate, expected := range map[int64]string{1: "aabbb", 0: "bbbbb"} {
		var relays []cluster.NodeStatus
		for index, site := range "aaabbbbb" {
			relay := cluster.NodeStatus{Node: cluster.Node{ID: formatRelayID(index), Site: string(site)}}
			relay.Load.SpareByteRate = map[rune]int64{'a': spareByteRate, 'b': 1000}[site]
			relays = append(relays, relay)
		}
		actual := ""
		for _, relay := range PlaceReplay("final", "a", relays, rand.New(rand.NewPCG(1, 0))) {
			actual += relay.Site
		}
		if actual != expected {
			t.Errorf("with %d spare bytes per second in site a, sites %q; expected %q", spareByteRate, actual, expected)
		}
	}
}
