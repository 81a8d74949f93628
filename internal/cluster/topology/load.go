package topology

import (
	"math"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// nominalViewersPerCore prices a viewer on a relay that has fewer than
	// minCostSample viewers, whose utilization may be mostly that of child relays.
	nominalViewersPerCore = 1000
	minCostSample         = 20
	// A relay's measured cost per viewer varies by about 6% from report to report, so each has only costSampleWeight.
	// A change beyond maxCostNoise is real, as after a change of the CPU quota, and counts at once.
	costSampleWeight = 0.2
	maxCostNoise     = 0.3
	// maxRankingCount bounds the cached rankings, of which those of ended matches are never used again.
	maxRankingCount = 50_000
)

// RelayReport is what placement needs to know about one relay.
type RelayReport struct {
	ID string
	// Site may be empty.
	Site string
	// Host is equal for the relays of one machine.
	Host string
	// Usable is false for a relay that must not appear in tickets.
	Usable bool
	// Suspect is true for a relay whose heartbeat is late, or whose host stalls. It comes last.
	Suspect bool
	// Load needs Utilization, CoreCount and ViewerCount.
	Load cluster.Load
}

type relayState struct {
	id, host                string
	usable, suspect         bool
	coreCount, viewerCount  float64
	utilization, viewerCost float64
	// reportedCost is viewerCost before smoothCost.
	reportedCost float64
}

// siteRelays is the reports of one site's relays at one time.
type siteRelays struct {
	name   string
	relays []relayState
	// rankings is shared with the previous set if that has the same relays.
	rankings *rankingCache

	// Totals of the usable relays.
	usableCount, suspectCount                               int
	coreCount, usedCoreCount, viewerCount, spareViewerCount float64
}

// rankingCache holds, by match, the first indexes of a site's relays in rendezvous order.
type rankingCache struct {
	byMatch  map[string][]int
	maxCount int
}

func newSiteRelays(name string, reports []RelayReport, previous *siteRelays) *siteRelays {
	s := &siteRelays{name: name, relays: make([]relayState, len(reports)), rankings: &rankingCache{byMatch: map[string][]int{}}}
	hasSameID := func(relay relayState, report RelayReport) bool { return relay.id == report.ID }
	hasSameRelays := previous != nil && slices.EqualFunc(previous.relays, reports, hasSameID)
	if hasSameRelays {
		s.rankings = previous.rankings
	}
	for index, report := range reports {
		relay := &s.relays[index]
		*relay = relayState{
			id: report.ID, host: report.Host, usable: report.Usable, suspect: report.Suspect,
			coreCount: float64(max(report.Load.CoreCount, 1)), viewerCount: float64(max(report.Load.ViewerCount, 0)),
			utilization: report.Load.Utilization, viewerCost: EstimateViewerCost(&report.Load),
		}
		spareViewerCount := relay.countViewersBelow(1)
		if relay.reportedCost = relay.viewerCost; hasSameRelays {
			relay.smoothCost(&previous.relays[index])
		}
		if relay.usable {
			s.usableCount++
			if relay.suspect {
				s.suspectCount++
			}
			s.coreCount += relay.coreCount
			s.usedCoreCount += relay.utilization * relay.coreCount
			s.viewerCount += relay.viewerCount
			s.spareViewerCount += spareViewerCount
		}
	}
	return s
}

// smoothCost averages viewerCost, so that utilization follows the viewer count at once and the noise slowly.
// A relay that is nearly full keeps its reported values.
func (r *relayState) smoothCost(previous *relayState) {
	cost, change := previous.viewerCost, r.reportedCost-previous.viewerCost
	if r.reportedCost != previous.reportedCost { // or else it is the same report
		cost += costSampleWeight * change
	}
	isMeasured := min(r.viewerCount, previous.viewerCount) >= minCostSample && r.utilization > 0
	if isMeasured && math.Abs(change) <= maxCostNoise*previous.viewerCost && max(r.utilization, cost*r.viewerCount) < maxFailoverUtilization {
		r.viewerCost, r.utilization = cost, cost*r.viewerCount
	}
}

// countViewersBelow returns how many more viewers would raise the relay to utilization.
func (r *relayState) countViewersBelow(utilization float64) float64 {
	return max(utilization-r.utilization, 0) / r.viewerCost
}

// EstimateViewerCost returns the utilization that one more viewer adds to a relay.
func EstimateViewerCost(load *cluster.Load) float64 {
	if load.ViewerCount >= minCostSample && load.Utilization > 0 {
		return load.Utilization / float64(load.ViewerCount)
	}
	return 1 / float64(max(load.CoreCount, 1)*nominalViewersPerCore)
}

// listRanking returns the indexes of at least the first rankCount relays of match, or of all. Only a
// prefix is cached, so memory grows with the relays that matches use and not with matches times relays.
func (s *siteRelays) listRanking(match string, rankCount int) []int {
	rankings := s.rankings.byMatch
	if ranking := rankings[match]; len(ranking) >= min(rankCount, len(s.relays)) {
		return ranking
	}
	scores, indexes := make([]scoredRelay, len(s.relays)), make([]int, len(s.relays))
	for index := range s.relays {
		scores[index], indexes[index] = scoreRelay(match, s.relays[index].id), index
	}
	slices.SortFunc(indexes, func(a, b int) int { return compareRank(scores[a], scores[b]) })
	if len(rankings) >= s.rankings.maxCount {
		clear(rankings)
	}
	rankings[match] = slices.Clone(indexes[:min(2*rankCount, len(indexes))])
	return rankings[match]
}
