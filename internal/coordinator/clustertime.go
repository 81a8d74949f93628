package coordinator

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/node/clock"
)

// minClockCount is the fewest clocks whose median one wrong clock cannot move beyond the others.
const minClockCount = 3

// getTimeBounds returns the median wall clock of the live coordinators and archive nodes, widened to that of
// a possible majority of all nodes, in which those that are down may have any time. The true time is within
// the bounds unless both groups have a wrong majority, or only one live node is right and its clock is the latest.
// The key of a relay or an origin can register any number of nodes, so those can only widen the bounds.
func (s *server) getTimeBounds() (earliest, latest time.Time, isReliable bool) {
	allClocks := []time.Time{time.Now().UTC()}
	trustedClocks := slices.Clone(allClocks)
	table := s.nodes.Load()
	unknownCount := s.countUnknownClocks(table)
	for id, report := range table.reports {
		if id == s.runtime.Self.ID || !hasClock(&report) {
			continue
		}
		wallTime := report.Load.WallTime.Add(clock.Now() - report.ReceivedAt).UTC()
		allClocks = append(allClocks, wallTime)
		if report.Role == cluster.RoleCoordinator || report.Role == cluster.RoleArchive {
			trustedClocks = append(trustedClocks, wallTime)
		}
	}
	slices.SortFunc(allClocks, time.Time.Compare)
	earliest, latest = findMedians(trustedClocks)
	// This many live clocks are a majority together with the unknown ones.
	liveCount := len(allClocks)
	requiredCount := (liveCount+unknownCount)/2 + 1 - unknownCount
	earliestCount := max(requiredCount, 1)
	if unknownCount > 0 { // any number of forgotten relays may be down with those nodes, so two clocks can be the correct ones
		earliestCount = min(earliestCount, 2)
	}
	if bound := allClocks[earliestCount-1]; bound.Before(earliest) {
		earliest = bound
	}
	// One fast clock must not date an end, which would change the order of retention by size.
	if bound := allClocks[max(liveCount-max(requiredCount, 2), 0)]; bound.After(latest) {
		latest = bound
	}
	return earliest, latest, len(trustedClocks) >= minClockCount && table.hasHeardEveryNode()
}

func hasClock(report *membership.Report) bool { return report.Live && !report.Load.WallTime.IsZero() }

// countUnknownClocks includes the coordinators that have been down since this one started.
func (s *server) countUnknownClocks(table *nodeTable) int {
	count := max(len(s.coordinatorURLs)-len(table.byRole[cluster.RoleCoordinator]), 0)
	for id, report := range table.reports {
		if id != s.runtime.Self.ID && !hasClock(&report) {
			count++
		}
	}
	return count
}

// findMedians sorts clocks. The results differ only for an even count.
func findMedians(clocks []time.Time) (lower, upper time.Time) {
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}

// getEndTime returns the value of MatchRecord.EndedAt for a match that ends now. A coordinator that has just started
// first waits for the clocks of all running nodes, because those that it hears first may be a wrong minority.
func (s *server) getEndTime() time.Time {
	for range 2 * membership.LivenessTimeout / refreshInterval {
		if s.nodes.Load().hasHeardEveryNode() {
			break
		}
		time.Sleep(refreshInterval)
	}
	_, latest, _ := s.getTimeBounds()
	return latest
}
