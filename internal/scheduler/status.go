package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/ring"
	"tuvalo.example/spectator/protocol"
)

const (
	// InitialAckInterval is the acknowledgement interval of a new connection. It
	// is short because the first keyframe waits for a rate sample.
	InitialAckInterval = 40 * time.Millisecond
	// StallTimeout is how long an acknowledgement is overdue on a stalled
	// connection. It exceeds the usual outage of a phone.
	StallTimeout = 5 * time.Second

	fastAckInterval  = 250 * time.Millisecond
	startupTime      = 500 * time.Millisecond
	levelWindow      = 4 * time.Second
	strugglingMemory = 2 * time.Second
	keyframeDueSoon  = 700 * time.Millisecond
	maxLiveEdgeAge   = 500 * time.Millisecond
)

var weakAckInterval = 80 * time.Millisecond

// history is what the delivery level and the struggling verdict are derived from.
type history struct {
	// sent and shed count frames by kind since windowStart.
	sent, shed  [protocol.T1 + 1]uint32
	windowStart time.Duration
	shedTime    time.Duration
	level       protocol.DeliveryLevel
}

func newHistory(now time.Duration) history {
	return history{windowStart: now, shedTime: distantPast, level: protocol.LevelFull}
}

// Status is the scheduler's verdict on a subscriber.
type Status struct {
	// Delivery must be sent to the subscriber if DeliveryChanged is true.
	Delivery        protocol.Delivery
	DeliveryChanged bool
	// Struggling is true if the link is measurably slower than the stream and
	// loses frames for it, or if acknowledgements have stopped.
	Struggling bool
	// RateKbps is the measured link rate, or 0 if there is no measurement.
	RateKbps int
	// Stalled is true if an acknowledgement is overdue by StallTimeout. The driver
	// should close the connection.
	Stalled bool
}

// PollStatus returns the current verdicts. Call it every 100 to 250 ms for each
// subscriber that is not paused.
func (s *Subscriber) PollStatus(now time.Duration, snapshot *ring.Snapshot) Status {
	level, interval := s.history.level, s.link.ackInterval
	if now-s.history.windowStart >= levelWindow {
		level = s.history.closeWindow(now)
	}
	if s.isWeak(now) || s.link.rate.isSlow() {
		interval = weakAckInterval
	} else if s.started && now-s.startTime > startupTime && s.IsCaughtUp(snapshot) {
		interval = fastAckInterval
	}
	overdue := s.link.getOverdueTime(now)
	status := Status{
		Delivery:        protocol.Delivery{Level: level, AckIntervalMillis: int(interval.Milliseconds())},
		DeliveryChanged: level != s.history.level || interval != s.link.ackInterval,
		Struggling:      overdue > time.Second || s.link.rate.isSlow() && now-s.history.shedTime < strugglingMemory,
		Stalled:         overdue > StallTimeout,
	}
	if s.link.ackedBytes > 0 {
		status.RateKbps = int(s.link.rate.current / ring.BytesPerKilobit)
	}
	s.history.level, s.link.ackInterval = level, interval
	return status
}

func (h *history) closeWindow(now time.Duration) protocol.DeliveryLevel {
	sent, shed := h.sent, h.shed
	h.sent, h.shed, h.windowStart = [3]uint32{}, [3]uint32{}, now
	switch {
	case shed == [3]uint32{}:
		return protocol.LevelFull
	case sent == [3]uint32{}:
		return protocol.LevelTooSlow
	case shed[protocol.Keyframe]+shed[protocol.T0] == 0 && sent[protocol.T1] > 0:
		return protocol.LevelSomeT1
	case shed[protocol.Keyframe]+shed[protocol.T0] == 0:
		return protocol.LevelBaseLayer
	case sent[protocol.T0] > 0:
		return protocol.LevelGOPStart
	case shed[protocol.Keyframe] == 0:
		return protocol.LevelKeyframes
	}
	return protocol.LevelSomeKeyframes
}

// NeedsKeyframe reports whether the driver should request a keyframe later than
// snapshot.Keyframe.FrameID, urgently. It is cheap: call it whenever Next has
// returned false. It stays true until a keyframe arrives.
func (s *Subscriber) NeedsKeyframe(now time.Duration, snapshot *ring.Snapshot) bool {
	if !s.isJoining() || len(snapshot.Frames) == 0 || !s.IsCaughtUp(snapshot) || s.link.rate.isSlow() || s.link.getOverdueTime(now) > 0 {
		return false
	}
	// While a ring is being backfilled, a usable keyframe may be on its way.
	oldest, newest := snapshot.Frames[0], snapshot.Frames[len(snapshot.Frames)-1]
	if now-newest.CaptureTime > maxLiveEdgeAge {
		return false
	}
	interval, lastKeyframeTime := snapshot.KeyframeInterval, oldest.CaptureTime
	if snapshot.KeyframeIndex >= 0 {
		lastKeyframeTime = snapshot.Keyframe.CaptureTime
	}
	if interval > 0 && interval <= maxJoinAge+keyframeDueSoon {
		return false
	}
	return interval == 0 || (lastKeyframeTime+interval-newest.CaptureTime).Abs() > keyframeDueSoon
}
