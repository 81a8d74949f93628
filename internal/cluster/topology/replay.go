package topology

import (
	"math/rand/v2"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

// replayWidth relays share the replays of a match until they fill up. That bounds the copies of a
// segment that archive nodes send, and absorbs the viewers who arrive between two load reports.
const replayWidth = 16

// PlaceReplay returns up to CandidateCount of relays, in the order in which to try them. Two of site
// come first while they have spare capacity, and those of other sites follow.
func PlaceReplay(match, site string, relays []cluster.NodeStatus, random *rand.Rand) []cluster.Node {
	var preferred, others []cluster.NodeStatus
	for _, relay := range relays {
		if site != "" && relay.Site == site && relay.Load.SpareByteRate > 0 {
			preferred = append(preferred, relay)
		} else {
			others = append(others, relay)
		}
	}
	first, rest := drawReplayRelays(match, preferred, random), drawReplayRelays(match, others, random)
	chosen := slices.Insert(first, min(len(first), otherSiteIndex), rest...)
	return chosen[:min(len(chosen), CandidateCount)]
}

// drawReplayRelays returns up to CandidateCount of relays. They are drawn,
// in proportion to their spare capacity, from the match's first relays that have at least half the mean.
func drawReplayRelays(match string, relays []cluster.NodeStatus, random *rand.Rand) []cluster.Node {
	type candidate struct {
		scoredRelay
		status *cluster.NodeStatus
	}
	var totalRate int64
	for index := range relays {
		totalRate += relays[index].Load.SpareByteRate
	}
	var open []candidate
	for index := range relays {
		if relay := &relays[index]; len(relays) <= CandidateCount || 2*relay.Load.SpareByteRate*int64(len(relays)) >= totalRate {
			open = append(open, candidate{scoreRelay(match, relay.ID), relay})
		}
	}
	slices.SortFunc(open, func(a, b candidate) int { return compareRank(a.scoredRelay, b.scoredRelay) })
	open = open[:min(len(open), replayWidth)]
	var chosen []cluster.Node
	for len(open) > 0 && len(chosen) < CandidateCount {
		var drawn int
		var totalWeight int64
		for index, relay := range open { // reservoir sampling
			weight := relay.status.Load.SpareByteRate + 1
			if totalWeight += weight; random.Int64N(totalWeight) < weight {
				drawn = index
			}
		}
		chosen = append(chosen, open[drawn].status.Node)
		open = slices.Delete(open, drawn, drawn+1)
	}
	return chosen
}
