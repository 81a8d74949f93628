package coordinator

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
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
	unknownCount := 0
	for id, report := range s.nodes.Load().reports {
		if id == s.runtime.Self.ID {
			continue
		} else if !report.Live || report.Load.WallTime.IsZero() {
			unknownCount++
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
	if bound := allClocks[max(requiredCount, 1)-1]; bound.Before(earliest) {
		earliest = bound
	}
	// One fast clock must not date an end, which would change the order of retention by size.
	if bound := allClocks[max(liveCount-max(requiredCount, 2), 0)]; bound.After(latest) {
		latest = bound
	}
	return earliest, latest, len(trustedClocks) >= minClockCount
}

// findMedians sorts clocks. The results differ only for an even count.
func findMedians(clocks []time.Time) (lower, upper time.Time) {
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}

// getEndTime returns the value of MatchRecord.EndedAt for a match that ends now.
func (s *server) getEndTime() time.Time {
	_, latest, _ := s.getTimeBounds()
	return latest
}
