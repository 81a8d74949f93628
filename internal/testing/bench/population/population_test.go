package population

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func newPopulation(t *testing.T, viewerGroup string) *Population {
	return New(testenv.Must(scenario.Parse([]byte(`
name: test
seed: 3
duration: 100s
cluster: {coordinators: 1, origins: 1, relays: 3, archives: 3}
matches:
  - {name: ranked, count: 4, bitrate_kbps: 1000}
  - {name: short, count: 1, start_at: 10s, duration: 20s}
links:
  varied: {rate_kbps: [1000, 2000], rtt_ms: [10, 50], queue_ms: 50}
viewers:
  - {name: crowd, link: varied, ` + viewerGroup + "}\n")))(t))
}

func TestWorkersPartitionTheSameViewers(t *testing.T) {
	const group = "count: 50, matches: ranked, mean_session: 20s"
	expected, actual := map[ID]*Viewer{}, map[ID]*Viewer{}
	for viewer := range newPopulation(t, group).ListViewers(0, 1) {
		expected[viewer.ID] = viewer
	}
	for worker := range 3 {
		for viewer := range newPopulation(t, group).ListViewers(worker, 3) {
			if actual[viewer.ID] != nil {
				t.Fatalf("two workers run %v", viewer)
			}
			actual[viewer.ID] = viewer
		}
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("three workers have %d viewers that differ from one worker's %d", len(actual), len(expected))
	}
	if count := len(expected); count < 250 || count > 350 {
		t.Errorf("50 slots have %d sessions; expected about 6 each", count)
	}
}

func TestMatchesFollowZipfAndClassesFollowTheLink(t *testing.T) {
	viewerCounts, fastCount, strugglingCount := make([]float64, 4), 0.0, 0.0
	for viewer := range newPopulation(t, "count: 10000, matches: ranked").ListViewers(0, 1) {
		viewerCounts[viewer.Match.Rank]++
		if viewer.IsFast() {
			fastCount++
		}
		if struggling, _ := viewer.IsStruggling(0); struggling {
			strugglingCount++
		}
	}
	actual, expected := slices.Concat(viewerCounts, []float64{fastCount, strugglingCount}), []float64{4800, 2400, 1600, 1200, 5000, 3000}
	if !slices.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) < 150 }) {
		t.Errorf("viewers by rank, fast and struggling are %v; expected about %v", actual, expected)
	}
}

func TestSlotIsOccupiedExactlyWhileAMatchIsLive(t *testing.T) {
	next := 10 * time.Second
	for viewer := range newPopulation(t, "count: 1, matches: short, mean_session: 2s, initial_relay: all").ListViewers(0, 1) {
		if viewer.JoinAt != next || viewer.InitialRelay != viewer.Session%3 {
			t.Errorf("%v joins relay %d at %v; expected each relay in turn, at %v", viewer, viewer.InitialRelay, viewer.JoinAt, next)
		}
		next = viewer.LeaveAt
	}
	if next != 30*time.Second {
		t.Errorf("the last viewer leaves at %v; the match ends at 30s", next)
	}
}

func TestStalledViewerStrugglesAfterOneSecond(t *testing.T) {
	for viewer := range newPopulation(t, "count: 20, matches: ranked, behavior: stalled").ListViewers(0, 1) {
		_, until := viewer.IsStruggling(0)
		if struggling, _ := viewer.IsStruggling(until); viewer.IsFast() || !struggling || until != time.Second {
			t.Errorf("%v: fast %t, struggling %t at %v", viewer, viewer.IsFast(), struggling, until)
		}
	}
}

func TestLeaveAtEndsEverySessionOfItsGroup(t *testing.T) {
	source, err := scenario.Parse([]byte(`{duration: 60s, matches: [{name: final}], links: {cable: {rate_kbps: 9000}},
  viewers: [{name: crowd, count: 9, matches: final, link: cable, mean_session: 5s, leave_at: 20s}]}`))
	if err != nil {
		t.Fatal(err)
	}
	var watchTime time.Duration
	for viewer := range New(source).ListViewers(0, 1) {
		watchTime += viewer.LeaveAt - viewer.JoinAt
	}
	if watchTime != 9*20*time.Second {
		t.Errorf("9 slots watch for %v in total; expected 20s each", watchTime)
	}
}

func TestZipfSlicesKeepTheDistributionAndLimitEachSitesMatches(t *testing.T) {
	const siteCount, matchCount, sliceCount, viewerCount = 8, 80, 5, 40_000
	everyone := New(testenv.Must(scenario.Parse([]byte(`{duration: 9s, cluster: {relays: 16, sites: 8},
matches: [{name: ranked, count: 80}], links: {wide: {rate_kbps: 9000}},
viewers: [{name: crowd, count: 40000, matches: ranked, link: wide, zipf_slices: 5}]}`)))(t))
	var counts [matchCount]float64
	pairCount := 0
	for site := range siteCount {
		ranks := map[int]bool{}
		for viewer := range everyone.ListViewers(site, siteCount) {
			if !slices.Equal(viewer.SiteRelays, []int{site, site + siteCount}) {
				t.Fatalf("%v of worker %d has the relays %v", viewer, site, viewer.SiteRelays)
			}
			counts[viewer.Match.Rank]++
			ranks[viewer.Match.Rank] = true
		}
		pairCount += len(ranks)
	}
	if limit := matchCount + siteCount*sliceCount; pairCount > limit {
		t.Errorf("there are %d pairs of a site and a match; expected at most %d", pairCount, limit)
	}
	const totalWeight = 4.9655 // the 80th harmonic number
	for rank, count := range counts {
		expected := viewerCount / totalWeight / float64(rank+1)
		if math.Abs(count-expected) > 4*math.Sqrt(expected) {
			t.Errorf("rank %d has %v viewers; expected %.0f", rank, count, expected)
		}
	}
}
