package topology

import (
	"math"
	"slices"
)

// journal/placement.md has the measurements behind these values.
const (
	// CandidateCount is the number of relays in a ticket.
	CandidateCount = 5
	// matchViewersPerCore is how many viewers of one match a relay takes before
	// the match widens. They all need each keyframe at the same instant.
	matchViewersPerCore = 80
	// A relay takes viewers of a match that it already serves up to
	// carrierLoadRatio times the mean utilization, and of another match up to
	// newMatchLoadRatio times. utilizationSlack is added to both, so that noise
	// in an idle cluster does not scatter matches.
	carrierLoadRatio  = 1.05
	newMatchLoadRatio = 1.0
	utilizationSlack  = 0.05
	// maxUtilization leaves room for reports that lag.
	maxUtilization = 0.9
	// A match's second candidates are spread over one relay for each
	// viewersPerBackup viewers, up to maxBackupWidth or the match's own width.
	viewersPerBackup = 40
	maxBackupWidth   = 8
	// sampleCount is the number of random relays compared when no rank is open.
	sampleCount = 3
)

// Place returns the IDs of up to CandidateCount relays for one new viewer of
// matchID, in the order in which to try them. It returns none only if no relay
// is usable: a viewer that is failing over needs candidates even if IsFull.
func (p *Placer) Place(matchID string) []string {
	if p.usableCount == 0 {
		return nil
	}
	match := p.getMatch(matchID)
	first := p.findOpenRelay(match)
	if first == nil {
		first = p.findOverflowRelay(match)
	}
	if !first.isFull() {
		p.addPendingViewer(match, first)
	}
	ids := make([]string, 0, CandidateCount)
	for _, relay := range p.listCandidates(match, first) {
		ids = append(ids, relay.id)
	}
	return ids
}

// findOpenRelay fills relays in rendezvous order. Coordinators therefore agree
// without communicating, and a relay's parents already serve the match.
func (p *Placer) findOpenRelay(match *matchState) *relayState {
	meanUtilization := p.usedCoreCount / p.coreCount
	for ; match.firstOpenRank < len(p.relays); match.firstOpenRank++ {
		relay := p.getRelayAtRank(match, match.firstOpenRank)
		viewerCount, loadRatio := relay.viewers[match.id].getTotal(), newMatchLoadRatio
		if viewerCount > 0 {
			loadRatio = carrierLoadRatio
		}
		if relay.usable && !relay.suspect && viewerCount < matchViewersPerCore*relay.coreCount &&
			relay.utilization < min(meanUtilization*loadRatio+utilizationSlack, maxUtilization) {
			return relay
		}
	}
	return nil
}

// findOverflowRelay serves a match that is on every relay, or a cluster that is nearly full.
func (p *Placer) findOverflowRelay(match *matchState) *relayState {
	relay := p.sampleRelay(match, max(2*p.estimateWidth(match), CandidateCount))
	if relay.hasHeadroom() {
		return relay
	}
	for _, other := range p.relays {
		// A full relay gains nothing from the viewer, and would have to pull one more match.
		if other.usable && !other.isFull() && (relay.isFull() || chooseLessLoaded(relay, other) == other) {
			relay = other
		}
	}
	return relay
}

// sampleRelay returns the least loaded of a few random relays in the first rankCount ranks.
func (p *Placer) sampleRelay(match *matchState, rankCount int) *relayState {
	var best *relayState
	for range sampleCount {
		if relay := p.getRelayAtRank(match, p.random.IntN(min(rankCount, len(p.relays)))); relay.usable {
			best = chooseLessLoaded(best, relay)
		}
	}
	if best == nil {
		return p.findUsableRelay(p.random.IntN(len(p.relays)))
	}
	return best
}

func (p *Placer) findUsableRelay(startIndex int) *relayState {
	for index := startIndex; ; index++ {
		if relay := p.relays[index%len(p.relays)]; relay.usable {
			return relay
		}
	}
}

