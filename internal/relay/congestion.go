package relay

import (
	"math"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/upstream"
	"tuvalo.example/spectator/protocol"
)

// journal/cluster-overload.md has the measurements behind these values.
const (
	// A symptom is the relay's own, and not one source's, once more than 1 in enterDivisor of its
	// matches and at least minAffectedCount have it. It lasts while more than 1 in exitDivisor do.
	minAffectedCount = 8
	enterDivisor     = 3
	exitDivisor      = 8
	// A match is delayed if its source answers maxQueueDelay later than it can. That
	// must last for minDelayPeriod, because the handshakes of a failover delay everything briefly.
	maxQueueDelay  = 50 * time.Millisecond
	minDelayPeriod = time.Second
	// congestedMatchRate, per second, keeps a congested relay open to matches that may be healthy.
	congestedMatchRate = 0.5
	minMatchBurst      = 2
	// Afterwards the rate doubles every rateDoublingTime, and is unlimited after recoveryPeriod.
	rateDoublingTime = 1500 * time.Millisecond
	recoveryPeriod   = 10 * time.Second
)

// congestionControl limits the matches that are added to a relay whose own link is full.
// When every relay is starved, viewers try one after another, and each attempt would
// start one more pull through that link.
type congestionControl struct {
	// Viewers without a connection have their own limiter, because the others far outnumber them.
	joinLimiter, moveLimiter *rate.Limiter

	// The caller of update owns the remaining fields.
	isStarved, isDelayed  bool
	promptAt, congestedAt time.Time
}

func newCongestionControl() *congestionControl {
	return &congestionControl{joinLimiter: rate.NewLimiter(rate.Inf, minMatchBurst), moveLimiter: rate.NewLimiter(rate.Inf, minMatchBurst)}
}

// update takes the status of each of the relay's matches.
func (c *congestionControl) update(now time.Time, statuses []upstream.Status) {
	c.isStarved = isWidespread(statuses, c.isStarved, isStarved)
	c.isDelayed = isWidespread(statuses, c.isDelayed, func(status upstream.Status) bool { return status.QueueDelay > maxQueueDelay })
	if !c.isDelayed {
		c.promptAt = now
	}
	if c.isStarved || now.Sub(c.promptAt) > minDelayPeriod {
		c.congestedAt = now
	}
	limit, burst := rate.Inf, minMatchBurst
	if elapsed := now.Sub(c.congestedAt); elapsed < recoveryPeriod {
		limit = rate.Limit(congestedMatchRate * math.Exp2(elapsed.Seconds()/rateDoublingTime.Seconds()))
		burst += int(limit)
	}
	for _, limiter := range []*rate.Limiter{c.joinLimiter, c.moveLimiter} {
		limiter.SetLimitAt(now, limit)
		limiter.SetBurstAt(now, burst)
	}
}

// isLimiting is safe for concurrent use.
func (c *congestionControl) isLimiting() bool { return c.moveLimiter.Limit() != rate.Inf }

// allowMatch reports whether a subscriber may start a match. It is safe for concurrent use.
func (c *congestionControl) allowMatch(now time.Time, hasOtherSource bool) bool {
	if hasOtherSource {
		return c.moveLimiter.AllowN(now, 1)
	}
	return c.joinLimiter.AllowN(now, 1)
}

// shouldDrop reports whether a match only takes a share of a full link. Paused
// viewers would otherwise keep it open by testing it in turn.
func (c *congestionControl) shouldDrop(status upstream.Status) bool {
	return c.isStarved && isStarved(status) && status.ViewerCount == 0
}

func isStarved(status upstream.Status) bool { return status.State == protocol.StateStarved }

func isWidespread(statuses []upstream.Status, wasWidespread bool, hasSymptom func(upstream.Status) bool) bool {
	count := 0
	for _, status := range statuses {
		if hasSymptom(status) {
			count++
		}
	}
	return count >= minAffectedCount && enterDivisor*count > len(statuses) || wasWidespread && exitDivisor*count > len(statuses)
}
