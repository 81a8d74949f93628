package coordinator

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
)

// minClockCount is the fewest clocks whose median one wrong clock cannot move beyond the others.
const minClockCount = 3

// getTimeBounds returns the earliest and the latest median wall clock of two groups of live nodes: all of
// them, and only coordinators and archive nodes. The true time lies between the two unless both groups
// have a wrong majority. The key of a relay or an origin can register any number of nodes in the first.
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
	var medians []time.Time
	for _, clocks := range [][]time.Time{allClocks, trustedClocks} {
		slices.SortFunc(clocks, time.Time.Compare)
		medians = append(medians, clocks[(len(clocks)-1)/2], clocks[len(clocks)/2])
	}
	earliest, latest = slices.MinFunc(medians, time.Time.Compare), slices.MaxFunc(medians, time.Time.Compare)
	return earliest, latest, len(trustedClocks) >= minClockCount
}

// getClusterTime returns the time up to which retention measures the age of a match.
func (s *server) getClusterTime() (now time.Time, isReliable bool) {
	now, _, isReliable = s.getTimeBounds()
	return now, isReliable
}

// getEndTime returns the value of MatchRecord.EndedAt for a match that ends now.
func (s *server) getEndTime() time.Time {
	_, latest, _ := s.getTimeBounds()
	return latest
}