func chooseLessLoaded(current, other *relayState) *relayState {
	if current == nil || current.suspect || !other.suspect && other.utilization < current.utilization {
		return other
	}
	return current
}

func (r *relayState) hasHeadroom() bool {
	return r.usable && !r.suspect && r.utilization < maxUtilization
}

// estimateWidth returns the number of relays that the match's audience needs.
func (p *Placer) estimateWidth(match *matchState) int {
	viewersPerRelay := matchViewersPerCore * p.coreCount / float64(p.usableCount)
	return int(math.Ceil(match.viewers.getTotal() / viewersPerRelay))
}

// listCandidates draws backups at random from a window of ranks that grows with
// the audience, and continues in rank order. So a crash scatters a large match
// over relays that mostly serve it already, and moves a small match as a whole.
func (p *Placer) listCandidates(match *matchState, first *relayState) []*relayState {
	candidates := append(make([]*relayState, 0, CandidateCount), first)
	targetCount := min(CandidateCount, p.usableCount)
	addCandidate := func(relay *relayState, eligible bool) {
		if eligible && len(candidates) < targetCount && !slices.Contains(candidates, relay) {
			candidates = append(candidates, relay)
		}
	}
	backupWidth := min(int(match.viewers.getTotal())/viewersPerBackup, maxBackupWidth)
	window := min(1+max(p.estimateWidth(match), backupWidth, 1), len(p.relays))
	meanFreeCores := (p.coreCount - p.usedCoreCount) / float64(p.usableCount)
	for range 3 * CandidateCount {
		relay := p.getRelayAtRank(match, p.random.IntN(window))
		// Rejection sampling makes a relay's share proportional to its free cores.
		accepted := p.random.Float64()*2*meanFreeCores < (1-relay.utilization)*relay.coreCount
		addCandidate(relay, accepted && relay.hasHeadroom())
	}
	for rank := 0; len(candidates) < targetCount && rank < min(window+4*CandidateCount, len(p.relays)); rank++ {
		relay := p.getRelayAtRank(match, rank)
		addCandidate(relay, relay.hasHeadroom())
	}
	// Full relays still take failovers, so the standbys are spread over them too.
	for rank := p.random.IntN(window); len(candidates) < targetCount; rank++ {
		relay := p.getRelayAtRank(match, rank%len(p.relays))
		addCandidate(relay, relay.usable)
	}
	return candidates
}

func (p *Placer) addPendingViewer(match *matchState, relay *relayState) {
	estimate := relay.viewers[match.id]
	estimate.pending += p.ticketWeight
	relay.viewers[match.id] = estimate
	match.viewers.pending += p.ticketWeight
	relay.utilization += p.ticketWeight * relay.viewerCost
	p.usedCoreCount += p.ticketWeight * relay.viewerCost * relay.coreCount
	if relay.isFull() {
		p.fullCount++
	}
}

// getRelayAtRank caches only a prefix of the ranking, so memory grows with the
// relays that matches use and not with matches times relays.
func (p *Placer) getRelayAtRank(match *matchState, rank int) *relayState {
	if rank < len(match.ranking) {
		return match.ranking[rank]
	}
	type rankedRelay struct {
		scoredRelay
		state *relayState
	}
	prefixLength := min(4*(rank+CandidateCount), len(p.relays))
	best := make([]rankedRelay, 0, prefixLength+1)
	for _, relay := range p.relays {
		scored := scoreRelay(match.id, relay.id)
		if len(best) == prefixLength && compareRank(scored, best[prefixLength-1].scoredRelay) > 0 {
			continue
		}
		index, _ := slices.BinarySearchFunc(best, scored, func(a rankedRelay, b scoredRelay) int { return compareRank(a.scoredRelay, b) })
		best = slices.Insert(best, index, rankedRelay{scored, relay})
		best = best[:min(len(best), prefixLength)]
	}
	match.ranking = make([]*relayState, len(best))
	for index, relay := range best {
		match.ranking[index] = relay.state
	}
	return match.ranking[rank]
}
