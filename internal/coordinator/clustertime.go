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
// a majority of all live nodes. The true time is within the bounds unless both groups have a wrong majority.
// The key of a relay or an origin can register any number of nodes, so those can only widen the bounds.
func (s *server) getTimeBounds() (earliest, latest time.Time, isReliable bool) {
	allClocks := []time.Time{time.Now().UTC()}
	trustedClocks := slices.Clone(allClocks)
	for id, report := range s.nodes.Load().reports {
		if id == s.runtime.Self.ID || !report.Live || report.Load.WallTime.IsZero() {
			continue
		}
		wallTime := report.Load.WallTime.Add(clock.Now() - report.ReceivedAt).UTC()
		allClocks = append(allClocks, wallTime)
		if report.Role == cluster.RoleCoordinator || report.Role == cluster.RoleArchive {
			trustedClocks = append(trustedClocks, wallTime)
		}
	}
	lowerOfAll, upperOfAll := findMedians(allClocks)
	earliest, latest = findMedians(trustedClocks)
	if upperOfAll.Before(earliest) {
		earliest = upperOfAll
	} else if lowerOfAll.After(latest) {
		latest = lowerOfAll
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
