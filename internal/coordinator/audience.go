package coordinator

import (
	"math"
	"net/http"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/netio/httpapi"
	"tuvalo.example/spectator/internal/node/clock"
)

// maxRelayListSize holds the longest IDs of all relays whose viewers an origin counts for one match.
const maxRelayListSize = 1 << 20

// audienceSample is the viewer counts of one heartbeat of a relay.
type audienceSample struct {
	receivedAt  time.Duration
	viewerCount int
	byMatch     []matchViewerCount
}

type matchViewerCount struct {
	match       string
	viewerCount int
}

// audienceHistory holds the recent samples of each relay that this coordinator is in contact with, oldest first. It is immutable.
type audienceHistory map[string][]audienceSample

// addReports returns the history that follows h once table has been built at now.
func (h audienceHistory) addReports(now time.Duration, table *nodeTable) audienceHistory {
	next := audienceHistory{}
	for _, relay := range table.byRole[cluster.RoleRelay] {
		report, samples := table.reports[relay.ID], h[relay.ID]
		if !report.Live || report.GetObservation(now).Stale {
			continue
		}
		if len(samples) == 0 || samples[len(samples)-1].receivedAt != report.ReceivedAt {
			sample := audienceSample{receivedAt: report.ReceivedAt, viewerCount: report.Load.ViewerCount}
			for _, load := range report.Load.Matches {
				sample.byMatch = append(sample.byMatch, matchViewerCount{load.Match, load.ViewerCount})
			}
			samples = slices.Concat(samples, []audienceSample{sample})
		}
		for len(samples) > 1 && now-samples[1].receivedAt >= membership.LivenessTimeout {
			samples = samples[1:]
		}
		next[relay.ID] = samples
	}
	return next
}

// countViewers counts at the latest time up to which every relay has reported. A failed relay's
// last report would otherwise be added to the reports of the relays that took its viewers.
func (h audienceHistory) countViewers() (total int, byMatch map[string]int) {
	commonTime := time.Duration(math.MaxInt64)
	for _, samples := range h {
		commonTime = min(commonTime, samples[len(samples)-1].receivedAt)
	}
	byMatch = map[string]int{}
	for _, samples := range h {
		var latest audienceSample
		for _, sample := range samples {
			if sample.receivedAt <= commonTime {
				latest = sample
			}
		}
		total += latest.viewerCount
		for _, entry := range latest.byMatch {
			byMatch[entry.match] += entry.viewerCount
		}
	}
	return total, byMatch
}

func (s *server) handleDepartedRelays(request *http.Request, match string) (any, error) {
	var body membership.RelayList
	if err := httpapi.ReadJSON(request, maxRelayListSize, &body); err != nil {
		return nil, err
	}
	table, now := s.nodes.Load(), clock.Now()
	body.Relays = slices.DeleteFunc(body.Relays, func(id string) bool { return !table.hasRelayDeparted(now, id, match) })
	return body, nil
}

// hasRelayDeparted reports whether the relay has announced its exit, or has a recent heartbeat without match.
// A relay that this coordinator has no contact with may still have viewers.
func (t *nodeTable) hasRelayDeparted(now time.Duration, id, match string) bool {
	report, isKnown := t.reports[id]
	if observation := report.GetObservation(now); !isKnown || observation.Silent || observation.Stale {
		return false
	}
	return !report.Live || !slices.ContainsFunc(report.Load.Matches, func(load cluster.MatchLoad) bool { return load.Match == match })
}
