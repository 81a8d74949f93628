package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/internal/cluster"
)

func buildReports(relayCount int) []RelayReport {
	reports := make([]RelayReport, relayCount)
	for index := range reports {
		reports[index] = RelayReport{ID: formatRelayID(index), Usable: true, Load: cluster.Load{CoreCount: 4}}
	}
	return reports
}

func buildPlacer(reports []RelayReport) *Placer {
	placer := NewPlacer(1)
	placer.Update(0, NewRelaySet(reports, nil), 1)
	return placer
}

func placeViewer(placer *Placer, match string, viewerCount int) []string {
	return placer.Place(Request{Match: match, ViewerCount: viewerCount}).RelayIDs
}

// countFirstCandidates places viewersPerMatch viewers of each of matchCount matches.
func countFirstCandidates(placer *Placer, matchCount, viewersPerMatch int) map[string]int {
	counts := map[string]int{}
	for index := range matchCount * viewersPerMatch {
		counts[placeViewer(placer, fmt.Sprint("match-", index%matchCount), 0)[0]]++
	}
	return counts
}

func TestTicketsHoldDistinctUsableRelays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		placer := NewPlacer(1)
		for _, now := range []time.Duration{0, time.Minute, 2 * time.Minute} {
			reports, usable := buildReports(rapid.IntRange(0, 40).Draw(t, "relayCount")), map[string]bool{}
			for index := range reports {
				report := &reports[index]
				report.Suspect = rapid.Bool().Draw(t, "suspect")
				report.Load = cluster.Load{Utilization: rapid.Float64Range(0, 2).Draw(t, "utilization"), CoreCount: rapid.IntRange(0, 8).Draw(t, "cores")}
				if report.Usable = rapid.Bool().Draw(t, "usable"); report.Usable {
					usable[report.ID] = true
				}
			}
			placer.Update(now, NewRelaySet(reports, placer.RelaySet), rapid.IntRange(1, 2000).Draw(t, "placerCount"))
			for index := range 100 {
				ids := placeViewer(placer, "final", index*index*index)
				distinct := slices.Compact(slices.Sorted(slices.Values(ids)))
				if len(ids) != min(CandidateCount, len(usable)) || len(distinct) != len(ids) || slices.ContainsFunc(ids, func(id string) bool { return !usable[id] }) {
					t.Fatalf("candidates = %v with usable relays %v", ids, usable)
				}
			}
		}
	})
}

func TestMatchWidensWithItsAudience(t *testing.T) {
	for viewerCount, expected := range map[int]int{1: 1, 150: 1, 1000: 4, 40_000: 120} {
		if counts := countFirstCandidates(buildPlacer(buildReports(120)), 1, viewerCount); len(counts) != expected {
			t.Errorf("%d viewers are on %d relays, expected %d", viewerCount, len(counts), expected)
		}
	}
}

func TestSmallMatchStaysOnARelayThatALargerOneLeaves(t *testing.T) {
	reports := buildReports(4)
	first := placeViewer(buildPlacer(reports), "final", 0)[0]
	for index := range reports {
		viewerCount := 200
		if reports[index].ID == first {
			viewerCount += smallMatchViewers
		}
		reports[index].Load.ViewerCount, reports[index].Load.Utilization = viewerCount, float64(viewerCount)/4000
	}
	for viewerCount, shouldStay := range map[int]bool{1: true, smallMatchViewers: false} {
		if relay := placeViewer(buildPlacer(reports), "final", viewerCount)[0]; (relay == first) != shouldStay {
			t.Errorf("a match of %d viewers is placed on %s; its first relay is %s", viewerCount, relay, first)
		}
	}
}

func TestSmallMatchUsesTheRootsOfItsTree(t *testing.T) {
	placer, view := buildPlacer(buildReports(120)), buildView(120, 0)
	for range 40 {
		for _, id := range placeViewer(placer, "final", 0)[:RootCount] {
			if len(FindSources(view, "final", id, Position{}).Parents) > 0 {
				t.Fatalf("%s is among the first two candidates but is no root", id)
			}
		}
	}
}

func TestUtilizationIsBoundedWithUnequalCores(t *testing.T) {
	reports := buildReports(6)
	reports[0].Load.CoreCount = 16
	counts := countFirstCandidates(buildPlacer(reports), 200, 100)
	const meanUtilization = 200 * 100.0 / (36 * nominalViewersPerCore)
	for _, report := range reports {
		utilization := float64(counts[report.ID]-1) / float64(report.Load.CoreCount*nominalViewersPerCore)
		if utilization > meanUtilization*maxLoadRatio+maxSlack {
			t.Errorf("%s has utilization %.2f with a mean of %.2f", report.ID, utilization, meanUtilization)
		}
	}
}

