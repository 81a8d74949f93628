package subscription

import (
	"math/rand/v2"
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

const (
	// The least time between ticket requests doubles until the next stable period.
	minTicketInterval = time.Second
	maxTicketInterval = 32 * time.Second
	// fullTicketInterval, less jitter, separates the ticket requests while the service is full.
	fullTicketInterval = 4 * time.Second
	// maxEndTicketInterval replaces maxTicketInterval for the ticket that confirms an end.
	maxEndTicketInterval = 4 * time.Second
	// A failed request is repeated after a backoff.
	initialTicketBackoff = 500 * time.Millisecond
	maxTicketBackoff     = 8 * time.Second
	// The time between two requests for a match that does not exist grows with the
	// wait, so polling adds about an eighth to it at most.
	minPollInterval    = time.Second
	maxPollInterval    = 15 * time.Second
	pollBackoffDivisor = 8
)

// ticketSchedule decides when a session requests a ticket.
type ticketSchedule struct {
	isNeeded        bool
	dueAt, interval time.Duration
	// failureCount requests in a row have failed, since failingSince.
	failureCount int
	failingSince time.Duration
}

// DrawPollDelay returns the time until the next request for a match that has not existed for waitTime.
func DrawPollDelay(random *rand.Rand, waitTime time.Duration) time.Duration {
	return transport.GetBackoff(random, minPollInterval+waitTime/pollBackoffDivisor, maxPollInterval, 0)
}

func (t *ticketSchedule) getRequestTime() time.Duration {
	if t.isNeeded {
		return t.dueAt
	}
	return transport.Never
}

// requestIfDue marks a ticket as needed if the least time since the previous request has passed.
func (t *ticketSchedule) requestIfDue(now time.Duration) { t.isNeeded = t.isNeeded || now >= t.dueAt }

// takeRequest reports whether to request a ticket now.
func (t *ticketSchedule) takeRequest(now time.Duration) bool {
	if now < t.getRequestTime() {
		return false
	}
	t.interval = min(max(2*t.interval, minTicketInterval), maxTicketInterval)
	t.isNeeded, t.dueAt = false, now+t.interval
	return true
}

func (t *ticketSchedule) resetInterval(now time.Duration) {
	t.interval, t.dueAt = 0, min(t.dueAt, now+minTicketInterval)
}

// requestAfterEnd shortens an interval that earlier faults have doubled, because the viewer has no connection meanwhile.
func (t *ticketSchedule) requestAfterEnd() {
	excess := max(t.interval-maxEndTicketInterval, 0)
	t.isNeeded, t.dueAt, t.interval = true, t.dueAt-excess, t.interval-excess
}

func (t *ticketSchedule) waitForCapacity(now time.Duration, random *rand.Rand) {
	t.requestAt(now + transport.GetBackoff(random, fullTicketInterval, fullTicketInterval, 0))
}

func (t *ticketSchedule) recordFailure(now time.Duration, random *rand.Rand, code protocol.ErrorCode) {
	if t.failureCount == 0 {
		t.failingSince = now
	}
	if code == protocol.CodeUnknownMatch {
		t.requestAt(now + DrawPollDelay(random, now-t.failingSince))
	} else {
		t.requestAt(now + transport.GetBackoff(random, initialTicketBackoff, maxTicketBackoff, t.failureCount))
	}
	t.failureCount++
}

func (t *ticketSchedule) requestAt(dueAt time.Duration) {
	t.isNeeded, t.dueAt, t.interval = true, dueAt, 0
}
