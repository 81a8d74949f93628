package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/scheduler-rewrite.md has the measurements behind these constants.
const (
	// A frame must reach the viewer receiptMargin before its deadline, and timerMargin before the
	// viewer would discard it. The viewer counts the uplink's delay as age.
	receiptMargin = 70 * time.Millisecond
	timerMargin   = 10 * time.Millisecond
	// maxSlack absorbs the estimator's errors on a link that does not carry the stream.
	maxSlack = 150 * time.Millisecond
	// T0 frames keep their slack until the link has been busy for minMeasuredTime, because a token bucket inflates the first samples.
	minMeasuredTime = time.Second
	// marginBytes covers control messages and retransmissions, which matter on a narrow link.
	marginBytes   = 3000
	maxByteMargin = 200 * time.Millisecond
	// A joiner's first or cached keyframe must leave joinRoundTrips for TCP's slow start.
	joinRoundTrips = 2

	// The queue that each state's window allows. It includes the wait for the next acknowledgement.
	probingQueueTime = 170 * time.Millisecond
	fullQueueTime    = 700 * time.Millisecond
	reducedQueueTime = 135 * time.Millisecond
	shortQueueTime   = 80 * time.Millisecond
	// A reduced link may also queue jitterQueueFactor times its jitter, so that a late driver does not leave it idle.
	jitterQueueFactor = 1.5
	// minWindow lets small chunks follow each other, which measures the rate whatever the round trip.
	minWindow = 4500
	// The first chunks of a keyframe probe for a higher rate with a larger window.
	keyframeWindowGain = 1.5
)

// getExpiryTime returns the time from which frame is late at any rate.
func (s *Subscriber) getExpiryTime(frame *ring.Frame) time.Duration {
	return frame.Deadline() - max(s.link.roundTrip+timerMargin, s.link.roundTrip/2+receiptMargin)
}

// carriesStream reports whether only a slowdown can make a prediction wrong, so that no margin may cost a frame.
func (s *Subscriber) carriesStream() bool { return s.state == stateFull || s.isProvenFast() }

// getSafeRate returns the rate that a frame's deadline may rely on.
func (s *Subscriber) getSafeRate() float64 {
	if s.carriesStream() {
		return s.link.rate
	}
	return s.link.getLowerRate()
}

// getMargin returns how long before its expiry the link should have transferred frame.
func (s *Subscriber) getMargin(frame *ring.Frame) (margin time.Duration) {
	link, byteRate := &s.link, s.getSafeRate()
	switch {
	case s.isJoining() && frame.CaptureTime < s.startTime:
		margin = joinRoundTrips * link.getResponseTime()
	case s.carriesStream():
		return 0
	case s.isJoining() && link.sentBytes < uint64(frame.MessageBytes):
		// The next keyframe would be no newer, but would find TCP's window open.
		margin = joinRoundTrips * s.transport.latest.MinRoundTrip
	}
	margin += link.jitter + link.recoveryTime + min(divideByRate(marginBytes, byteRate), maxByteMargin)
	if s.isExemptFromSlack(frame) {
		return margin
	}
	return margin + scaleDuration(maxSlack, min(s.streamRate/byteRate, 1))
}

// isExemptFromSlack reports whether dropping frame would leave a reduced link idle until the next keyframe.
func (s *Subscriber) isExemptFromSlack(frame *ring.Frame) bool {
	if s.state != stateReduced || !frame.Kind.IsBase() {
		return false
	}
	return frame.Kind == protocol.Keyframe || !s.hasNewerKeyframe && float64(s.link.ackedBytes) > s.link.rate*minMeasuredTime.Seconds()
}

// arrivesInTime reports whether the rest of frame, sent now, is predicted to keep its margin.
func (s *Subscriber) arrivesInTime(now time.Duration, frame *ring.Frame) bool {
	byteCount := frame.MessageBytes - s.chunkIndex*frame.ChunkSize
	transferEnd := max(s.link.predictArrival(now, byteCount, s.getSafeRate())-s.link.roundTrip,
		now+s.transport.getSlowStartTime(s.countQueuedBytes()+byteCount))
	return transferEnd+s.getMargin(frame) <= s.getExpiryTime(frame)
}

// canSendChunk keeps a frame incomplete until it is predicted to arrive in time, so that it can be abandoned.
func (s *Subscriber) canSendChunk(now time.Duration, frame *ring.Frame) bool {
	if s.chunkIndex < frame.ChunkCount-1 {
		// An idle link gets two chunks, because the sample of one cannot distinguish a low rate from a long round trip.
		isInFirstPair := s.link.ackedBytes > 0 && s.link.getOldestSendTime(now) == now && s.link.countBytesInFlight() <= frame.ChunkSize
		return isInFirstPair || s.hasWindow(now, frame.Kind == protocol.Keyframe)
	}
	if s.relay && s.state == stateFull && s.link.countBytesInFlight() == 0 {
		return true // a late frame harms no relay, and only a sample can correct the estimate
	}
	// A joiner is owed every frame after its first, so that one waits for a sample.
	needsSample := s.isJoining() && s.link.ackedBytes == 0 && s.link.sentBytes > 0
	return !needsSample && s.hasWindow(now, false) && s.arrivesInTime(now, frame)
}

// hasWindow reports whether more bytes may be in flight. A probe is a chunk of a keyframe that does not complete it.
func (s *Subscriber) hasWindow(now time.Duration, isProbe bool) bool {
	link := &s.link
	switch {
	case link.countBytesInFlight() == 0:
		return true
	case link.getSilence(now) > fullQueueTime:
		return false
	case link.ackedBytes > 0 && (s.isSlow() || s.state == stateReduced) && link.needsRoundTripSample(now) && link.getOldestSendTime(now) < now:
		return false
	}
	return float64(s.countQueuedBytes()) < s.getWindow(isProbe)
}

// getWindow returns how many bytes may be on the link.
func (s *Subscriber) getWindow(isProbe bool) float64 {
	link, queueTime, gain := &s.link, fullQueueTime, 1.0
	switch {
	case s.state == stateFull && link.ackedBytes == 0:
		queueTime = probingQueueTime // link_kbps may be outdated
	case s.state == stateFull:
	case s.state == stateProbing:
		// Two more round trips leave room for TCP's slow start.
		queueTime = min(probingQueueTime+link.jitter+2*link.roundTrip+s.writeInterval, fullQueueTime)
	case s.transport.hasShortQueue():
		queueTime = shortQueueTime + s.writeInterval
	default:
		if queueTime = max(reducedQueueTime, scaleDuration(link.jitter, jitterQueueFactor)) + s.writeInterval; isProbe {
			gain = keyframeWindowGain
		}
	}
	return max(gain*link.rate*(link.roundTrip+queueTime).Seconds(), minWindow)
}
