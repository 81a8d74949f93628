package topology

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// EveryRelay is the placer count with which each site's usable relays share that site's ticket requests.
	EveryRelay = 0
	// standbyIndex is the candidate to which a viewer opens its standby.
	standbyIndex = 1
	// otherSiteIndex is the candidate that a viewer dials first when its relay and its standby are both silent.
	otherSiteIndex = 2
	// minOverflowSiteCount sites share the viewers of one match from a site that is full or down.
	minOverflowSiteCount = 2
)

// RelaySet is the reports of all relays at one time. It is not safe for concurrent use.
type RelaySet struct {
	// sites is ordered by name. The relays without a site form the site with the empty name.
	sites []*siteRelays
}

// NewRelaySet returns the set of reports, which are ordered by ID. previous may be nil.
// Listing a dead relay as not usable, instead of omitting it, keeps the cached rankings.
func NewRelaySet(reports []RelayReport, previous *RelaySet) *RelaySet {
	reportsBySite, set := map[string][]RelayReport{}, &RelaySet{}
	for _, report := range reports {
		reportsBySite[report.Site] = append(reportsBySite[report.Site], report)
	}
	previous = cmp.Or(previous, &RelaySet{})
	for _, name := range slices.Sorted(maps.Keys(reportsBySite)) {
		site := newSiteRelays(name, reportsBySite[name], previous.findSite(name))
		site.rankings.maxCount = maxRankingCount * len(site.relays) / len(reports)
		set.sites = append(set.sites, site)
	}
	return set
}

// findSite returns nil if no relay is in the site.
func (s *RelaySet) findSite(name string) *siteRelays {
	index, isFound := slices.BinarySearchFunc(s.sites, name, func(site *siteRelays, name string) int {
		return cmp.Compare(site.name, name)
	})
	if !isFound {
		return nil
	}
	return s.sites[index]
}

// Placer chooses relays for viewers: first the site, and then the relays within it. Each site is
// balanced by itself. It is not safe for concurrent use.
type Placer struct {
	*RelaySet
	random      *rand.Rand
	sitePlacers map[string]*sitePlacer
}

// NewPlacer returns a placer that has no relays.
func NewPlacer(seed uint64) *Placer {
	return &Placer{RelaySet: &RelaySet{}, random: rand.New(rand.NewPCG(seed, 0)), sitePlacers: map[string]*sitePlacer{}}
}

// Update replaces the reports. placerCount placers, this one included, share the ticket requests, or EveryRelay does.
func (p *Placer) Update(now time.Duration, relays *RelaySet, placerCount int) {
	p.RelaySet = relays
	maps.DeleteFunc(p.sitePlacers, func(name string, _ *sitePlacer) bool { return relays.findSite(name) == nil })
	for _, site := range relays.sites {
		if p.sitePlacers[site.name] == nil {
			p.sitePlacers[site.name] = &sitePlacer{siteRelays: &siteRelays{}, random: p.random}
		}
		p.sitePlacers[site.name].updateRelays(now, site, cmp.Or(placerCount, site.usableCount))
	}
}

// Request describes one new viewer.
type Request struct {
	Match string
	// Site is the viewer's site, or empty.
	Site string
	// ViewerCount is that of the match, in all sites.
	ViewerCount int
	// OriginSites are the sites of the match's origins, the active one's first.
	OriginSites [cluster.OriginCount]string
	// HasStaleReports is true if the reports are too old to show that a site is full.
	HasStaleReports bool
	// PreferredRelay, if not empty, already has the viewer's connection and the match. It comes first if it has capacity.
	PreferredRelay string
}

// Placement answers a Request.
type Placement struct {
	// RelayIDs has up to CandidateCount relays, in the order in which to try them. It is empty only
	// if no relay is usable: a viewer that is failing over needs candidates even if IsFull.
	RelayIDs []string
	// IsFull is true if no site has capacity.
	IsFull bool
}

// Place chooses the relays of request.Site, unless that is full or down, and one relay of another site.
func (p *Placer) Place(request Request) Placement {
	site := p.chooseSite(request)
	if site == nil {
		return Placement{IsFull: true}
	}
	isFull := site.isFull() && !request.HasStaleReports
	ids, hasStandbyCapacity := site.placeViewer(request.Match, request.ViewerCount, request.PreferredRelay)
	other, index := p.chooseFailoverSite(request, site), otherSiteIndex
	if other == nil {
		other = p.drawSite(func(other *sitePlacer) bool { return other != site })
	} else if !hasStandbyCapacity && !request.HasStaleReports {
		index = standbyIndex
	}
	if other != nil {
		ids = slices.Insert(ids, min(index, len(ids)), other.drawFailoverRelay(request.Match, request.ViewerCount))
	}
	return Placement{RelayIDs: ids[:min(len(ids), CandidateCount)], IsFull: isFull}
}

