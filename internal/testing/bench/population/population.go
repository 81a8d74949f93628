// Package population expands a scenario's viewer groups into viewers. A viewer's
// match, link, join time and leave time depend only on the scenario and its seed,
// so workers and the checker compute the same viewers without exchanging them,
// and nothing that a server does can change a viewer's class or session.
package population

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	// FastRateRatio times the match's configured bitrate is the lowest rate of a fast
	// link. A viewer struggles while its link is below strugglingRateRatio times.
	FastRateRatio       = 1.5
	strugglingRateRatio = 1.3
	// StallDelay is how long a stalled viewer reads after it joins.
	StallDelay = time.Second
	// NormalPlacement is the InitialRelay of a viewer that follows its ticket.
	NormalPlacement = -1
	// sampledSlotCount slots of each group are compared with the offline optimum.
	sampledSlotCount = 100
	// maxRejectedDraws bounds the draws over all of a group's matches before
	// pickMatch lists the live ones.
	maxRejectedDraws = 4
)

// ID identifies a viewer. Each group has Count slots, and a viewer that leaves is
// replaced by the next session of its slot.
type ID struct{ GroupIndex, Slot, Session int }

// Viewer is one session of one simulated browser.
type Viewer struct {
	ID
	Group           *scenario.ViewerGroup
	Match           *scenario.Match
	Link            link.Profile
	JoinAt, LeaveAt time.Duration
	// WaitTime is how long before JoinAt the viewer connects to a scheduled match.
	WaitTime time.Duration
	// Warmup and PhaseEnds are the scenario's.
	Warmup    time.Duration
	PhaseEnds scenario.PhaseEnds
	// InitialRelay is the index of the first connection's relay, or NormalPlacement.
	InitialRelay int
	// SiteRelays are the indexes of the relays in the viewer's site, or nil without sites.
	SiteRelays []int
	Seed       uint64
}

// IsFast reports whether the viewer is promised 29 of every 30 frames.
func (v *Viewer) IsFast() bool {
	return v.Group.Behavior != scenario.BehaviorStalled &&
		v.Link.MinRateKbps() >= FastRateRatio*float64(v.Match.Group.GetTotalKbps())
}

// IsStruggling reports whether the viewer is stalled or on a slow link at instant,
// and the next time at which the answer can change.
func (v *Viewer) IsStruggling(instant time.Duration) (struggling bool, until time.Duration) {
	rate, until := v.Link.GetRate(instant)
	if v.Group.Behavior == scenario.BehaviorStalled {
		if instant >= v.JoinAt+StallDelay {
			return true, link.Never
		}
		until = min(until, v.JoinAt+StallDelay)
	}
	return rate < strugglingRateRatio*float64(v.Match.Group.GetTotalKbps()), until
}

// GetArrivalTime returns when the viewer asks for its first ticket.
func (v *Viewer) GetArrivalTime() time.Duration { return v.JoinAt - v.WaitTime }

// IsSampled reports whether the viewer counts toward its group's efficiency.
func (v *Viewer) IsSampled() bool { return v.Slot < sampledSlotCount }

// String returns "GROUP[SLOT.SESSION]".
func (v *Viewer) String() string { return fmt.Sprintf("%s[%d.%d]", v.Group.Name, v.Slot, v.Session) }

// Population is immutable and safe for concurrent use.
type Population struct {
	Scenario   *scenario.Scenario
	Matches    []scenario.Match
	choices    []matchChoice // by viewer group
	siteRelays [][]int       // by site
}

// matchChoice is a weighted choice among matches.
type matchChoice struct {
	matches           []*scenario.Match
	cumulativeWeights []float64
}

// New returns the population of a parsed scenario.
func New(source *scenario.Scenario) *Population {
	p := &Population{Scenario: source, Matches: source.ListMatches(), choices: make([]matchChoice, len(source.Viewers))}
	p.siteRelays = source.Cluster.ListSiteRelays()
	for groupIndex, group := range source.Viewers {
		for index := range p.Matches {
			if match := &p.Matches[index]; match.Group.Name == group.Matches {
				p.choices[groupIndex].addMatch(match, group.ZipfExponent)
			}
		}
	}
	return p
}

