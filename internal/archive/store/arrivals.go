package store

import (
	"maps"
	"slices"
	"sort"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/protocol"
)

// arrivalLog times the recent frames of delayed matches on the monotonic clock, so that no wall clock can release
// one early. A frame without an arrival counts from openedAt. See journal/decisions/spectator-delay.md.
type arrivalLog struct {
	openedAt time.Duration
	matches  map[cluster.MatchKey]nodeapi.ArrivalLog
}

// getArrivals returns at least one entry.
func (l *arrivalLog) getArrivals(match cluster.MatchKey, summary *record.Summary) nodeapi.ArrivalLog {
	if arrivals := l.matches[match]; arrivals != nil {
		return arrivals
	}
	last := summary.GetLastFrame()
	position := nodeapi.Position{FrameID: last, LastTimestamp: summary.GetEpoch(last.Epoch).LastTimestamp}
	return nodeapi.ArrivalLog{{Position: position, ArrivedAt: l.openedAt, CapturedAt: l.openedAt, IsUntimed: true}}
}

// updateArrivals calls update with the arrivals of match, unless it has no delay or its end is released.
func (l *arrivalLog) updateArrivals(now time.Duration, match cluster.MatchKey, summary *record.Summary, update func(*nodeapi.ArrivalLog)) {
	if stored := summary.Record; match.GetDelay() == 0 || stored != nil && stored.IsFinished() && !stored.IsEndWithheld() {
		return
	} else if l.matches[match] == nil {
		maps.DeleteFunc(l.matches, func(other cluster.MatchKey, arrivals nodeapi.ArrivalLog) bool {
			return now-l.openedAt >= other.GetDelay() && arrivals[len(arrivals)-1].IsExpired(now, other.GetDelay())
		})
	}
	arrivals := l.getArrivals(match, summary)
	update(&arrivals)
	arrivals.Trim(now, match.GetDelay())
	l.matches[match] = arrivals
}

// addFrame must precede the addition of frame to summary.
func (l *arrivalLog) addFrame(now time.Duration, frame *record.Record, summary *record.Summary) {
	if frame.Compare(summary.GetLastFrame()) > 0 {
		lastTimestamp := max(summary.GetEpoch(frame.Epoch).LastTimestamp, protocol.ToMicroseconds(frame.Timestamp))
		l.updateArrivals(now, frame.Match, summary, func(arrivals *nodeapi.ArrivalLog) {
			arrivals.Add(nodeapi.ArrivalTime{Position: nodeapi.Position{FrameID: frame.FrameID, LastTimestamp: lastTimestamp}, ArrivedAt: now, CapturedAt: now})
		})
	}
}

// findReleased returns Released and IsReleaseUnknown of a nodeapi.Replica.
func (l *arrivalLog) findReleased(now time.Duration, match cluster.MatchKey, summary *record.Summary) (released nodeapi.Position, isUnknown bool) {
	delay := match.GetDelay()
	if delay == 0 {
		return nodeapi.Position{}, false
	}
	arrivals := l.getArrivals(match, summary)
	if count := sort.Search(len(arrivals), func(index int) bool { return now-arrivals[index].ArrivedAt < delay }); count > 0 {
		return arrivals[count-1].Position, false
	}
	first := &arrivals[0]
	hasEarlierFrame := slices.ContainsFunc(summary.Epochs, func(epoch record.EpochSummary) bool {
		return len(epoch.Frames) > 0 && first.Compare(protocol.FrameID{Epoch: epoch.Epoch, Sequence: epoch.Frames[0].First}) > 0
	})
	return nodeapi.Position{}, hasEarlierFrame || first.IsUntimed && first.Sequence > 0
}

func (l *arrivalLog) listArrivals(now time.Duration, query nodeapi.ArrivalsQuery, summary *record.Summary) (listed []nodeapi.Arrival) {
	arrivals := l.getArrivals(query.Match, summary)
	if query.After != (protocol.FrameID{}) {
		arrivals = arrivals.ListAfter(query.After)
	}
	for _, candidate := range arrivals {
		arrival := candidate.ToArrival(now)
		if arrival.Age < query.MinAge || len(listed) == nodeapi.MaxArrivalCount {
			break
		} else if query.ListsAll || !candidate.IsUntimed && !candidate.IsExpired(now, query.Match.GetDelay()) {
			listed = append(listed, arrival)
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

// AddArrivals merges the ages that another node has just sent.
func (s *Store) AddArrivals(match cluster.MatchKey, received []nodeapi.Arrival) {
	if len(received) == 0 {
		return
	}
	now := clock.Now() // before the wait for the lock
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if summary, err := s.readSummary(match); err == nil { // ListArrivals fails with the same error
		s.arrivals.updateArrivals(now, match, &summary, func(arrivals *nodeapi.ArrivalLog) { arrivals.AddArrivals(now, received) })
	}
}

// ListArrivals answers a query on nodeapi.ArrivalsPath.
func (s *Store) ListArrivals(query nodeapi.ArrivalsQuery) ([]nodeapi.Arrival, error) {
	s.AddArrivals(query.Match, query.Reported)
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	summary, err := s.readSummary(query.Match)
	if err != nil {
		return nil, err
	}
	return s.arrivals.listArrivals(clock.Now(), query, &summary), nil
}
