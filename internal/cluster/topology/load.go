package topology

import (
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

const (
	// nominalViewersPerCore prices a viewer on a relay that has fewer than
	// minCostSample viewers, whose utilization may be mostly that of child relays.
	nominalViewersPerCore = 1000
	minCostSample         = 20
	// pendingCarryRatio is the share of recent tickets assumed to be missing from
	// a report because their viewers were still connecting.
	pendingCarryRatio = 0.25
	// lateReportAge is the age of a report after one lost heartbeat.
	lateReportAge = 1600 * time.Millisecond
)

// RelayReport is what a coordinator knows about one relay.
type RelayReport struct {
	ID string
	// Usable is false for a relay that must not appear in tickets.
	Usable bool
	// ReportedAt is the time at which Load arrived.
	ReportedAt time.Duration
	Load       cluster.Load
}

// viewerEstimate is a reported viewer count plus the viewers that all
// coordinators are assumed to have placed since.
type viewerEstimate struct {
	reported int
	pending  float64
}

func (e viewerEstimate) getTotal() float64 { return float64(e.reported) + e.pending }

type relayState struct {
	id                  string
	usable              bool
	suspect             bool // its report is late while most are not
	reportedAt          time.Duration
	coreCount           float64
	viewerCost          float64 // utilization per viewer
	utilization         float64 // includes pending viewers
	reportedUtilization float64
	viewers             map[string]viewerEstimate
}

type matchState struct {
	id      string
	viewers viewerEstimate
	// ranking is a prefix of all relays in rendezvous order, extended on demand.
	ranking []*relayState
	// firstOpenRank skips the ranks found to be full since the last Update.
	firstOpenRank int
}

// Placer chooses relays for viewers. It is not safe for concurrent use.
type Placer struct {
	// ticketWeight is the number of viewers that one ticket stands for, because
	// each coordinator sees only its own share of the joins until relays report.
	ticketWeight float64
	random       *rand.Rand
	relays       []*relayState
	matches      map[string]*matchState

	// Totals of the usable relays.
	usableCount   int
	fullCount     int
	coreCount     float64
	usedCoreCount float64
}

// NewPlacer returns the placer of one of coordinatorCount coordinators.
func NewPlacer(coordinatorCount int, seed uint64) *Placer {
	return &Placer{
		ticketWeight: float64(max(coordinatorCount, 1)),
		random:       rand.New(rand.NewPCG(seed, 0)),
		matches:      map[string]*matchState{},
	}
}

// Update replaces the set of relays with reports, which are ordered by ID.
// Listing a dead relay as not usable, instead of omitting it, keeps the cached rankings.
func (p *Placer) Update(now time.Duration, reports []RelayReport) {
	if !slices.EqualFunc(p.relays, reports, func(relay *relayState, report RelayReport) bool { return relay.id == report.ID }) {
		p.replaceRelays(reports)
	}
	for _, match := range p.matches {
		match.viewers, match.firstOpenRank = viewerEstimate{}, 0
	}
	p.usableCount, p.fullCount, p.coreCount, p.usedCoreCount = 0, 0, 0, 0
	lateCount := 0
	for index, relay := range p.relays {
		relay.applyReport(&reports[index])
		if !relay.usable {
			continue
		}
		if p.usableCount++; relay.isFull() {
			p.fullCount++
		}
		p.coreCount += relay.coreCount
		p.usedCoreCount += relay.utilization * relay.coreCount
		if now-relay.reportedAt > lateReportAge {
			lateCount++
		}
		for id, estimate := range relay.viewers {
			match := p.getMatch(id)
			match.viewers.reported += estimate.reported
			match.viewers.pending += estimate.pending
		}
	}
	for _, relay := range p.relays {
		relay.suspect = now-relay.reportedAt > lateReportAge && 2*lateCount <= p.usableCount
	}
	for id, match := range p.matches {
		if match.viewers.getTotal() == 0 {
			delete(p.matches, id)
		}
	}
}

// IsFull reports whether no usable relay has room for a new viewer.
func (p *Placer) IsFull() bool { return p.fullCount == p.usableCount }

// GetViewerCount returns the viewers of match that usable relays have reported.
func (p *Placer) GetViewerCount(match string) int {
	if state := p.matches[match]; state != nil {
		return state.viewers.reported
	}
	return 0
}

func (p *Placer) getMatch(id string) *matchState {
	match := p.matches[id]
	if match == nil {
		match = &matchState{id: id}
		p.matches[id] = match
	}
	return match
}

func (p *Placer) replaceRelays(reports []RelayReport) {
	previous := make(map[string]*relayState, len(p.relays))
	for _, relay := range p.relays {
		previous[relay.id] = relay
	}
	p.relays = make([]*relayState, len(reports))
	for index, report := range reports {
		if p.relays[index] = previous[report.ID]; p.relays[index] == nil {
			p.relays[index] = &relayState{id: report.ID}
		}
	}
	for _, match := range p.matches {
		match.ranking = nil
	}
}

// isFull reports whether the relay has tickets for twice the room that it reported. Some
// tickets only renew a viewer's candidates, and the cost of a viewer is an estimate.
func (r *relayState) isFull() bool {
	return r.utilization-r.reportedUtilization >= 2*(1-r.reportedUtilization)
}

func (r *relayState) applyReport(report *RelayReport) {
	r.usable = report.Usable
	if r.viewers != nil && report.ReportedAt == r.reportedAt {
		return
	}
	load := &report.Load
	r.reportedAt, r.coreCount = report.ReportedAt, float64(max(load.CoreCount, 1))
	r.reportedUtilization = load.Utilization
	r.viewerCost = 1 / (r.coreCount * nominalViewersPerCore)
	if load.ViewerCount >= minCostSample && load.Utilization > 0 {
		r.viewerCost = load.Utilization / float64(load.ViewerCount)
	}
	viewers, pendingCount := make(map[string]viewerEstimate, len(load.Matches)), 0
	for match, estimate := range r.viewers {
		if carried := int(estimate.pending * pendingCarryRatio); carried > 0 {
			viewers[match] = viewerEstimate{pending: float64(carried)}
			pendingCount += carried
		}
	}
	for _, entry := range load.Matches {
		viewers[entry.Match] = viewerEstimate{reported: max(entry.ViewerCount, 0), pending: viewers[entry.Match].pending}
	}
	r.viewers, r.utilization = viewers, load.Utilization+float64(pendingCount)*r.viewerCost
}
