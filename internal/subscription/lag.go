package subscription

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// journal/saturated-relays.md has the measurements behind these values.
const (
	// A frame is prompt if its age is within promptTolerance of the baseline.
	promptTolerance = 100 * time.Millisecond
	// promptTimeout exceeds the time that a fast link needs for a keyframe and the
	// frames behind it, and the longest coalescing delay.
	promptTimeout = 400 * time.Millisecond
	// provingPeriod of prompt frames includes a keyframe at the usual interval.
	provingPeriod = 2 * time.Second
	// lagMoveCooldown bounds the handshakes of a cluster whose relays are all saturated.
	lagMoveCooldown = 15 * time.Second
	// probeTimeout is the extra round-trip time that proves a queue on the connection.
	probeTimeout = 200 * time.Millisecond
	// maxAttemptQueueTime is the extra round-trip time above which an attempt passed
	// through the same queue.
	maxAttemptQueueTime = 150 * time.Millisecond
)

// lagDetector finds a connection that is not silent but falls behind, as on a relay
// whose network or host is saturated. Older frames only raise the suspicion, because
// the cause may be upstream of every relay. A late Pong confirms it.
type lagDetector struct {
	// baselineAge is the least frame age since the last probe that was answered in time.
	baselineAge, latestAge time.Duration
	// Prompt frames arrived from promptSince to promptAt, at most promptTimeout apart.
	promptSince, promptAt time.Duration
	probedAt              time.Duration
	hasBaseline           bool
	isProbing, isLagging  bool
	// isReduced is true while the server omits frames.
	isReduced bool
}

func (d *lagDetector) recordPong(now, pingTime time.Duration) {
	if d.isProbing && pingTime >= d.probedAt.Truncate(time.Microsecond) {
		d.isProbing, d.baselineAge, d.promptSince, d.promptAt = false, d.latestAge, now, now
	}
}

// recordHeartbeat discards the baseline. The relay has no frame to send, and the
// ones that follow a stall upstream are old at every relay.
func (d *lagDetector) recordHeartbeat() {
	d.hasBaseline = d.hasBaseline && (d.isProbing || d.isLagging)
}

// checkFrameAge takes the age of each chunk of the current connection.
func (s *Session) checkFrameAge(now, age time.Duration) {
	d := &s.current.lag
	if !d.hasBaseline {
		d.hasBaseline, d.baselineAge = true, age
	}
	d.baselineAge, d.latestAge = min(d.baselineAge, age), age
	isOverdue := d.promptAt == 0 || now-d.promptAt > promptTimeout
	if age-d.baselineAge > promptTolerance {
		if isOverdue && s.lagMoveCount > 0 && !d.isProbing && !d.isLagging {
			d.isProbing, d.probedAt, s.current.pingAt = true, now, now
		}
		return
	}
	if isOverdue || d.isReduced {
		d.promptSince = now
	}
	d.promptAt, d.isProbing, d.isLagging = now, false, false
	if now-d.promptSince >= provingPeriod && now >= s.lagMoveResetAt {
		s.lagMoveCount = s.config.Timing.LagMoveLimit
	}
}

// checkLagProbe needs no timer, because a connection without messages becomes silent.
// The search for another server ends once it can no longer save a frame.
func (s *Session) checkLagProbe(now time.Duration) {
	switch d := &s.current.lag; {
	case d.isProbing && now-d.probedAt > s.current.clock.MinRTT()+probeTimeout:
		d.isProbing, d.isLagging = false, true
		s.lagMoveResetAt = now + lagMoveCooldown
	case now-d.probedAt > protocol.MaxFrameAge || s.lagMoveCount <= 0 && len(s.attempts) == 0:
		d.isLagging = false
	}
}

// sharesBottleneck reports whether lag is the only reason for an accepted attempt,
// and its round trip shows that the queue is on the subscriber's own link.
func (s *Session) sharesBottleneck(attempt *connection) bool {
	c := s.current
	return c != nil && c.lag.isLagging && !c.silent && c.state < protocol.StateStarved &&
		attempt.clock.MinRTT() > c.clock.MinRTT()+maxAttemptQueueTime
}
