package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// getExpiryTime returns the time from which frame is late at any rate.
func (s *Subscriber) getExpiryTime(frame *ring.Frame) time.Duration {
	return frame.Deadline() - max(s.link.RoundTrip+s.tuning.TimerMargin, s.link.RoundTrip/2+s.tuning.ReceiptMargin)
}

// getSafeRate returns the rate that a frame's deadline may rely on.
func (s *Subscriber) getSafeRate() float64 {
	if s.state == stateFull {
		return s.link.Rate
	}
	if s.state == stateProbing {
		return s.link.GetLowerRate()
	}
	return min(s.link.GetLowerRate(), max(s.tuning.MaxRiseRatio*s.link.SustainedRate, s.tuning.MinBucketRateRatio*s.streamRate))
}

// getMargin returns how long before its expiry the link should have transferred frame, and at what rate.
func (s *Subscriber) getMargin(now time.Duration, frame *ring.Frame) (margin time.Duration, byteRate float64) {
	link, byteRate := &s.link, s.getSafeRate()
	byteMargin := min(estimator.DivideByRate(s.tuning.MarginBytes, byteRate), s.tuning.MaxByteMargin)
	slack := estimator.ScaleDuration(s.tuning.MaxSlack, min(s.streamRate/byteRate, 1))
	// Dropping a needed frame would leave the link idle until the next keyframe.
	isNeeded := s.state == stateReduced &&
		(frame.Kind == protocol.Keyframe || frame.Kind == protocol.T0 && !s.hasNewerKeyframe)
	switch responseTime := link.GetResponseTime(); {
	case s.isJoining() && frame.Kind.IsVideo() && s.precedesWarmUp(frame):
		if s.isEvidentlySlow() {
			responseTime = 0 // MinCachedSlack remains, for a token bucket or a lost packet
		}
		slack = max(estimator.ScaleDuration(responseTime+InitialAckInterval, s.tuning.BurstRoundTrips), s.tuning.MinCachedSlack)
		slack += s.hostStallTime
	case s.state == stateFull && now-link.RemeasureTime > s.tuning.RemeasureMarginTime:
		// Only a slowdown can make the prediction wrong, so no margin may cost a frame.
		return 0, byteRate
	case s.state == stateProbing && s.slowTime <= s.tuning.KeepUpLag && s.isNearPathIdle():
		// The first loss of a nearby joiner overstates RecoveryTime, and that margin would cost it its cached GOP.
		return link.Jitter + byteMargin, byteRate
	case s.state == stateProbing && s.started && s.slowTime > s.tuning.KeepUpLag && link.WasIdle(now):
		// The link is idle, and only this write can show that a stall has ended.
		return link.Jitter + byteMargin/2 + min(link.RoundTrip, s.tuning.MaxSlack+link.RecoveryTime), byteRate
	case isNeeded && link.SustainedRate > link.GetLowerRate():
		// The link is steady, so the prediction is nearly exact.
		byteMargin = min(byteMargin, estimator.ScaleDuration(link.Jitter, s.tuning.SteadyJitterFactor))
		slack, byteRate = 0, link.SustainedRate
	case isNeeded:
		slack = 0
	}
	return link.Jitter + link.RecoveryTime + byteMargin + slack, byteRate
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
	transferEnd := max(s.link.PredictArrival(now, byteCount, byteRate)-s.link.RoundTrip,
		now+s.transport.getSlowStartTime(s.countQueuedBytes()+byteCount))
	return transferEnd+margin <= s.getExpiryTime(frame)
}

// isOnTimeAfterBurst reports whether the rest of frame, sent now, is in time although the measured rate
// ends with a token bucket's burst, or although the queue overflows and all of it is sent twice.
func (s *Subscriber) isOnTimeAfterBurst(now time.Duration, frame *ring.Frame) bool {
	byteRate := s.tuning.MinBucketRateRatio * s.streamRate
	if s.hasOutlastedBurst() {
		byteRate = max(byteRate, s.link.SustainedRate/2)
	}
	return now+estimator.DivideByRate(s.countQueuedBytes()+s.countRemainingBytes(frame), byteRate)+s.tuning.MaxSlack < s.getExpiryTime(frame)
}

// hasRecentAck reports whether the subscriber is known to have received bytes within MaxAckAge before frame's
// capture. An idle link gets no acknowledgements, so it may otherwise have been in an outage for longer.
func (s *Subscriber) hasRecentAck(frame *ring.Frame) bool {
	return s.link.LastArrival-s.link.RoundTrip/2 > frame.CaptureTime-s.tuning.MaxAckAge
}

// needsDeadline reports whether a token bucket, a retransmission or an unnoticed outage can make frame late. Otherwise
// only a new slowdown can, and frame has no protocol.Deadline, so that an outage does not cost a connection.
func (s *Subscriber) needsDeadline(now time.Duration, frame *ring.Frame) bool {
	// A link that is measured as slow passes no burst. isOnTimeAfterBurst covers it down to MinBucketRateRatio.
	// Its queue may still be short, and the first overflow can cost a retransmission timeout.
	isPredictable := s.hasOutlastedBurst() || s.state == stateReduced && s.link.HasRateSample() && s.isSlow() &&
		s.link.Rate > s.tuning.MinBucketRateRatio*s.streamRate && s.hasDeepQueue()
	mayLosePackets := s.transport.isLossy() || s.transport.hasMissedSegment && s.state != stateFull
	return !s.relay && (!isPredictable || mayLosePackets || !s.hasRecentAck(frame) || !s.isOnTimeAfterBurst(now, frame))
}
