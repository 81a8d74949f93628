package overload

import (
	"cmp"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
	"tuvalo.example/spectator/internal/session/subscription"
)

const (
	// DownlinkInterval is the time between two calls of UpdateDownlink.
	DownlinkInterval = 250 * time.Millisecond
	// lastingDownlinkTime exceeds the time for which a failover delays everything.
	lastingDownlinkTime = 1250 * time.Millisecond
	// baseOnlyStep is the change of baseOnlyPercent per DownlinkInterval.
	baseOnlyStep = 4
)

// Source is how one match arrives at the relay.
type Source struct {
	// Parent is the ID of the node that supplies it, or empty before its first frame.
	Parent string
	// QueueDelay is the round trip to its parent beyond the baseline, and Lag is its source lag.
	QueueDelay, Lag time.Duration
}

// isHeldBack reports whether the match lags by more than a longer round trip explains.
func (s Source) isHeldBack() bool {
	return s.QueueDelay > maxExcessDelay && s.Lag >= subscription.MaxLag+s.QueueDelay
}

// downlinkModel watches the link on which matches arrive. Connections that compete for a full link leave some
// matches without any frame, so the relay pulls matches without T1 until none is held back.
type downlinkModel struct {
	queuedTime      time.Duration // rises while the link has a queue, and falls otherwise
	baseOnlyPercent int
	isLagging       bool
	matchLimit      learnedLimit
}

// UpdateDownlink takes all matches of the relay, and returns how many of them to pull without T1.
func (c *Controller) UpdateDownlink(now time.Duration, sources []Source) (baseOnlyCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m, sources := &c.downlink, c.subtractStalls(now, sources)
	hasQueue := isCommon(sources, minAffectedCount, func(s Source) bool { return s.QueueDelay > maxExcessDelay })
	if hasQueue {
		m.queuedTime = min(m.queuedTime+DownlinkInterval, 2*lastingDownlinkTime)
	} else {
		m.queuedTime = max(m.queuedTime-DownlinkInterval, 0)
	}
	// Only harm takes the first layer. From then on the aim is an empty queue, so that the other matches lose nothing.
	isHarmful := m.queuedTime >= lastingDownlinkTime && slices.ContainsFunc(sources, Source.isHeldBack)
	if isHarmful || hasQueue && m.baseOnlyPercent > 0 {
		m.baseOnlyPercent = min(m.baseOnlyPercent+baseOnlyStep, 100)
	} else {
		m.baseOnlyPercent = max(m.baseOnlyPercent-baseOnlyStep, 0)
	}
	// Viewers leave a starved relay within a second, so this cannot wait for a round trip through the queue.
	// A relay with few matches, most of which lag, is no better source either.
	isLagging := func(s Source) bool { return max(s.Lag, s.QueueDelay) >= subscription.MaxLag/2 }
	m.isLagging = isCommon(sources, min(minAffectedCount, len(sources)/2+1), isLagging)
	if matchCount := float64(len(sources)); m.baseOnlyPercent > 0 {
		matchCount = min(matchCount, cmp.Or(m.matchLimit.get(now), matchCount))
		m.matchLimit = learnedLimit{value: matchCount, learnedAt: now, doublingTime: queueDoublingTime}
	}
	return len(sources) * m.baseOnlyPercent / 100
}

// subtractStalls returns sources without the delay that the relay's own stalls explain.
func (c *Controller) subtractStalls(now time.Duration, sources []Source) []Source {
	stallTime := c.supply.stallTime
	if c.supply.isDiminished() { // the core that reads a source can stall alone
		stallTime = c.supply.predictStallTime()
	}
	if c.sumSubscribers().descriptorCount > 0 { // a stall that has just ended may precede the next Update
		stallTime += max(now-c.now-2*UpdateInterval, 0)
	}
	sources = slices.Clone(sources)
	for index := range sources {
		sources[index].QueueDelay -= stallTime
		sources[index].Lag -= stallTime
	}
	return sources
}

// HasCapacityForMatch reports whether a relay with matchCount matches may start one for a subscriber that has another
// source. When every relay is starved, subscribers try one after another, and each attempt would start one more pull.
func (c *Controller) HasCapacityForMatch(matchCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.downlink.isLagging && utilization.GetRatio(float64(matchCount+1), c.downlink.matchLimit.get(c.now)) <= 1
}

// isCommon reports whether over a third of sources, and minCount, are affected, and whether they have
// several parents if the relay has. The cause is then the relay's own link, and not one parent.
func isCommon(sources []Source, minCount int, isAffected func(Source) bool) bool {
	affected := slices.DeleteFunc(slices.Clone(sources), func(s Source) bool { return !isAffected(s) })
	return len(affected) >= max(minCount, len(sources)/3+1) && countParents(affected) >= min(countParents(sources), 2)
}

func countParents(sources []Source) int {
	parents := map[string]struct{}{}
	for _, source := range sources {
		if source.Parent != "" {
			parents[source.Parent] = struct{}{}
		}
	}
	return len(parents)
}
