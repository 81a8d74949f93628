package topology

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// journal/decisions/placement.md has the measurements behind these values.
const (
	// CandidateCount is the number of relays in a ticket.
	CandidateCount = 5
	// matchViewersPerCore is how many viewers of one match a relay takes before
	// the match widens. They all need each keyframe at the same instant.
	matchViewersPerCore = 80
	// A relay has capacity up to maxLoadRatio times the mean utilization, plus a slack.
	maxLoadRatio = 1.03
	// The slack keeps a match on few relays. That saves more in a cluster with more relays,
	// so it is slackViewersPerRelay for each of them, up to a utilization of maxSlack.
	slackViewersPerRelay = 2
	maxSlack             = 0.07
	// minSlackTickets keeps a placer from moving a match because of its own few tickets.
	minSlackTickets = 2
	// A second relay for a small match costs a subscription and evens out few viewers. So a match's slack is larger
	// by the viewers that it lacks to smallMatchViewers, and the large matches fill the other relays.
	smallMatchViewers = 40
	// maxTicketWeight is the most viewers that one ticket adds to the load of its relay. Among more
	// placers, one placer's tickets are too small a sample of the load that reports do not show yet.
	maxTicketWeight = 32
	// reportDelay is the mean time from a ticket to the arrival of a report that includes its viewer.
	// maxReportDelay is the longest.
	reportDelay    = 1250 * time.Millisecond
	maxReportDelay = 2500 * time.Millisecond
)

// sitePlacer chooses relays within one site. Many placers do so at once without communicating, from reports that are
// seconds old. Each therefore assumes that for each of its tickets, every other placer issues one for the
// same match. It is not safe for concurrent use.
type sitePlacer struct {
	*siteRelays
	random      *rand.Rand
	placerCount float64
	updatedAt   time.Duration

	// The pending values estimate what the reports lack, from this placer's tickets.
	pendingViewers                       []float64 // by relay index
	pendingCoreCount, pendingViewerCount float64
	// A claim is the capacity, by match and rank, that all placers have presumably given away.
	// Claims move to oldClaims, and then expire, every maxReportDelay.
	claims, oldClaims map[string][]float64
	claimsMovedAt     time.Duration
	// standbyCounts estimates, by relay index, where a relay's viewers have their standbys.
	// Reports would show a standby only seconds later, and such feedback would oscillate.
	standbyCounts map[int]map[int]float64

	spareCapacities []float64 // the buffer of listSpareCapacities
}

// updateRelays replaces the reports. placerCount placers, this one included, share the site's ticket requests.
func (p *sitePlacer) updateRelays(now time.Duration, relays *siteRelays, placerCount int) {
	if relays.rankings != p.rankings { // indexes and ranks have changed
		p.pendingViewers, p.standbyCounts = make([]float64, len(relays.relays)), map[int]map[int]float64{}
		p.claims, p.oldClaims = map[string][]float64{}, nil
	}
	if now-p.claimsMovedAt >= maxReportDelay {
		p.claims, p.oldClaims, p.claimsMovedAt = map[string][]float64{}, p.claims, now
	}
	unreportedShare := math.Exp(-(now - p.updatedAt).Seconds() / reportDelay.Seconds())
	p.siteRelays, p.placerCount, p.updatedAt = relays, float64(max(placerCount, 1)), now
	p.pendingCoreCount *= unreportedShare
	p.pendingViewerCount *= unreportedShare
	for index := range p.pendingViewers {
		p.pendingViewers[index] *= unreportedShare
	}
	p.removeDepartedStandbys()
}

// isFull reports whether there are tickets for twice the capacity that the relays reported. Some
// tickets only renew a viewer's candidates, and the cost of a viewer is an estimate.
func (p *sitePlacer) isFull() bool { return p.pendingViewerCount >= 2*p.spareViewerCount }

