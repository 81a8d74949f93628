package scheduler

import "time"

// journal/bugs/bp30-distant-lossy-viewers.md has the measurements behind these rules.
const (
	// Beyond minDistantRoundTrip, TCP's recovery from a loss takes so much of a frame's
	// lifetime that waiting for a better rate sample costs a fast viewer frames.
	minDistantRoundTrip = 160 * time.Millisecond
	// Above maxRandomLossRatio, a policer may be the cause. The first maxEarlyLossCount losses give no ratio.
	maxRandomLossRatio = 0.05
	maxEarlyLossCount  = 4
)

// isPathIdle reports whether a viewer may be owed every frame, and TCP shows random loss but no bottleneck:
// neither a queue, nor an overflow, nor a backlog of its own.
func (s *Subscriber) isPathIdle() bool {
	t := &s.transport
	return !s.relay && s.state != stateReduced && !s.isJoining() &&
		t.hasRandomLoss && !t.showsQueue() && !t.hasShortQueue &&
		(t.lossRatio < maxRandomLossRatio || t.latest.LossCount <= maxEarlyLossCount) &&
		t.latest.UnsentBytes < t.latest.WindowBytes
}

// isNearPathIdle is isPathIdle within maxNearRoundTrip, where showsQueue is always false.
func (s *Subscriber) isNearPathIdle() bool {
	return s.transport.latest.MinRoundTrip <= maxNearRoundTrip && s.isPathIdle() && !s.transport.hasQueue()
}

// raiseRate replaces a rate that only TCP's recovery has lowered.
func (s *Subscriber) raiseRate() {
	if state := &s.transport.latest; state.MinRoundTrip > minDistantRoundTrip && s.isPathIdle() {
		windowRate := float64(state.WindowBytes) / state.MinRoundTrip.Seconds()
		s.link.AssumeRate(max(s.link.Rate, min(fastRateRatio*s.streamRate, windowRate)))
	}
}