func TestBusyAndSilentRelaysAreNotFirstCandidates(t *testing.T) {
	reports := buildReports(8)
	reports[0].Load.Utilization, reports[1].Suspect = 0.95, true
	counts := countFirstCandidates(buildPlacer(reports), 50, 100)
	if counts[reports[0].ID] > 0 || counts[reports[1].ID] > 0 {
		t.Errorf("first candidates = %v, expected none of the first two relays", counts)
	}
}

func TestClaimsWidenAMatchUntilTheyExpire(t *testing.T) {
	placer := buildPlacer(buildReports(120))
	placer.Update(0, placer.RelaySet, 120)
	first := placeViewer(placer, "final", 0)[0]
	if counts := countFirstCandidates(placer, 1, 20); len(counts) < 7 {
		t.Errorf("20 tickets of each of 120 placers are on %d relays, expected at least 7", len(counts))
	}
	placer.Update(maxReportDelay, placer.RelaySet, 120)
	placer.Update(2*maxReportDelay, placer.RelaySet, 120)
	site := placer.sitePlacers[""]
	if count := len(site.claims) + len(site.oldClaims); count != 0 || placeViewer(placer, "final", 0)[0] != first {
		t.Errorf("the placer has claims for %d matches, expected none, and %s as the first candidate again", count, first)
	}
}

func TestLastRoomIsFoundAndTicketsAreLimitedToTwiceIt(t *testing.T) {
	reports := buildReports(120)
	for index := range reports {
		reports[index].Load.Utilization, reports[index].Load.ViewerCount = 1, 128
	}
	reports[77].Load.Utilization, reports[77].Load.ViewerCount = 0.75, 96
	placer, standbyCounts := buildPlacer(reports), map[string]int{}
	for index := range 2 * (128 - 96) {
		if isFull, first := placer.sitePlacers[""].isFull(), placeViewer(placer, "final", 0)[0]; isFull || first != reports[77].ID {
			t.Fatalf("ticket %d: full %v, first candidate %s; expected capacity on %s", index, isFull, first, reports[77].ID)
		}
	}
	for range 100 {
		standbyCounts[placeViewer(placer, "final", 0)[1]]++
	}
	if !placer.sitePlacers[""].isFull() || len(standbyCounts) < 3 {
		t.Errorf("full %v with second candidates %v; expected true and at least 3 relays", placer.sitePlacers[""].isFull(), standbyCounts)
	}
	reports[77].Load.Utilization, reports[77].Load.ViewerCount = 0.5, 64
	if placer.Update(time.Second, NewRelaySet(reports, placer.RelaySet), 1); placer.sitePlacers[""].isFull() {
		t.Error("the cluster is full after a report of capacity")
	}
}

func TestStandbyIsOnAnotherMachine(t *testing.T) {
	reports, hosts := buildReports(6), map[string]string{}
	for index := range reports {
		reports[index].Host = fmt.Sprint("host-", index/3)
		hosts[reports[index].ID] = reports[index].Host
	}
	placer := buildPlacer(reports)
	for index := range 1000 {
		if ids := placeViewer(placer, fmt.Sprint("match-", index%50), 0); hosts[ids[0]] == hosts[ids[1]] {
			t.Fatalf("the first two of the candidates %v are on %s", ids, hosts[ids[0]])
		}
	}
}

func TestPreferredRelayComesFirstOnlyWhileItHasRoom(t *testing.T) {
	const relayCount = 4
	last := relayCount - 1
	for name, test := range map[string]struct {
		changeReport func(*RelayReport)
		isFirst      bool
	}{
		"mean load": {func(*RelayReport) {}, true},
		"busy":      {func(report *RelayReport) { report.Load.ViewerCount, report.Load.Utilization = 3200, 0.8 }, false},
		"suspect":   {func(report *RelayReport) { report.Suspect = true }, false},
		"unusable":  {func(report *RelayReport) { report.Usable = false }, false},
	} {
		reports := buildReports(relayCount)
		preferredID := placeViewer(buildPlacer(reports), "final", 0)[last]
		for index := range reports {
			if reports[index].Load.ViewerCount, reports[index].Load.Utilization = 2000, 0.5; reports[index].ID == preferredID {
				test.changeReport(&reports[index])
			}
		}
		ids := buildPlacer(reports).Place(Request{Match: "final", PreferredRelay: preferredID}).RelayIDs
		if ids[0] == preferredID != test.isFirst || slices.Contains(ids[1:], ids[0]) {
			t.Errorf("%s: the candidates are %v; expected %s first: %v", name, ids, preferredID, test.isFirst)
		}
	}
}

func TestCrowdAtOneRelaySpreadsBeforeAnyReport(t *testing.T) {
	const viewerCount = 1000
	placer, request, keptCount := buildPlacer(buildReports(4)), Request{Match: "final", PreferredRelay: formatRelayID(0)}, 0
	for range viewerCount {
		if placer.Place(request).RelayIDs[0] == request.PreferredRelay {
			keptCount++
		}
	}
	if keptCount > viewerCount/3 {
		t.Errorf("one of 4 relays kept %d of %d viewers; expected at most a third", keptCount, viewerCount)
	}
}