// placeViewer returns the IDs of up to CandidateCount relays for one new viewer of match, which has viewerCount
// viewers, and whether the second could take the viewer if the first failed. Some relay must be usable.
func (p *sitePlacer) placeViewer(match string, viewerCount int, preferredID string) (ids []string, hasStandbyCapacity bool) {
	unreportedCount := p.countClaimedViewers(match)
	first, relayWeight := p.findRelayWithCapacity(match, preferredID), 1.0
	isKept := first >= 0
	if !isKept {
		first, relayWeight = p.chooseRankedRelay(match, viewerCount), p.getTicketWeight()
	} else if p.getUnweightedShare() > 0 && p.estimateWidth(viewerCount) < p.usableCount {
		// The placers that lack the match send their viewers to its first ranks, which only this call's claims show.
		p.chooseRankedRelay(match, viewerCount)
	}
	if first < 0 {
		first = p.chooseAnyRelay()
	}
	ids = []string{p.relays[first].id}
	backups := p.chooseBackups(match, viewerCount+unreportedCount, first)
	if len(backups) > 0 {
		p.addStandby(first, backups[0], relayWeight)
	}
	for _, index := range backups {
		ids = append(ids, p.relays[index].id)
	}
	if !p.isFull() {
		relay := &p.relays[first]
		if p.pendingViewers[first] += relayWeight; isKept {
			p.addKeptViewers(first)
		}
		p.pendingCoreCount += p.getTicketWeight() * relay.viewerCost * relay.coreCount
		p.pendingViewerCount += p.placerCount
	}
	return ids, len(backups) > 0 && p.standbyCounts[first][backups[0]] <= p.relays[backups[0]].countViewersBelow(1)
}

// addKeptViewers accounts for the viewers that the other relays keep while relay ownIndex keeps one.
func (p *sitePlacer) addKeptViewers(ownIndex int) {
	share := (p.getTicketWeight() - 1) / float64(max(p.usableCount-1, 1))
	for index := range p.relays {
		if index != ownIndex {
			p.pendingViewers[index] += share
		}
	}
}

// findRelayWithCapacity returns the index of the relay with id, or -1 if it is not in the site or has no capacity for match.
func (p *sitePlacer) findRelayWithCapacity(match, id string) int {
	index, isFound := slices.BinarySearchFunc(p.relays, id, func(relay relayState, id string) int { return cmp.Compare(relay.id, id) })
	if !isFound {
		return -1
	}
	claims, oldClaims, capacity := p.claims[match], p.oldClaims[match], p.getSpareCapacity(index, 0)
	if rank := slices.Index(p.listRanking(match, max(len(claims), len(oldClaims))), index); rank >= 0 {
		capacity -= (getClaim(claims, rank) + getClaim(oldClaims, rank)) * p.getUnweightedShare()
	}
	if capacity < 1 {
		return -1
	}
	return index
}

func (p *sitePlacer) getTicketWeight() float64 { return min(p.placerCount, maxTicketWeight) }

// getUnweightedShare returns the share of all placers' tickets that this one's pending values do not account for.
// Only that share needs to be spread at random.
func (p *sitePlacer) getUnweightedShare() float64 { return 1 - p.getTicketWeight()/p.placerCount }

// chooseRankedRelay draws one of the first ranks of match, in proportion to its capacity. Rendezvous order makes
// placers agree, and a relay's parents already serve the match. It returns -1 if all ranks have too little capacity.
func (p *sitePlacer) chooseRankedRelay(match string, viewerCount int) int {
	// The ranks must have capacity for a ticket of every other placer, and for as many viewers again as the match has.
	crowdCount := max(p.placerCount-p.getTicketWeight(), 1)
	neededCapacity := max(crowdCount, float64(viewerCount)*p.getUnweightedShare())
	spareCapacities, totalCapacity := p.listSpareCapacities(match, viewerCount, neededCapacity)
	if totalCapacity < crowdCount {
		return -1
	}
	claims := p.claims[match]
	claims = append(claims, make([]float64, max(len(spareCapacities)-len(claims), 0))...)
	for rank, capacity := range spareCapacities {
		claims[rank] += p.placerCount * capacity / totalCapacity
	}
	p.claims[match] = claims
	rank := drawIndex(p.random, len(spareCapacities), func(rank int) float64 { return spareCapacities[rank] })
	return p.listRanking(match, len(spareCapacities))[rank]
}

// estimateWidth returns the number of relays that a match of viewerCount viewers needs.
func (p *sitePlacer) estimateWidth(viewerCount int) int {
	viewersPerRelay := matchViewersPerCore * p.coreCount / float64(p.usableCount)
	return min(int(float64(viewerCount)/viewersPerRelay)+1, len(p.relays))
}