// ListViewers yields the viewers of one worker. Slots are dealt to the workers in
// turn, and a slot's sessions are yielded in order. Worker 0 of 1 has all viewers.
// Sites are assigned in the same order, so if their number divides workerCount, a worker has one site.
func (p *Population) ListViewers(workerIndex, workerCount int) iter.Seq[*Viewer] {
	return func(yield func(*Viewer) bool) {
		for groupIndex, group := range p.Scenario.Viewers {
			for slot := range group.Count {
				if p.getPosition(groupIndex, slot)%workerCount != workerIndex {
					continue
				}
				for _, viewer := range p.listSessions(groupIndex, slot) {
					if !yield(viewer) {
						return
					}
				}
			}
		}
	}
}

// getPosition returns the index of a slot among those of all groups.
func (p *Population) getPosition(groupIndex, slot int) int {
	for index := range groupIndex {
		slot += p.Scenario.Viewers[index].Count
	}
	return slot
}

// ListSampledMatches returns the IDs of the matches that a sampled viewer watches.
func (p *Population) ListSampledMatches() map[string]bool {
	sampled := map[string]bool{}
	for groupIndex, group := range p.Scenario.Viewers {
		for slot := range min(group.Count, sampledSlotCount) {
			for _, viewer := range p.listSessions(groupIndex, slot) {
				sampled[viewer.Match.ID] = true
			}
		}
	}
	return sampled
}

// GetUplink returns the link of the encoder of match, whose group must have an uplink.
func (p *Population) GetUplink(match *scenario.Match) link.Profile {
	const uplinkStream = 1 << 63 // distinct from the streams of viewers and match starts
	random := rand.New(rand.NewPCG(uint64(p.Scenario.Seed), uplinkStream|uint64(match.Index)))
	return drawLink(random, p.Scenario.Links[match.Group.Uplink])
}

// FindModelGroup returns the index of the group whose viewers a group with
// kernel_link repeats, so that the two differ in nothing else: the first with the
// same link and without kernel_link. If there is none, it returns groupIndex.
func (p *Population) FindModelGroup(groupIndex int) int {
	group := &p.Scenario.Viewers[groupIndex]
	for index := range p.Scenario.Viewers {
		if other := &p.Scenario.Viewers[index]; group.KernelLink && !other.KernelLink && other.Link == group.Link {
			return index
		}
	}
	return groupIndex
}

func (p *Population) listSessions(groupIndex, slot int) []*Viewer {
	group := &p.Scenario.Viewers[groupIndex]
	random := rand.New(rand.NewPCG(uint64(p.Scenario.Seed), uint64(p.FindModelGroup(groupIndex)+1)<<32|uint64(slot)))
	arrival := group.JoinAt + time.Duration(random.Float64()*float64(group.JoinSpread))
	end := cmp.Or(group.LeaveAt, p.Scenario.Duration)
	drawQuantile := random.Float64
	var siteRelays []int
	if siteCount := len(p.siteRelays); siteCount > 0 {
		site := p.getPosition(groupIndex, slot) % siteCount
		siteRelays = p.siteRelays[site]
		drawQuantile = func() float64 { return mapToSlices(random.Float64(), group.ZipfSlices, site, siteCount) }
	}
	var sessions []*Viewer
	for {
		match := p.choices[groupIndex].pickMatch(drawQuantile, arrival, group.ZipfExponent)
		if match == nil {
			return sessions
		}
		matchStart, matchEnd := match.GetReleasePeriod()
		if matchStart >= end || len(sessions) > 0 && matchStart > arrival {
			return sessions // only a slot's first viewer waits for a match to start
		}
		viewer := &Viewer{
			ID:    ID{GroupIndex: groupIndex, Slot: slot, Session: len(sessions)},
			Group: group, Match: match, Link: drawLink(random, p.Scenario.Links[group.Link]),
			JoinAt: max(arrival, matchStart), LeaveAt: min(matchEnd, end),
			Warmup: p.Scenario.Warmup, PhaseEnds: p.Scenario.GetPhaseEnds(),
			InitialRelay: NormalPlacement, SiteRelays: siteRelays, Seed: random.Uint64(),
		}
		if match.Group.Scheduled {
			viewer.WaitTime = viewer.JoinAt - arrival
		}
		if group.MeanSession > 0 {
			length := max(time.Millisecond, time.Duration(random.ExpFloat64()*float64(group.MeanSession)))
			viewer.LeaveAt = min(viewer.LeaveAt, viewer.JoinAt+length)
		}
		if group.InitialRelay.All {
			viewer.InitialRelay = (slot + viewer.Session) % p.Scenario.Cluster.Relays
		} else if group.InitialRelay.IsSet {
			viewer.InitialRelay = group.InitialRelay.Index
		}
		sessions = append(sessions, viewer)
		if arrival = viewer.LeaveAt; arrival >= end {
			return sessions
		}
	}
}

