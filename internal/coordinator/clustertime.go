package coordinator

import (
	"slices"
	"time"

	"tuvalo.example/spectator/internal/node/clock"
)

// minClockCount is the fewest clocks whose median one wrong clock cannot move beyond the others.
const minClockCount = 3

// getClusterTime returns the median wall clock of the live nodes. It dates the end of a match and
// measures its age, so that no single clock can make retention delete it. Of two clocks it is the later.
func (s *server) getClusterTime() (now time.Time, isReliable bool) {
	clocks := []time.Time{time.Now().UTC()}
	for id, report := range s.nodes.Load().reports {
		if id != s.runtime.Self.ID && report.Live && !report.Load.WallTime.IsZero() {
			clocks = append(clocks, report.Load.WallTime.Add(clock.Now()-report.ReceivedAt).UTC())
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[len(clocks)/2], len(clocks) >= minClockCount
}

// getEndTime returns the value of MatchRecord.EndedAt for a match that ends now.
func (s *server) getEndTime() time.Time {
	now, _ := s.getClusterTime()
	return now
}
