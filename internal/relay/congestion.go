package relay

import (
	"math"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/protocol"
)

// journal/cluster-overload.md has the measurements behind these values.
const (
	// A symptom is the relay's own, and not one source's, once more than 1 in enterDivisor of its
	// matches and at least minAffectedCount have it. It lasts while more than 1 in exitDivisor do.
	minAffectedCount = 8
	enterDivisor     = 3
	exitDivisor      = 8
	// maxQueueDelay exceeds the jitter of a link between data centres that is not full.
	maxQueueDelay = 50 * time.Millisecond
	// minDelayPeriod exceeds the time for which the handshakes of a failover delay everything.
	minDelayPeriod = time.Second
	// congestedMatchRate, per second, keeps a congested relay open to matches that may be healthy.
	congestedMatchRate = 0.5
	minMatchBurst      = 2
	// Afterwards the rate doubles every rateDoublingTime, and is unlimited after recoveryPeriod.
	rateDoublingTime = 1500 * time.Millisecond
	recoveryPeriod   = 10 * time.Second
	// baseOnlyStep is the change of baseOnlyPercent per maintenanceInterval.
	baseOnlyStep = 4
)

// congestionControl reduces what a relay pulls while its own link is full. When every relay is
// starved, viewers try one after another, and each attempt would start one more pull. And
// connections that compete for the link leave some matches without any frame.
type congestionControl struct {
	// Viewers without a connection have their own limiter, because the others far outnumber them.
	joinLimiter, moveLimiter *rate.Limiter

	// The caller of update owns the remaining fields.
	isLagging, isDelayed  bool
	promptAt, congestedAt time.Time
	// baseOnlyPercent of the matches are pulled without T1.
	baseOnlyPercent int
}

func newCongestionControl() *congestionControl {
	return &congestionControl{joinLimiter: rate.NewLimiter(rate.Inf, minMatchBurst), moveLimiter: rate.NewLimiter(rate.Inf, minMatchBurst)}
}

// update takes the status of each of the relay's matches.
func (c *congestionControl) update(now time.Time, statuses []upstream.Status) {
	c.isLagging = isWidespread(statuses, c.isLagging, isLagging)
	c.isDelayed = isWidespread(statuses, c.isDelayed, isDelayed)
	if !c.isDelayed {
		c.promptAt = now
	}
	hasQueue := now.Sub(c.promptAt) > minDelayPeriod
	if hasQueue && slices.ContainsFunc(statuses, func(status upstream.Status) bool { return isLagging(status) && isDelayed(status) }) {
		c.baseOnlyPercent = min(c.baseOnlyPercent+baseOnlyStep, 100)
	} else {
		c.baseOnlyPercent = max(c.baseOnlyPercent-baseOnlyStep, 0)
	}
	if c.isLagging || hasQueue || c.baseOnlyPercent > 0 {
		c.congestedAt = now
	}
	c.updateLimiters(now)
}

func (c *congestionControl) updateLimiters(now time.Time) {
	limit, burst := rate.Inf, minMatchBurst
	if elapsed := now.Sub(c.congestedAt); elapsed < recoveryPeriod {
		limit = rate.Limit(congestedMatchRate * math.Exp2(elapsed.Seconds()/rateDoublingTime.Seconds()))
		burst += int(limit)
	}
	c.joinLimiter.SetLimitAt(now, limit)
	c.joinLimiter.SetBurstAt(now, burst)
	if c.baseOnlyPercent > 0 {
		burst = 0 // the new match would be starved too
	}
	c.moveLimiter.SetLimitAt(now, limit)
	c.moveLimiter.SetBurstAt(now, burst)
}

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
	return (c.isLagging || c.baseOnlyPercent > 0) && status.State == protocol.StateStarved && status.ViewerCount == 0
}

// countBaseOnly returns how many of matchCount matches to pull without T1.
func (c *congestionControl) countBaseOnly(matchCount int) int {
	return matchCount * c.baseOnlyPercent / 100
}

func isLagging(status upstream.Status) bool { return status.Lag >= subscription.MaxLag }

func isDelayed(status upstream.Status) bool { return status.QueueDelay > maxQueueDelay }

func isWidespread(statuses []upstream.Status, wasWidespread bool, hasSymptom func(upstream.Status) bool) bool {
	count := 0
	for _, status := range statuses {
		if hasSymptom(status) {
			count++
		}
	}
	return count >= minAffectedCount && enterDivisor*count > len(statuses) || wasWidespread && exitDivisor*count > len(statuses)
}
