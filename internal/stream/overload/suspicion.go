package overload

import (
	"time"

	"tuvalo.example/spectator/internal/node/utilization"
)

// journal/bugs/bp5-public-link-beside-private-network.md has the measurements behind these values.
const (
	// A policer is suspected after minSuspectWindowCount windows in a row in which most viewers had unqueued losses.
	minSuspectWindowCount = 2
	// One keyframe that overflows all viewers' own queues can look the same. So the suspicion ends after
	// briefSuspicionTime, which includes the next keyframe, unless it recurs after minRecurrence to maxRecurrence.
	briefSuspicionTime           = 2500 * time.Millisecond
	minRecurrence, maxRecurrence = 1500 * time.Millisecond, 10 * time.Second
)

// policerSuspicion limits new viewers before a policer's rate can be measured, which takes more viewers than fit.
// Keyframes empty a policer's bucket earlier, at a load at which TCP still repairs the losses in time.
type policerSuspicion struct {
	windowCount int
	// byteRate is the demand at which the losses recurred, or else first occurred at startedAt.
	byteRate    learnedLimit
	startedAt   time.Duration
	hasRecurred bool
}

// addWindow takes one loss window. load is that of all subscribers. isRefuted attributes the losses to the viewers' own links.
func (s *policerSuspicion) addWindow(start, end UplinkCounters, load demand, isRefuted bool) {
	s.windowCount++
	if load.viewerCount < minAffectedCount || end.getUnqueuedShareSince(start) <= 0.5 {
		s.windowCount = 0
	}
	if s.windowCount < minSuspectWindowCount || isRefuted {
		return
	}
	if s.byteRate.value == 0 || end.At-s.byteRate.learnedAt > maxRecurrence {
		s.startedAt, s.hasRecurred = end.At, false
	}
	if !s.hasRecurred {
		s.byteRate.value, s.hasRecurred = float64(load.presentRate), end.At-s.startedAt >= minRecurrence
	}
	s.byteRate.learnedAt, s.byteRate.doublingTime = end.At, queueDoublingTime
}

// exceedsSuspectedRate reports whether load needs more than a policer of unknown rate is suspected to pass.
func (m *uplinkModel) exceedsSuspectedRate(now time.Duration, load demand) bool {
	s := &m.suspicion
	return m.capacity.get(now) == 0 && (s.hasRecurred || now-s.byteRate.learnedAt < briefSuspicionTime) &&
		utilization.GetRatio(float64(load.presentRate), s.byteRate.get(now)) > 1
}
