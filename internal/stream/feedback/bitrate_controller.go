package feedback

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// maxFreshAgeMillis is the age up to which an entry is evidence for a decrease:
	// three hops that each report once a second, plus network delay.
	maxFreshAgeMillis = 3200
	// peakPeriod is the least time for which a viewer that vanishes from the
	// reports still counts, because it may be reconnecting.
	peakPeriod = 6 * time.Second
	// holdDuration is how long a majority, or its absence, lasts before a change.
	holdDuration = 3 * time.Second
	// settleDuration lets the effect of a change reach the reports before the next.
	settleDuration = 5 * time.Second
	// increaseBackoff is the least time from a decrease to an increase.
	increaseBackoff = 12 * time.Second

	// linkUtilization is the target as a fraction of the struggling viewers' mean
	// link rate. The remainder absorbs keyframes.
	linkUtilization = 0.8
	// minStep is the smallest relative change, and the size of a first increase.
	minStep = 0.08
	// shareTolerance is the rise in the struggling share that counts as noise.
	shareTolerance = 0.03
	// By default, the target never falls below configured/floorDivisor or minTargetKbps, so that
	// the minority and the recording keep a usable picture.
	floorDivisor  = 2
	minTargetKbps = 150
)

// BitrateController sets one match's target bitrate. It lowers the target only while
// more than half of the whole audience struggles, and otherwise raises it in
// steps to the configured bitrate.
type BitrateController struct {
	configuredKbps, floorKbps, targetKbps int

	peak peakCounter
	// The audience has permitted direction since directionTime.
	direction     direction
	directionTime time.Duration

	lastUpdateTime   time.Duration
	nextDecreaseTime time.Duration
	nextIncreaseTime time.Duration
	lastIncrease     increase // zero if the last change was a decrease
}

// direction is the change that the audience permits. At most one field is true.
type direction struct{ mayDecrease, mayIncrease bool }

// increase records a raise of the target and the state before it.
type increase struct {
	step            float64
	previousKbps    int
	strugglingShare float64
}

// NewBitrateController returns a BitrateController for an encoder that now runs at currentKbps
// (0 means configuredKbps). With configuredKbps 0 the target never changes.
// minKbps is protocol.StreamConfig.MinBitrateKbps.
func NewBitrateController(configuredKbps, minKbps, currentKbps int) *BitrateController {
	if currentKbps <= 0 {
		currentKbps = configuredKbps
	}
	floorKbps := min(configuredKbps, cmp.Or(minKbps, max(minTargetKbps, configuredKbps/floorDivisor)))
	return &BitrateController{
		configuredKbps: configuredKbps,
		floorKbps:      floorKbps,
		targetKbps:     max(floorKbps, min(currentKbps, configuredKbps)),
	}
}

// Update takes the result of AudienceTable.GetEntries and that of SizeEstimator.Update, and returns the target.
// Call it at least once a second.
func (c *BitrateController) Update(now time.Duration, entries []protocol.Audience, estimatedSize int) (targetKbps int, changed bool) {
	var all, fresh totals
	for _, entry := range entries {
		all.addEntry(entry)
		if entry.AgeMillis <= maxFreshAgeMillis {
			fresh.addEntry(entry)
		}
	}
	// A viewer whose state is unknown counts against either change.
	audienceSize := max(all.viewerCount, c.peak.observeCount(now, fresh.viewerCount), estimatedSize)
	share := max(all.getStrugglingShare(), fresh.getStrugglingShare())
	next := direction{mayDecrease: 2*fresh.strugglingCount > audienceSize, mayIncrease: share <= 0.5}
	wasPaused := now-c.lastUpdateTime >= holdDuration // so nothing is known about the interval
	if next != c.direction || wasPaused {
		c.direction, c.directionTime = next, now
	}
	c.lastUpdateTime = now

	previousKbps := c.targetKbps
	switch {
	case now-c.directionTime < holdDuration:
	case next.mayDecrease && now >= c.nextDecreaseTime && fresh.measuredCount > 0:
		c.decreaseTarget(now, fresh.rateSumKbps/fresh.measuredCount)
	case next.mayIncrease && now >= c.nextIncreaseTime:
		c.increaseTarget(now, share)
	}
	return c.targetKbps, c.targetKbps != previousKbps
}

// HasStrugglingMajority reports whether most viewers of entries struggle.
func HasStrugglingMajority(entries []protocol.Audience) bool {
	var all totals
	for _, entry := range entries {
		all.addEntry(entry)
	}
	return all.getStrugglingShare() > 0.5
}

func (c *BitrateController) decreaseTarget(now time.Duration, linkRateKbps int) {
	targetKbps := int(linkUtilization * float64(linkRateKbps))
	if previousKbps := c.lastIncrease.previousKbps; previousKbps > 0 && float64(previousKbps)*(1-minStep) <= float64(linkRateKbps) {
		targetKbps = previousKbps // The links are unchanged, and the last increase exceeded them.
	} else if float64(targetKbps) > (1-minStep)*float64(c.targetKbps) {
		return // The links carry this bitrate, so a lower one would not help.
	}
	c.targetKbps = max(targetKbps, c.targetKbps/2, c.floorKbps)
	c.lastIncrease = increase{}
	c.nextDecreaseTime, c.nextIncreaseTime = now+settleDuration, now+increaseBackoff
}

// increaseTarget doubles the step for as long as increases add no struggling viewers.
func (c *BitrateController) increaseTarget(now time.Duration, share float64) {
	if c.targetKbps == c.configuredKbps {
		c.lastIncrease = increase{}
		return
	}
	step := minStep
	if share <= c.lastIncrease.strugglingShare+shareTolerance {
		step = min(1, max(minStep, 2*c.lastIncrease.step))
	}
	c.lastIncrease = increase{step: step, previousKbps: c.targetKbps, strugglingShare: share}
	c.targetKbps = min(c.configuredKbps, int(float64(c.targetKbps)*(1+step)))
	c.nextIncreaseTime = now + settleDuration
}

// totals is a sum of Audience entries.
type totals struct {
	viewerCount, strugglingCount int
	measuredCount, rateSumKbps   int // struggling viewers with a known link rate
}

func (t *totals) addEntry(entry protocol.Audience) {
	t.viewerCount += entry.ViewerCount
	t.strugglingCount += entry.StrugglingCount
	if entry.StrugglingRateKbps > 0 {
		t.measuredCount += entry.StrugglingCount
		t.rateSumKbps += entry.StrugglingCount * entry.StrugglingRateKbps
	}
}

func (t *totals) getStrugglingShare() float64 {
	return float64(t.strugglingCount) / float64(max(1, t.viewerCount))
}

// peakCounter tracks a count's maximum over the current and the previous peakPeriod.
type peakCounter struct {
	current, previous int
	periodEndTime     time.Duration
}

func (p *peakCounter) observeCount(now time.Duration, count int) (peak int) {
	if now >= p.periodEndTime {
		p.previous, p.current, p.periodEndTime = p.current, 0, now+peakPeriod
	}
	p.current = max(p.current, count)
	return max(p.current, p.previous)
}
