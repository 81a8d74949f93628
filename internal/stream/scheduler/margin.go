package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/scheduler-rewrite.md and journal/token-buckets.md have the measurements behind these constants.
const (
	// A frame must reach the viewer receiptMargin before its deadline, and timerMargin before the
	// viewer would discard it. The viewer counts the uplink's delay as age.
	receiptMargin = 70 * time.Millisecond
	timerMargin   = 10 * time.Millisecond
	// maxSlack absorbs the estimator's errors on a link that does not carry the stream.
	maxSlack = 150 * time.Millisecond
	// marginBytes covers control messages and retransmissions, which matter on a narrow link.
	marginBytes   = 3000
	maxByteMargin = 200 * time.Millisecond
	// On a steady link, they delay a frame by at most steadyJitterFactor times the jitter.
	steadyJitterFactor = 3
	// A joiner's first keyframe must leave joinRoundTrips for TCP's slow start. A cached one must also
	// leave burstRoundTrips, which is how long the catch-up window takes to drain when a burst ends.
	// That is also the time of a failover.
	joinRoundTrips  = 2
	burstRoundTrips = 5
	// However short the round trip, one lost packet can cost a retransmission timeout and a larger margin.
	minCachedSlack = 330 * time.Millisecond

	// Any link carries a still picture in state full. After its end, margins apply for remeasureMarginTime,
	// in which a slow link leaves that state.
	remeasureMarginTime = 4 * time.Second

	// When a token bucket is empty, its link is assumed to have at least minBucketRateRatio of the stream's rate.
	minBucketRateRatio = 0.25
	// A slow link's deadlines rely on at most maxRiseRatio of its sustained rate.
	maxRiseRatio = 1.3
)

// getExpiryTime returns the time from which frame is late at any rate.
func (s *Subscriber) getExpiryTime(frame *ring.Frame) time.Duration {
	return frame.Deadline() - max(s.link.roundTrip+timerMargin, s.link.roundTrip/2+receiptMargin)
}

// getSafeRate returns the rate that a frame's deadline may rely on.
func (s *Subscriber) getSafeRate() float64 {
	if s.state == stateFull {
		return s.link.rate
	}
	if s.state == stateProbing {
		return s.link.getLowerRate()
	}
	return min(s.link.getLowerRate(), max(maxRiseRatio*s.link.sustainedRate, minBucketRateRatio*s.streamRate))
}

// getMargin returns how long before its expiry the link should have transferred frame, and at what rate.
func (s *Subscriber) getMargin(now time.Duration, frame *ring.Frame) (margin time.Duration, byteRate float64) {
	link, byteRate := &s.link, s.getSafeRate()
	byteMargin := min(divideByRate(marginBytes, byteRate), maxByteMargin)
	slack := scaleDuration(maxSlack, min(s.streamRate/byteRate, 1))
	// Dropping a needed frame would leave the link idle until the next keyframe.
	isNeeded := s.state == stateReduced &&
		(frame.Kind == protocol.Keyframe || frame.Kind == protocol.T0 && !s.hasNewerKeyframe)
	switch responseTime := link.getResponseTime(); {
	case s.isJoining() && frame.Kind.IsVideo() && s.precedesWarmUp(frame):
		slack = max(slack+joinRoundTrips*responseTime, burstRoundTrips*(responseTime+catchUpQueueTime), minCachedSlack)
	case s.state == stateFull && now-link.remeasureTime > remeasureMarginTime:
		// Only a slowdown can make the prediction wrong, so no margin may cost a frame.
		return 0, byteRate
	case s.state == stateProbing && s.started && s.slowTime > keepUpLag && link.wasIdle(now):
		// The link is idle, and only this write can show that a stall has ended.
		return link.jitter + byteMargin/2 + min(link.roundTrip, maxSlack+link.recoveryTime), byteRate
	case isNeeded && link.sustainedRate > link.getLowerRate():
		// The link is steady, so the prediction is nearly exact.
		slack, byteMargin, byteRate = 0, min(byteMargin, steadyJitterFactor*link.jitter), link.sustainedRate
	case isNeeded:
		slack = 0
	}
	return link.jitter + link.recoveryTime + byteMargin + slack, byteRate
}

func (s *Subscriber) countRemainingBytes(frame *ring.Frame) int {
	if !frame.Kind.IsVideo() {
		return frame.MessageBytes
	}
	return frame.MessageBytes - s.chunkIndex*frame.ChunkSize
}

// arrivesInTime reports whether the rest of frame, sent now, is predicted to keep its margin.
func (s *Subscriber) arrivesInTime(now time.Duration, frame *ring.Frame) bool {
	byteCount := s.countRemainingBytes(frame)
	margin, byteRate := s.getMargin(now, frame)
	transferEnd := max(s.link.predictArrival(now, byteCount, byteRate)-s.link.roundTrip,
		now+s.transport.getSlowStartTime(s.countQueuedBytes()+byteCount))
	return transferEnd+margin <= s.getExpiryTime(frame)
}

// survivesBurstEnd reports whether the rest of frame, sent now, is in time although the measured rate
// ends with a token bucket's burst, or although the queue overflows and all of it is sent twice.
func (s *Subscriber) survivesBurstEnd(now time.Duration, frame *ring.Frame) bool {
	byteRate := minBucketRateRatio * s.streamRate
	if s.hasOutlastedBurst() {
		byteRate = max(byteRate, s.link.sustainedRate/2)
	}
	return now+divideByRate(s.countQueuedBytes()+s.countRemainingBytes(frame), byteRate)+maxSlack < s.getExpiryTime(frame)
}

// needsDeadline reports whether a token bucket or a retransmission can make frame late. Otherwise only
// a slowdown can, and frame has no protocol.Deadline, so that an outage does not cost a connection.
func (s *Subscriber) needsDeadline(now time.Duration, frame *ring.Frame) bool {
	return !s.relay && (!s.hasOutlastedBurst() || s.transport.isLossy() || !s.survivesBurstEnd(now, frame))
}
