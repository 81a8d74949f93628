package store

import (
	"maps"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// arrival is when a position became the last frame of its match on this node.
type arrival struct {
	nodeapi.Position
	time time.Duration
}

// arrivalLog times the recent frames of delayed matches on the monotonic clock, so that no wall clock can release
// one early. A frame without an arrival counts from openedAt. See journal/decisions/spectator-delay.md.
type arrivalLog struct {
	openedAt time.Duration
	// matches holds increasing arrivals. The first of a match only bounds the frames before the second.
	matches map[cluster.MatchKey][]arrival
}

func getLastPosition(summary *record.Summary) nodeapi.Position {
	last := summary.GetLastFrame()
	return nodeapi.Position{FrameID: last, LastTimestamp: summary.GetEpoch(last.Epoch).LastTimestamp}
}

// isExpired reports whether the frames of an arrival of match are too old for live delivery.
func (a *arrival) isExpired(now time.Duration, match cluster.MatchKey) bool {
	return now-a.time > match.GetDelay()+protocol.MaxFrameAge
}

// addFrame must precede the addition of frame to summary.
func (l *arrivalLog) addFrame(now time.Duration, frame *record.Record, summary *record.Summary) {
	match, stored := frame.Match, summary.Record
	if match.GetDelay() == 0 || stored != nil && stored.IsFinished() && !stored.IsEndWithheld() {
		return
	}
	arrivals, last := l.matches[match], getLastPosition(summary)
	if frame.Compare(last.FrameID) <= 0 {
		return
	} else if arrivals == nil {
		maps.DeleteFunc(l.matches, func(other cluster.MatchKey, arrivals []arrival) bool {
			return arrivals[len(arrivals)-1].isExpired(now, other)
		})
		arrivals = []arrival{{last, l.openedAt}}
	}
	for len(arrivals) > 1 && arrivals[1].isExpired(now, match) {
		arrivals = arrivals[1:]
	}
	lastTimestamp := max(summary.GetEpoch(frame.Epoch).LastTimestamp, protocol.ToMicroseconds(frame.Timestamp))
	l.matches[match] = append(arrivals, arrival{nodeapi.Position{FrameID: frame.FrameID, LastTimestamp: lastTimestamp}, now})
}

// findReleased returns nodeapi.Replica.Released.
func (l *arrivalLog) findReleased(now time.Duration, match cluster.MatchKey, summary *record.Summary) nodeapi.Position {
	delay, arrivals := match.GetDelay(), l.matches[match]
	if delay == 0 {
		return nodeapi.Position{}
	} else if arrivals == nil {
		arrivals = []arrival{{getLastPosition(summary), l.openedAt}}
	}
	count := sort.Search(len(arrivals), func(index int) bool { return now-arrivals[index].time < delay })
	if count == 0 {
		return nodeapi.Position{}
	}
	return arrivals[count-1].Position
}

func (l *arrivalLog) listArrivals(now time.Duration, query nodeapi.ArrivalsQuery) (listed []nodeapi.Arrival) {
	for index, candidate := range l.matches[query.Match] {
		age := protocol.ToMicroseconds(now - candidate.time)
		if index > 0 && age < query.MinAge {
			break
		} else if index > 0 && candidate.Compare(query.After) > 0 && !candidate.isExpired(now, query.Match) {
			listed = append(listed, nodeapi.Arrival{Position: candidate.Position, Age: age})
		}
	}
	return listed
}

// noteArrival must precede indexRecord. It requires the write lock.
func (s *Store) noteArrival(durable *record.Record) {
	if durable.Type == record.TypeFrame && durable.Match.GetDelay() > 0 {
		if state, err := s.loadMatch(durable.Match); err == nil { // indexRecord fails with the same error
			s.arrivals.addFrame(clock.Now(), durable, &state.summary)
		}
	}
}

// ListArrivals answers a query on nodeapi.ArrivalsPath.
func (s *Store) ListArrivals(query nodeapi.ArrivalsQuery) []nodeapi.Arrival {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.arrivals.listArrivals(clock.Now(), query)
}
