package publication

import (
	"slices"
	"strings"
	"time"

	"tuvalo.example/spectator/protocol"
)

// journal/decisions/slow-path-to-an-origin.md has the measurements behind these constants.
const (
	// minBacklogAge, plus a round trip, without a receipt for a live frame starts a test.
	minBacklogAge = 300 * time.Millisecond
	// settlingPeriod follows an activation or a slow uplink. TCP has yet to gain its rate, so a backlog proves nothing.
	settlingPeriod = 3 * time.Second
	// It ends early if the path has delivered less than blockedRatePercent of the stream since the activation,
	// after minBacklogAge and slowStartRoundTrips.
	blockedRatePercent  = 20
	slowStartRoundTrips = 4
	// The active path is slow if it delivers less than slowRatePercent of the stream during minTestDuration.
	slowRatePercent = 90
	minTestDuration = 200 * time.Millisecond
	// The padding is probeDuration of the stream, and fits TCP's initial window.
	probeDuration  = 30 * time.Millisecond
	maxPaddingSize = 12_000
	// A Pong may be late by probeDuration, and by the round trip over pacingDivisor for TCP's pacing.
	pacingDivisor  = 16
	retestInterval = 300 * time.Millisecond
	// slowPathPenalty is how long only a failure returns the session to an origin whose path was slow.
	slowPathPenalty = 10 * time.Second
)

// pathTest tells a slow path to the active origin from a slow uplink, on which a move would do harm. A prompt
// Pong of a standby rules out a shared queue. A second one, after padding, rules out a slow link without one.
type pathTest struct {
	// standby is nil between two tests, of which the next may begin at dueAt.
	standby *originLink
	dueAt   time.Duration
	// slowUplinkUntil is settlingPeriod after the latest late Pong, which is that of lateStandby.
	slowUplinkUntil time.Duration
	lateStandby     *originLink

	startedAt      time.Duration
	startByteCount uint64 // of the active origin's receipt
	// pingedAt is the time of the latest Ping, at its resolution.
	pingedAt            time.Duration
	hasPadding, hasPong bool
}

// testPath returns the standby to move to, or nil.
func (s *Session) testPath(now time.Duration) *originLink {
	t := &s.pathTest
	switch {
	case s.sender.getBacklogAge(now) < minBacklogAge || s.isPathSettling(now),
		t.standby != nil && !t.standby.accepted:
		t.standby = nil
	case t.standby == nil:
		s.startPathTest(now)
	case !t.hasPong && now > t.getPongDeadline():
		t.slowUplinkUntil, t.lateStandby = now+settlingPeriod, t.standby
		t.endTest(now)
	case t.standby.answeredAt < t.pingedAt:
	case now < t.startedAt+minTestDuration || now < t.standby.pingedAt+time.Microsecond: // two Pings need two times
		t.hasPong = true
	case now < t.slowUplinkUntil && !s.isUnreachable(now, t.lateStandby), // a failed standby says nothing about the uplink
		!s.canTakeOver(now, t.standby), !s.isDeliveryBelow(now, slowRatePercent, t.startedAt, t.startByteCount):
		t.endTest(now)
	case !t.hasPadding:
		size := min(s.buffer.getByteRate(now)*int(probeDuration.Milliseconds())/1000, maxPaddingSize)
		t.standby.send(&protocol.Padding{Filler: strings.Repeat(" ", size)})
		t.hasPadding = true
		t.sendPing(now)
	default:
		s.active.penalizedUntil = now + slowPathPenalty
		return t.standby
	}
	return nil
}

func (s *Session) startPathTest(now time.Duration) {
	index := slices.IndexFunc(s.origins, func(link *originLink) bool {
		return link != s.active && link.takesPadding && now >= link.penalizedUntil && s.canTakeOver(now, link) && !s.isUnreachable(now, link)
	})
	if t := &s.pathTest; index >= 0 && now >= t.dueAt {
		t.standby, t.startedAt, t.startByteCount, t.hasPadding = s.origins[index], now, s.active.receipt.ByteCount, false
		t.sendPing(now)
	}
}

func (t *pathTest) sendPing(now time.Duration) {
	t.pingedAt, t.hasPong = now.Truncate(time.Microsecond), false
	t.standby.sendPing(now)
}

func (t *pathTest) getPongDeadline() time.Duration {
	roundTrip := t.standby.clock.MinRTT()
	return t.pingedAt + roundTrip + roundTrip/pacingDivisor + probeDuration
}

func (t *pathTest) endTest(now time.Duration) { t.standby, t.dueAt = nil, now+retestInterval }

func (s *Session) isPathSettling(now time.Duration) bool {
	activatedAt := s.sender.activatedAt
	return now < activatedAt+settlingPeriod && (now < activatedAt+minBacklogAge+slowStartRoundTrips*s.active.clock.MinRTT() ||
		!s.isDeliveryBelow(now, blockedRatePercent, activatedAt, s.sender.startByteCount))
}

// isDeliveryBelow reports whether the active origin has acknowledged less than percent of the stream since startedAt,
// when its receipt had startByteCount.
func (s *Session) isDeliveryBelow(now time.Duration, percent int64, startedAt time.Duration, startByteCount uint64) bool {
	deliveredBytes := int64(s.active.receipt.ByteCount - startByteCount)
	streamBytes := int64(s.buffer.getByteRate(now)) * (now - startedAt).Microseconds() / 1e6
	return 100*deliveredBytes < percent*streamBytes
}
