package simulation

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// siteMatch is one match in one site.
type siteMatch struct{ site, match string }

// newSiteModel puts the relay with index i in site i mod siteCount.
func newSiteModel(relayCount, siteCount int) *scaleModel {
	m := newScaleModel(1, relayCount)
	for index, relay := range m.byRole[cluster.RoleRelay] {
		relay.Site = fmt.Sprint("site-", index%siteCount)
	}
	m.updateView()
	m.advanceTime(3 * membership.HeartbeatInterval)
	return m
}

// listPeakAudience returns the match of each viewer, except those of the headline, in the order of the matches.
func listPeakAudience() (matches []string) {
	totalWeight, cumulativeWeight := 0.0, 0.0
	for rank := 1; rank < targetMatchCount; rank++ {
		totalWeight += 1 / float64(rank)
	}
	for rank := 1; rank < targetMatchCount; rank++ {
		cumulativeWeight += 1 / float64(rank)
		for len(matches) < int((targetViewerCount-targetHeadlineCount)*cumulativeWeight/totalWeight) {
			matches = append(matches, fmt.Sprint("match-", rank))
		}
	}
	return matches
}

// joinSiteAudience gives each site of two relays ten slices of the Zipf distribution, and its share of the
// headline. It returns how many viewers are served outside their site.
func (m *scaleModel) joinSiteAudience(siteCount int) (overflowCount int) {
	const slicesPerSite, stepCount = 10, int(joinPeriod / stepInterval)
	matches := listPeakAudience()
	order := m.random.Perm(len(matches) + targetHeadlineCount)
	for position, viewer := range order {
		match, site := "match-0", viewer%siteCount
		if viewer < len(matches) {
			match, site = matches[viewer], viewer*slicesPerSite*siteCount/len(matches)%siteCount
		}
		asked := m.byRole[cluster.RoleRelay][site+siteCount*m.random.IntN(2)]
		if m.joinViewer(match, asked).Site != asked.Site {
			overflowCount++
		}
		if position%(len(order)/stepCount) == 0 {
			m.advanceTime(stepInterval)
		}
	}
	return overflowCount
}

// checkSiteEntries returns, by match, the sites that watch it and its subscriptions in all other sites.
func (m *scaleModel) checkSiteEntries(t *testing.T) (siteCounts, transitCounts map[string]int) {
	entryCounts, subscriptionCounts, viewerCounts := map[siteMatch]int{}, map[siteMatch]int{}, map[siteMatch]int{}
	for _, relay := range m.byRole[cluster.RoleRelay] {
		for match, subscription := range relay.subscriptions {
			key := siteMatch{relay.Site, match}
			subscriptionCounts[key]++
			viewerCounts[key] += len(subscription.tickets)
			if subscription.parent == "" || m.nodes[subscription.parent].Site != relay.Site {
				entryCounts[key]++
			}
		}
	}
	siteCounts, transitCounts = map[string]int{}, map[string]int{}
	maxEntryCount := 0
	for key, count := range subscriptionCounts {
		maxEntryCount = max(maxEntryCount, entryCounts[key])
		if viewerCounts[key] > 0 {
			siteCounts[key.match]++
		} else {
			transitCounts[key.match] += count
		}
	}
	_, maxFeedCount := summarizeCounts(m.feedCounts, 1)
	requireAtMost(t, "entries of one match into one site", float64(maxEntryCount), 2)
	requireAtMost(t, "feeds of one match from an origin", maxFeedCount, topology.MaxOriginFeeds)
	requireAtMost(t, "viewers with no usable candidate", float64(m.refusedCount), 0)
	return siteCounts, transitCounts
}

// The sites and their audiences are those of scenarios/peak.yaml.
func TestPeakWithOneSitePerMachine(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	const siteCount = 128
	m := newSiteModel(2*siteCount, siteCount)
	requireAtMost(t, "viewers outside their site", float64(m.joinSiteAudience(siteCount)), 0)
	m.checkTrees(t)
	siteCounts, transitCounts := m.checkSiteEntries(t)
	transitCount := 0
	for match, count := range transitCounts {
		transitCount += count
		if siteCounts[match] <= 4 {
			t.Errorf("%s is watched in %d sites, and passes %d relays of others", match, siteCounts[match], count)
		}
	}
	if siteCounts["match-0"] != siteCount {
		t.Errorf("the headline is watched in %d sites; expected %d", siteCounts["match-0"], siteCount)
	}
	transitPercent := 100 * float64(transitCount) / float64(m.countSubscriptions())
	requireAtMost(t, "percentage of subscriptions in sites without viewers", transitPercent, 10)

	m.checkParentChanges(t)
	m.checkSiteEntries(t)
}

func TestViewersOfALostSiteSpreadOverTheOthers(t *testing.T) {
	testenv.RequireLongTests(t)
	t.Parallel()
	m := newSiteModel(150, 3) // the two remaining sites are 75% full
	m.joinAudience(1)
	m.checkTrees(t)
	m.checkSiteEntries(t)
	var failed []*scaleNode
	for _, relay := range m.byRole[cluster.RoleRelay] {
		if relay.Site == "site-0" {
			relay.Live, failed = false, append(failed, relay)
		}
	}
	movedCount := 0
	for _, relay := range failed {
		count, _ := m.failRelay(relay)
		movedCount += count
	}
	requireAtMost(t, "parent changes in the other sites", float64(movedCount+m.updateView()), 0)
	requireAtMost(t, "busiest survivor over the mean", float64(m.findBusiestRelay().viewerCount)/3000, 1.25)
	m.checkSiteEntries(t)
}

func TestSiteAboveTheMeanOverflowsOnlyWhenFull(t *testing.T) {
	testenv.RequireLongTests(t)
	const siteCount, siteCapacity, viewersPerStep = 16, 2 * relayCapacity, 100
	m := newSiteModel(2*siteCount, siteCount)
	for index := range 2 * siteCapacity {
		asked := m.byRole[cluster.RoleRelay][siteCount*(index%2)]
		relay := m.joinViewer(m.drawMatch(50), asked)
		// One relay fills a little before the other, and its viewers' standbys are by then in other sites.
		if relay == nil || relay.Site != asked.Site && index < siteCapacity*98/100 {
			t.Fatalf("viewer %d of a site for %d is refused, or served in another site", index, siteCapacity)
		}
		if index%viewersPerStep == 0 {
			m.advanceTime(stepInterval)
		}
	}
	// Until the reports show that the site is full, a viewer tries both of its relays.
	requireAtMost(t, "viewers who tried a full relay", float64(m.retriedCount/2), 12*viewersPerStep)
}
