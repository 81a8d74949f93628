package subscription

import (
	"time"

	"tuvalo.example/spectator/internal/session/transport"
	"tuvalo.example/spectator/protocol"
)

// journal/bugs/bp3-two-relays-at-once.md has the measurements behind these values.
const (
	// Beyond secondStandbyRoundTrip, a handshake after the fault takes too long. A viewer that gets every frame
	// therefore keeps a second standby, in case its relay and the first standby's fail together.
	secondStandbyRoundTrip = 120 * time.Millisecond
	// A second standby waits for a random half to all of secondStandbyDelay, which doubles while it fails.
	secondStandbyDelay = 2 * time.Second
)

// needsSecondStandby reports whether the viewer has exactly one standby, which is ready, and a link with capacity for another.
func (s *Session) needsSecondStandby() bool {
	if s.fault != faultNone || len(s.spares) != 1 || s.isRelayBusy {
		return false
	}
	c, first := s.current, s.spares[0]
	isReady := first.isStandby && first.accepted && (!first.needsWarmUp || s.getWarmUpSize() <= initialWindow)
	isFast := c.level == protocol.LevelFull && s.linkKbps > s.bitrateKbps
	return isReady && isFast && c.clock.MinRTT() > secondStandbyRoundTrip && !c.endpoint.OtherSite
}

// dialSecondStandby prefers the ticket's order, whose third relay is in another site if there is one.
// It needs no timer, because the current connection provides a call in every heartbeat interval.
func (s *Session) dialSecondStandby(now time.Duration) {
	retry := &s.secondStandbyBackoff
	switch {
	case !s.needsSecondStandby():
		retry.dueAt = 0
	case retry.dueAt == 0:
		retry.dueAt = now + transport.GetBackoff(s.random, secondStandbyDelay, maxStandbyDelay, retry.count)
	case now >= retry.dueAt:
		if best := s.findBestCandidate(now, func(c *candidate) time.Duration { return c.penalizedUntil }); best != nil {
			spare := s.dial(now, best.Endpoint)
			spare.isStandby, spare.isSecond = true, true
			*retry = backoff{count: retry.count + 1}
		}
	}
}

// getPreferenceEnd returns until when only the first standby may replace a faulty connection, or 0. It is in the
// viewer's site and more likely to have the match, so it wins even if its answer is slightly later.
func (s *Session) getPreferenceEnd() time.Duration {
	if s.fault == faultNone || len(s.spares) < 2 || !s.spares[1].isSecond || !s.shouldPromote(s.spares[1]) {
		return 0
	}
	return s.faultAt + s.spares[0].clock.MinRTT() + maxIdleDelay
}
