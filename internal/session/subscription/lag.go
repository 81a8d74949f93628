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
	// A link is fast if a keyframe arrives at fastRateRatio of the previous GOP's rate.
	// A slower one often lags by itself, and a handshake would delay its frames further.
	fastRateRatio = 2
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
	promptAt, probedAt     time.Duration
	hasBaseline            bool
	isProbing, isLagging   bool
	// isReduced is true while the server omits frames.
	isReduced bool

	// The first chunk of the latest keyframe arrived at keyframeAt and had keyframeOffset bytes.
	keyframeAt     time.Duration
	keyframeOffset int
	// gopBytes counts the frames since the last whole keyframe, which has gopTimestamp.
	gopBytes     int
	gopTimestamp time.Duration
}

// measureRate reports whether chunk completes a keyframe that shows a fast link.
func (d *lagDetector) measureRate(now time.Duration, chunk *protocol.Chunk) (isFast bool) {
	isKeyframe, frameSize := chunk.Kind == protocol.Keyframe, int(chunk.FrameSize)
	if isKeyframe && chunk.Offset == 0 {
		d.keyframeAt, d.keyframeOffset = now, len(chunk.Data)
	}
	switch {
	case !chunk.IsLast():
	case isKeyframe:
		isFast = d.gopBytes > 0 && !d.isReduced && float64(frameSize-d.keyframeOffset)*float64(chunk.Timestamp-d.gopTimestamp) >
			fastRateRatio*float64(d.gopBytes)*float64(now-d.keyframeAt)
		d.gopBytes, d.gopTimestamp = frameSize, chunk.Timestamp
	case d.gopBytes > 0:
		d.gopBytes += frameSize
	}
	return isFast
}

func (d *lagDetector) recordPong(now, pingTime time.Duration) {
	if d.isProbing && pingTime >= d.probedAt.Truncate(time.Microsecond) {
		d.isProbing, d.baselineAge, d.promptAt = false, d.latestAge, now
	}
}

// recordHeartbeat discards the baseline. The relay has no frame to send, and the
// ones that follow a stall upstream are old at every relay.
func (d *lagDetector) recordHeartbeat() {
	d.hasBaseline = d.hasBaseline && (d.isProbing || d.isLagging)
}

// lagBudget is the part of a Session that limits the attempts that lag starts.
type lagBudget struct {
	// lagMoveCount is what remains of Timing.LagMoveLimit. It is not restored before lagMoveResetAt.
	lagMoveCount   int
	lagMoveResetAt time.Duration
}

func (s *Session) countLagAttempt() {
	if s.current != nil && s.current.lag.isLagging {
		s.lagMoveCount--
	}
}

func (s *Session) endLagSearch() { s.current.lag.isLagging, s.lagMoveCount = false, 0 }

func (s *Session) recordDeliveryLevel(c *connection, level protocol.DeliveryLevel) {
	if c.lag.isReduced = level != protocol.LevelFull; c.lag.isReduced {
		s.lagMoveCount = 0
	}
}

// checkChunkLag takes each chunk of the current connection.
func (s *Session) checkChunkLag(now time.Duration, chunk *protocol.Chunk) {
	d, age := &s.current.lag, now-chunk.CaptureTime
	if d.measureRate(now, chunk) && now >= s.lagMoveResetAt {
		s.lagMoveCount = s.config.Timing.LagMoveLimit
	}
	if !d.hasBaseline {
		d.hasBaseline, d.baselineAge = true, age
	}
	d.baselineAge, d.latestAge = min(d.baselineAge, age), age
	if age-d.baselineAge <= promptTolerance {
		d.promptAt, d.isProbing, d.isLagging = now, false, false
	} else if now-d.promptAt > promptTimeout && s.lagMoveCount > 0 && !d.isProbing && !d.isLagging {
		d.isProbing, d.probedAt, s.current.pingAt = true, now, now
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
