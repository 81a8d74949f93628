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
	placer := NewPlacer(1, 1)
	placer.Update(0, reports)
	return placer
}

// countFirstCandidates places viewersPerMatch viewers of each of matchCount matches.
func countFirstCandidates(placer *Placer, matchCount, viewersPerMatch int) map[string]int {
	counts := map[string]int{}
	for index := range matchCount * viewersPerMatch {
		counts[placer.Place(fmt.Sprint("match-", index%matchCount))[0]]++
	}
	return counts
}

func TestTicketsHoldDistinctUsableRelays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		placer := NewPlacer(3, 1)
		for _, now := range []time.Duration{0, time.Minute, 2 * time.Minute} {
			reports, usable := buildReports(rapid.IntRange(0, 40).Draw(t, "relayCount")), map[string]bool{}
			for index := range reports {
				report := &reports[index]
				report.ReportedAt = now - time.Duration(rapid.IntRange(0, 3).Draw(t, "age"))*time.Second
				report.Load = cluster.Load{Utilization: rapid.Float64Range(0, 2).Draw(t, "utilization"), CoreCount: rapid.IntRange(0, 8).Draw(t, "cores")}
				if report.Usable = rapid.Bool().Draw(t, "usable"); report.Usable {
					usable[report.ID] = true
				}
			}
			placer.Update(now, reports)
			for range 100 {
				ids := placer.Place("final")
				distinct := slices.Compact(slices.Sorted(slices.Values(ids)))
				if len(ids) != min(CandidateCount, len(usable)) || len(distinct) != len(ids) || slices.ContainsFunc(ids, func(id string) bool { return !usable[id] }) {
					t.Fatalf("candidates = %v with usable relays %v", ids, usable)
				}
			}
		}
	})
}

func TestMatchWidensWithItsAudience(t *testing.T) {
	for viewerCount, expected := range map[int]int{1: 1, 150: 1, 1000: 5, 40_000: 120} {
		if counts := countFirstCandidates(buildPlacer(buildReports(120)), 1, viewerCount); len(counts) != expected {
			t.Errorf("%d viewers are on %d relays, expected %d", viewerCount, len(counts), expected)
		}
	}
}

func TestSmallMatchUsesTheRootsOfItsTree(t *testing.T) {
	placer, view := buildPlacer(buildReports(120)), buildView(120, 0)
	for range viewersPerBackup {
		for _, id := range placer.Place("final")[:RootCount] {
			if _, isRoot := FindParents(view, "final", id); !isRoot {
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
		if utilization > meanUtilization*carrierLoadRatio+utilizationSlack {
			t.Errorf("%s has utilization %.2f with a mean of %.2f", report.ID, utilization, meanUtilization)
		}
	}
}

func TestBusyAndSilentRelaysAreNotFirstCandidates(t *testing.T) {
	reports := buildReports(8)
	reports[0].Load.Utilization, reports[1].ReportedAt = 0.95, -2*time.Second
	counts := countFirstCandidates(buildPlacer(reports), 50, 100)
	if counts[reports[0].ID] > 0 || counts[reports[1].ID] > 0 {
		t.Errorf("first candidates = %v, expected none of the first two relays", counts)
	}
}

func TestPlacerForgetsMatchesThatNoRelayReports(t *testing.T) {
	reports := buildReports(1)
	placer := buildPlacer(reports)
	countFirstCandidates(placer, 1000, 10)
	reports[0].Load.Matches = []cluster.MatchLoad{{Match: "match-7", ViewerCount: 9}}
	for range 3 {
		reports[0].ReportedAt += time.Second
		placer.Update(reports[0].ReportedAt, reports)
	}
	if len(placer.matches) != 1 || placer.GetViewerCount("match-7") != 9 {
		t.Errorf("placer holds %d matches and %d viewers of match-7, expected 1 and 9", len(placer.matches), placer.GetViewerCount("match-7"))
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
		if isFull, first := placer.IsFull(), placer.Place("final")[0]; isFull || first != reports[77].ID {
			t.Fatalf("ticket %d: full %v, first candidate %s; expected room on %s", index, isFull, first, reports[77].ID)
		}
	}
	for range 100 {
		standbyCounts[placer.Place("final")[1]]++
	}
	if !placer.IsFull() || len(standbyCounts) < 3 {
		t.Errorf("full %v with second candidates %v; expected true and at least 3 relays", placer.IsFull(), standbyCounts)
	}
	reports[77].ReportedAt = time.Second
	reports[77].Load.Utilization, reports[77].Load.ViewerCount = 0.5, 64
	if placer.Update(time.Second, reports); placer.IsFull() {
		t.Error("the cluster is full after a report of room")
	}
}
