package scheduler

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// These are the values of package subscription.
const (
	minSilenceTimeout = 300 * millisecond
	maxFastTimeout    = 500 * millisecond
	maxSilenceTimeout = 3 * time.Second
	outageGap         = 750 * millisecond
	maxIdleDelay      = 30 * millisecond
	distantRoundTrip  = 150 * millisecond
	joinPeriod        = 3 * time.Second
)

// standbyClient models when package subscription moves to its standby, and what it tells the next relay.
type standbyClient struct {
	level   protocol.DeliveryLevel
	peakGap time.Duration
	// pingTime is when the standby's relay answers a silence, and pongTime when that answer arrives.
	lastMessageTime, pingTime, pongTime time.Duration
	// hasQueued is true if the latest answer waited in the link's queue.
	hasQueued bool
}

// recordMessage restarts the silence timeout of the current connection.
func (s *simulation) recordMessage(now time.Duration) {
	c, gap := &s.client, max(now-s.client.lastMessageTime, 0)
	c.peakGap = min(max(gap, c.peakGap-gap/32), maxSilenceTimeout)
	timeout := max(min(3*c.peakGap, maxSilenceTimeout), 2*s.link.RTT)
	if c.level == protocol.LevelFull {
		timeout = min(timeout, maxFastTimeout)
	}
	c.lastMessageTime, c.pingTime, c.pongTime = now, now+max(timeout, minSilenceTimeout)+s.link.RTT/2, Never
	if !s.hasStandby || c.pingTime > s.stream.duration {
		c.pingTime = Never
	}
}

func (s *simulation) answerPing(now time.Duration) {
	c := &s.client
	c.pingTime, c.pongTime = Never, s.path.GetArrivalTime(now)
	c.hasQueued = c.pongTime-now > s.link.RTT/2+maxIdleDelay
}

// getResumeKbps returns the link_kbps of the next subscription.
func (s *simulation) getResumeKbps() int {
	if !s.hasStandby || len(s.receipts) == 0 {
		return s.linkKbps
	}
	linkKbps, first, last := s.linkKbps, &s.receipts[0], &s.receipts[len(s.receipts)-1]
	hasFallenBehind := last.getAge() > max(first.getAge(), time.Second)
	mayClaim := last.arrivalTime < first.arrivalTime+joinPeriod || s.link.RTT > distantRoundTrip
	if linkKbps == 0 && mayClaim && !s.client.hasQueued && !hasFallenBehind {
		linkKbps = s.stream.bitrateKbps * 3 / 2
	}
	if linkKbps > s.stream.bitrateKbps && s.client.peakGap > max(outageGap, 3*s.link.RTT) {
		return 0
	}
	return linkKbps
}
