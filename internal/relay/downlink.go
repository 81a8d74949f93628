package relay

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/relay/upstream"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/protocol"
)

// journal/cluster-overload.md has the measurements behind these values.
const (
	// A queue is on the relay's own link, and not on one source's, if more than a third of its
	// matches and at least minAffectedCount are behind it.
	minAffectedCount = 8
	// maxQueueDelay exceeds the jitter of a link between data centres that is not full.
	maxQueueDelay = 50 * time.Millisecond
	// Half of delaySampleCount exceeds the time for which a failover delays everything.
	delaySampleCount = int(2500 * time.Millisecond / maintenanceInterval)
	// baseOnlyStep is the change of baseOnlyPercent per maintenanceInterval.
	baseOnlyStep = 4
	// fullLinkJoinRate, in matches per second, gives a picture to viewers that have no connection, new or not.
	fullLinkJoinRate = 0.5
)

// downlink is the resource that limits a relay's matches. When every relay is starved, viewers
// try one after another, and each attempt would start one more pull. And connections that
// compete for a full link leave some matches without any frame.
type downlink struct {
	matchLimit utilization.LearnedLimit
	// isLagging stops new matches before the queue has lasted, because viewers move within a second.
	isLagging   atomic.Bool
	joinLimiter *rate.Limiter

	// The caller of update owns the remaining fields.
	queueDelay *utilization.DelayFilter
	// baseOnlyPercent of the matches are pulled without T1.
	baseOnlyPercent int
}

func newDownlink() *downlink {
	return &downlink{joinLimiter: rate.NewLimiter(fullLinkJoinRate, 1), queueDelay: utilization.NewDelayFilter(delaySampleCount)}
}

// update takes the status of each of the relay's matches.
func (d *downlink) update(now time.Duration, statuses []upstream.Status) {
	d.queueDelay.AddSample(getCommonDelay(statuses, func(status upstream.Status) time.Duration { return status.QueueDelay }))
	lag := getCommonDelay(statuses, func(status upstream.Status) time.Duration { return status.Lag })
	d.isLagging.Store(lag >= subscription.MaxLag/2 && slices.ContainsFunc(statuses, isDelayed))
	if d.hasQueue() && slices.ContainsFunc(statuses, isHeldBackByQueue) {
		d.baseOnlyPercent = min(d.baseOnlyPercent+baseOnlyStep, 100)
	} else {
		d.baseOnlyPercent = max(d.baseOnlyPercent-baseOnlyStep, 0)
	}
	if d.isFull() {
		d.matchLimit.Set(now, float64(len(statuses)))
	}
	d.matchLimit.Advance(now)
}

func getCommonDelay(statuses []upstream.Status, getDelay func(upstream.Status) time.Duration) time.Duration {
	delays := make([]time.Duration, len(statuses)+minAffectedCount)
	for index, status := range statuses {
		delays[index] = getDelay(status)
	}
	slices.Sort(delays)
	return delays[len(delays)-max(minAffectedCount, len(statuses)/3+1)]
}

func isDelayed(status upstream.Status) bool { return status.QueueDelay > maxQueueDelay }

// isHeldBackByQueue reports whether a match lags by more than the queue's own delay explains.
func isHeldBackByQueue(status upstream.Status) bool {
	return isDelayed(status) && status.Lag >= subscription.MaxLag+status.QueueDelay
}

func (d *downlink) hasQueue() bool { return d.queueDelay.GetMedian() > maxQueueDelay }

func (d *downlink) isFull() bool { return d.hasQueue() || d.baseOnlyPercent > 0 }

// admitMatch reports whether a subscriber may start one more than matchCount matches. It is safe for concurrent use.
func (d *downlink) admitMatch(matchCount int, subscribe *protocol.Subscribe) bool {
	return d.hasRoom(matchCount) || !subscribe.Paused && d.joinLimiter.Allow()
}

func (d *downlink) hasRoom(matchCount int) bool {
	return !d.isLagging.Load() && utilization.GetRatio(float64(matchCount), d.matchLimit.Get()) < 1
}

// shouldDrop reports whether a match only takes a share of a full link. Paused
// viewers would otherwise keep it open by testing it in turn.
func (d *downlink) shouldDrop(status upstream.Status) bool {
	return d.isFull() && status.State == protocol.StateStarved && status.ViewerCount == 0
}

// countBaseOnly returns how many of matchCount matches to pull without T1.
func (d *downlink) countBaseOnly(matchCount int) int { return matchCount * d.baseOnlyPercent / 100 }
