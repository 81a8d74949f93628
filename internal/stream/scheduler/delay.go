package scheduler

import "time"

// GetExcessDelay returns how much longer the oldest byte in flight has been
// unacknowledged than a path without a queue would explain.
func (s *Subscriber) GetExcessDelay(now time.Duration) time.Duration {
	return max(now-s.link.getOldestSendTime(now)-s.link.roundTrip.least.duration-s.link.ackInterval, 0)
}
