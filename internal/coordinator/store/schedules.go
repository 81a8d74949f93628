package store

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"tuvalo.example/spectator/protocol"
)

// scheduleCounterKey is written with each new schedule, so its version in etcd counts them.
const scheduleCounterKey = currentPrefix + "schedule-counter"

// CreateSchedule is PutMatch for a new scheduled match, unless limit matches are scheduled. Concurrent
// calls conflict only if the schedules that the cache has not seen yet could reach limit.
func (s *Store) CreateSchedule(ctx context.Context, match Match, limit int) (Match, error) {
	createdCount := s.getCreatedScheduleCount() // first, so the list has all of these
	freeCount := limit - len(s.ListMatches(protocol.MatchScheduled))
	if freeCount <= 0 {
		return Match{}, protocol.Errorf(protocol.CodeBadRequest, "%d matches are already scheduled; publish or delete some first", limit)
	}
	hasCapacity := clientv3.Compare(clientv3.Version(s.config.Prefix+scheduleCounterKey), "<", createdCount+int64(freeCount))
	return s.putMatch(ctx, match, nil, hasCapacity)
}

func (c *Cache) getCreatedScheduleCount() int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.createdScheduleCount
}