// chooseSite returns the site of the first candidate, or nil if no relay is usable. It is full only if all are.
func (p *Placer) chooseSite(request Request) *sitePlacer {
	own := p.sitePlacers[request.Site]
	if own != nil && own.usableCount == 0 {
		own = nil
	}
	if own != nil && (!own.isFull() || request.HasStaleReports || len(p.sites) == 1) {
		return own
	}
	return cmp.Or(
		p.drawSiteWithCapacity(request, request.Site),
		p.drawSite(func(site *sitePlacer) bool { return !site.isFull() }),
		own,
		p.drawSite(func(*sitePlacer) bool { return true }),
	)
}

// chooseFailoverSite returns the site to which a viewer moves if own fails, or nil if none has capacity. The relay there
// may have to start a small match, which takes about a second longer from a distant origin. So such a match uses
// the site of an origin, provided that all viewers of own would fit there. See journal/decisions/site-loss.md.
func (p *Placer) chooseFailoverSite(request Request, own *sitePlacer) *sitePlacer {
	for _, name := range request.OriginSites {
		site := p.sitePlacers[name]
		if name == "" || site == nil || site == own || site.getSiteSpareCapacity() <= own.viewerCount+own.pendingViewerCount {
			continue
		}
		if site.estimateWidth(request.ViewerCount) <= RootCount {
			return site
		}
	}
	return p.drawSiteWithCapacity(request, own.name)
}

// drawSiteWithCapacity returns a site other than excludedName, or nil. It draws, in proportion to their capacity,
// from as many sites as the match needs. Rendezvous order keeps a small match in few sites, and differs
// by match and by excludedName, so that the viewers of a failed site spread over all others.
func (p *Placer) drawSiteWithCapacity(request Request, excludedName string) *sitePlacer {
	key := request.Match + " " + excludedName
	var ranking []scoredRelay
	for name, site := range p.sitePlacers {
		if name != excludedName && site.getSiteSpareCapacity() > 0 {
			ranking = append(ranking, scoreRelay(key, name))
		}
	}
	slices.SortFunc(ranking, compareRank)
	var sites []*sitePlacer
	remainingCount := float64(request.ViewerCount)
	for rank := 0; rank < len(ranking) && (rank < minOverflowSiteCount || remainingCount > 0); rank++ {
		sites = append(sites, p.sitePlacers[ranking[rank].id])
		remainingCount -= matchViewersPerCore * sites[rank].coreCount
	}
	if len(sites) == 0 {
		return nil
	}
	return sites[drawIndex(p.random, len(sites), func(index int) float64 { return sites[index].getSiteSpareCapacity() })]
}

// drawSite draws from the eligible sites in proportion to their usable cores. It returns nil if they have none.
func (p *Placer) drawSite(isEligible func(*sitePlacer) bool) *sitePlacer {
	var sites []*sitePlacer
	for _, relays := range p.sites {
		if site := p.sitePlacers[relays.name]; site.usableCount > 0 && isEligible(site) {
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return nil
	}
	return sites[drawIndex(p.random, len(sites), func(index int) float64 { return sites[index].coreCount })]
}

// getSiteSpareCapacity returns how many viewers of other sites fit. A site whose relays are all suspect has probably failed.
func (p *sitePlacer) getSiteSpareCapacity() float64 {
	if p.suspectCount == p.usableCount {
		return 0
	}
	return max(p.spareViewerCount-p.pendingViewerCount, 0)
}

// drawFailoverRelay returns the ID of a usable relay for a viewer of another site, without counting it as load.
// The first ranks with capacity are the most likely to have the match already.
func (p *sitePlacer) drawFailoverRelay(match string, viewerCount int) string {
	width := max(p.estimateWidth(viewerCount), RootCount)
	var relays []*relayState
	for _, index := range p.listRanking(match, width+backupWindow) {
		if relay := &p.relays[index]; len(relays) < width && relay.usable && !relay.suspect && relay.utilization < 1 {
			relays = append(relays, relay)
		}
	}
	if len(relays) == 0 {
		return p.relays[p.chooseAnyRelay()].id
	}
	getSpareCapacity := func(index int) float64 { return relays[index].countViewersBelow(1) }
	return relays[drawIndex(p.random, len(relays), getSpareCapacity)].id
}