func (c *matchChoice) addMatch(match *scenario.Match, zipfExponent float64) {
	weight := math.Pow(float64(match.Rank+1), -zipfExponent)
	if count := len(c.matches); count > 0 {
		weight += c.cumulativeWeights[count-1]
	}
	c.matches, c.cumulativeWeights = append(c.matches, match), append(c.cumulativeWeights, weight)
}

// mapToSlices maps a uniform quantile to one in the sliceCount slices of site. The slices of all
// sites cover [0, 1) once, so the distribution over all sites is unchanged.
func mapToSlices(quantile float64, sliceCount, site, siteCount int) float64 {
	if sliceCount == 0 {
		return quantile
	}
	slice, offset := math.Modf(quantile * float64(sliceCount))
	return (slice + (float64(site)+offset)/float64(siteCount)) / float64(sliceCount)
}

func (c *matchChoice) getMatch(quantile float64) *scenario.Match {
	total := c.cumulativeWeights[len(c.matches)-1]
	return c.matches[sort.SearchFloat64s(c.cumulativeWeights, quantile*total)]
}

// pickMatch draws among the matches that are live at instant. If none is, it
// returns the next one to start, or nil.
func (c *matchChoice) pickMatch(drawQuantile func() float64, instant time.Duration, exponent float64) *scenario.Match {
	if len(c.matches) > 0 { // all belong to one group
		instant -= c.matches[0].Group.Delay
	}
	for range min(maxRejectedDraws, len(c.matches)) {
		if match := c.getMatch(drawQuantile()); match.Start <= instant && instant < match.End {
			return match
		}
	}
	var live matchChoice
	var next *scenario.Match
	for _, match := range c.matches {
		switch {
		case match.End <= max(instant, match.Start):
		case match.Start <= instant:
			live.addMatch(match, exponent)
		case next == nil || match.Start < next.Start:
			next = match
		}
	}
	if len(live.matches) == 0 {
		return next
	}
	return live.getMatch(drawQuantile())
}

func drawLink(random *rand.Rand, source scenario.Link) link.Profile {
	profile := drawSchedule(random, source)
	if source.BurstKB.High > 0 { // A draw would change the seeds of links without a token bucket.
		profile.BurstBytes = int(1000 * source.BurstKB.Draw(random))
	}
	return profile
}

func drawSchedule(random *rand.Rand, source scenario.Link) link.Profile {
	rtt := time.Duration(source.RTTMs.Draw(random) * float64(time.Millisecond))
	queue := time.Duration(source.QueueMs.Draw(random) * float64(time.Millisecond))
	if len(source.Schedule) == 0 {
		return link.NewConstant(source.RateKbps.Draw(random), rtt, queue)
	}
	profile := link.Profile{RTT: rtt, Queue: queue}
	for _, step := range source.Schedule {
		profile.Steps = append(profile.Steps, link.Step{Duration: step.Duration, RateKbps: step.RateKbps.Draw(random)})
	}
	if !source.Synchronized {
		profile.Phase = time.Duration(random.Int64N(int64(profile.Period())))
	}
	return profile
}