// listSpareCapacities returns the unclaimed capacity, in viewers, of the ranks that the viewerCount viewers of match need.
// It adds further ranks until the total is neededCapacity.
func (p *sitePlacer) listSpareCapacities(match string, viewerCount int, neededCapacity float64) (spareCapacities []float64, totalCapacity float64) {
	var ranking []int
	width, extraSlack := p.estimateWidth(viewerCount), float64(max(smallMatchViewers-viewerCount, 0))
	claims, oldClaims := p.claims[match], p.oldClaims[match]
	p.spareCapacities = p.spareCapacities[:0]
	for rank := range p.relays {
		if rank == len(ranking) {
			ranking = p.listRanking(match, rank+backupWindow)
		}
		index, claim := ranking[rank], getClaim(claims, rank)+getClaim(oldClaims, rank)
		matchCapacity := matchViewersPerCore*p.relays[index].coreCount - claim
		capacity := max(min(p.getSpareCapacity(index, extraSlack)-claim*p.getUnweightedShare(), matchCapacity), 0)
		if rank >= width && totalCapacity+capacity >= neededCapacity {
			p.spareCapacities = append(p.spareCapacities, max(neededCapacity-totalCapacity, 0))
			return p.spareCapacities, max(neededCapacity, totalCapacity)
		}
		p.spareCapacities, totalCapacity = append(p.spareCapacities, capacity), totalCapacity+capacity
	}
	return p.spareCapacities, totalCapacity
}

// countClaimedViewers reveals a crowd before the reports do.
func (p *sitePlacer) countClaimedViewers(match string) int {
	var count float64
	for _, claim := range p.claims[match] {
		count += claim
	}
	for _, claim := range p.oldClaims[match] {
		count += claim
	}
	return int(count)
}

func getClaim(claims []float64, rank int) float64 {
	if rank < len(claims) {
		return claims[rank]
	}
	return 0
}

// getSpareCapacity returns how many viewers a relay can take before it is too far above the mean utilization.
// extraSlack is in viewers.
func (p *sitePlacer) getSpareCapacity(index int, extraSlack float64) float64 {
	relay := &p.relays[index]
	if !relay.usable || relay.suspect {
		return 0
	}
	limit := min(p.getMeanUtilization()*maxLoadRatio+p.getSlack(relay)+extraSlack*relay.viewerCost, 1)
	return max(relay.countViewersBelow(limit)-p.pendingViewers[index], 0)
}

func (p *sitePlacer) getMeanUtilization() float64 {
	return (p.usedCoreCount + p.pendingCoreCount) / p.coreCount
}

func (p *sitePlacer) getSlack(relay *relayState) float64 {
	slack := min(slackViewersPerRelay*float64(p.usableCount)*relay.viewerCost, maxSlack)
	return max(slack, minSlackTickets*p.getTicketWeight()*relay.viewerCost)
}

// chooseAnyRelay serves a crowd that has claimed every relay, or a cluster that is nearly full or full.
func (p *sitePlacer) chooseAnyRelay() int {
	drawUsableRelay := func(getWeight func(*relayState) float64) int {
		return drawIndex(p.random, len(p.relays), func(index int) float64 {
			if !p.relays[index].usable {
				return 0
			}
			return getWeight(&p.relays[index])
		})
	}
	index := drawIndex(p.random, len(p.relays), func(index int) float64 { return p.getSpareCapacity(index, 0) })
	if index < 0 {
		index = drawUsableRelay(func(relay *relayState) float64 { return relay.countViewersBelow(1) })
	}
	if index < 0 {
		index = drawUsableRelay(func(*relayState) float64 { return 1 })
	}
	return index
}

// drawIndex returns an index below count with a probability in proportion to its weight, or -1 if all are 0.
func drawIndex(random *rand.Rand, count int, getWeight func(index int) float64) int {
	var totalWeight float64
	for index := range count {
		totalWeight += getWeight(index)
	}
	drawn, remainder := -1, random.Float64()*totalWeight
	for index := 0; index < count && remainder >= 0; index++ {
		if weight := getWeight(index); weight > 0 {
			drawn, remainder = index, remainder-weight
		}
	}
	return drawn
}
