package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/scheduler-rewrite.md and journal/token-buckets.md have the measurements behind these constants.
const (
	// The queue that each state's window allows. It includes the wait for the next acknowledgement.
	probingQueueTime = 170 * time.Millisecond
	fullQueueTime    = 700 * time.Millisecond
	reducedQueueTime = 135 * time.Millisecond
	shortQueueTime   = 80 * time.Millisecond
	catchUpQueueTime = InitialAckInterval
	// A reduced link queues at least minReducedQueueTime and the jitter that retransmissions do not
	// explain, so that a late driver does not leave it idle.
	minReducedQueueTime = 110 * time.Millisecond
	// minWindow lets small chunks follow each other, which measures the rate whatever the round trip.
	minWindow        = 4500
	minCatchUpWindow = 2 * minWindow
	// On a narrow link it adds at most minWindowQueueTime to the response time, because more would overflow the queue.
	minWindowQueueTime = 150 * time.Millisecond
	// The first chunks of a keyframe probe for a higher rate with a larger window.
	keyframeWindowGain = 1.5
	// A sample is recent for recentRoundTrips, and at least for fullQueueTime.
	recentRoundTrips = 4
	// The least round trip of a slow link expires after roundTripLifetime without a confirmation.
	roundTripLifetime = 10 * time.Second
)

// canSendChunk keeps a frame incomplete until it is predicted to arrive in time, so that it can be abandoned.
func (s *Subscriber) canSendChunk(now time.Duration, frame *ring.Frame) bool {
	link := &s.link
	if s.chunkIndex < frame.ChunkCount-1 {
		if s.onlyDelaysAudio(now, frame) {
			return false
		}
		// An idle link gets two chunks, because the sample of one cannot distinguish a low rate from a long round trip.
		// Audio measures the round trip itself, and would wait behind both.
		wasIdle := link.hasRateSample() && s.audio.byteRate == 0 && link.getOldestSendTime(now) == now
		isInFirstPair := wasIdle && link.countBytesInFlight() <= frame.ChunkSize
		return isInFirstPair || s.hasWindow(now, frame.Kind == protocol.Keyframe)
	}
	isSampleOld := now-link.sampleTime > max(recentRoundTrips*link.getResponseTime(), fullQueueTime)
	isRateProven := s.state == stateFull && (s.relay || s.hasOutlastedBurst())
	switch {
	case s.relay && s.state == stateFull && link.wasIdle(now) && link.countBytesInFlight() < minCatchUpWindow:
		return true // a late frame harms no relay, and only samples of several frames can correct the estimate
	case !s.relay && s.awaitsRateSample(frame):
		return false
	case s.isJoining() && link.hasVideoInFlight() && isSampleOld:
		return false // a joiner is owed every frame after its first, so that one waits for a recent sample
	case !isRateProven && !s.hasCatchUpWindow() && !s.survivesBurstEnd(now, frame):
		return false
	}
	return s.hasWindow(now, false) && s.arrivesInTime(now, frame)
}

// awaitsRateSample reports whether frame ends a still picture, and a write in flight will replace the outdated rate.
func (s *Subscriber) awaitsRateSample(frame *ring.Frame) bool {
	link := &s.link
	return link.isRateOutdated() && min(frame.MessageBytes, link.log.findLargestWrite(link.sentBytes)) >= getMinSampleSize(s.streamRate)
}

// hasCatchUpWindow reports whether less is in flight than a viewer needs to catch up at fastRateRatio.
func (s *Subscriber) hasCatchUpWindow() bool {
	link, byteRate, ackTime := &s.link, s.streamRate, catchUpQueueTime
	if s.state == stateFull {
		reportedRate := float64(s.delivery.LinkKbps) * ring.BytesPerKilobit
		byteRate, ackTime = max(reportedRate/fastRateRatio, fastRateRatio*s.streamRate), s.getAckInterval()
	} else if s.transport.latest.UnsentBytes == 0 || s.state == stateReduced {
		// While TCP holds bytes back, the measured rate may be that of its slow start.
		byteRate = min(max(s.getSafeRate()/lowerBoundRatio, minBucketRateRatio*s.streamRate), s.streamRate)
	}
	flightTime := link.getResponseTime() + ackTime + link.jitter + s.writeInterval
	return float64(s.countQueuedBytes()) < max(fastRateRatio*byteRate*flightTime.Seconds(), minCatchUpWindow)
}

// hasWindow reports whether more bytes may be in flight. A probe is a chunk of a keyframe that does not complete it.
func (s *Subscriber) hasWindow(now time.Duration, isProbe bool) bool {
	link := &s.link
	switch {
	case link.countBytesInFlight() == 0:
		return true
	case s.mustDrain(now):
		return false
	case link.isAudioTimely && !link.hasVideoInFlight():
		return true // as on an idle link, because only video can correct a rate that is too low
	}
	return float64(s.countQueuedBytes()) < s.getWindow(isProbe)
}

// mustDrain reports whether no track may add to the bytes in flight.
func (s *Subscriber) mustDrain(now time.Duration) bool {
	return s.link.getSilence(now) > fullQueueTime || s.needsRoundTripSample(now) && s.link.getOldestSendTime(now) < now
}

// needsRoundTripSample reports whether the link should drain, because a longer route would appear as a lower rate.
func (s *Subscriber) needsRoundTripSample(now time.Duration) bool {
	return s.link.ackedBytes > 0 && (s.isSlow() || s.state == stateReduced) && now-s.link.leastTime > roundTripLifetime
}

// getWindow returns how many bytes may be on the link.
func (s *Subscriber) getWindow(isProbe bool) float64 {
	link, queueTime, gain := &s.link, fullQueueTime, 1.0
	switch {
	case s.transport.hasShortQueue:
		queueTime, gain = shortQueueTime+s.writeInterval, max(s.getMinPacingRate()/link.rate, 1)
	case s.state == stateReduced || !s.relay && s.transport.showsQueue():
		queueTime = max(reducedQueueTime, minReducedQueueTime+link.jitter-link.recoveryTime) + s.writeInterval
		if isProbe && s.state == stateReduced {
			gain = keyframeWindowGain
		}
	case s.state == stateProbing:
		// Two more round trips leave room for TCP's slow start.
		queueTime = min(probingQueueTime+link.jitter+2*link.roundTrip+s.writeInterval, fullQueueTime)
	}
	return max(gain*link.rate*(link.roundTrip+queueTime).Seconds(), s.getMinWindow())
}

func (s *Subscriber) getMinWindow() float64 {
	link := &s.link
	if !link.hasRateSample() {
		return minWindow
	}
	flightTime := link.getResponseTime() + minWindowQueueTime
	if s.state == stateProbing {
		flightTime += link.getResponseTime() // a distant link's first samples understate its rate
	}
	return min(link.rate*flightTime.Seconds(), minWindow)
}
