package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/weak-link-policy.md has the measurements behind these constants.
const (
	// A frame's last chunk is sent only if it is predicted to arrive deadlineMargin
	// before the viewer would discard it, and to reach the viewer receiptMargin
	// before the deadline. The uplink's delay counts toward the second.
	deadlineMargin = 10 * time.Millisecond
	receiptMargin  = 70 * time.Millisecond
	// On a slow link, the second also covers its recent pauses, and marginBytes of
	// retransmissions and control messages, up to maxSlowLinkMargin.
	marginBytes       = 5500
	maxSlowLinkMargin = 420 * time.Millisecond
	// Until a viewer's slow link has been weak for observationTime, its pauses are unknown, and
	// it gets at least newLinkMargin, which covers one of 200 ms. A joiner's steady link needs only
	// steadyObservationTime: its frames are always near their deadlines, so a margin costs most.
	newLinkMargin         = 220 * time.Millisecond
	observationTime       = 16 * time.Second
	steadyObservationTime = 5 * time.Second
	// A long queue multiplies any error of a slow link's rate, so the time of the bytes
	// in flight counts twice beyond maxTrustedQueueTime. The link is busy meanwhile.
	maxTrustedQueueTime = 700 * time.Millisecond
	// One pause can make a connection's first samples several times too high. Until
	// they cover settlingTime, or fastSettlingTime on a link that appears fast, the
	// margin includes the time of up to startupMarginBytes of the bytes in flight.
	// It also applies after an outage: the rate may have changed, and the viewer's
	// handshakes with other relays share the link.
	startupMarginBytes = 16000
	settlingTime       = 1500 * time.Millisecond
	fastSettlingTime   = 600 * time.Millisecond
	// A joiner's keyframe needs a margin of two round trips, within these bounds, so
	// that the next frames arrive in time although TCP is still accelerating. Later
	// keyframes are tried when new, so there is nothing better to wait for.
	minJoinMargin = 250 * time.Millisecond
	maxJoinMargin = 600 * time.Millisecond
	// A slow link that delivered nothing for maxIdleTime before a frame's capture may
	// be in an outage, so the frame's last chunk waits for an acknowledgement.
	maxIdleTime = 700 * time.Millisecond
	// forwardingMargin is what a weak child relay needs to reach its viewers.
	forwardingMargin = 150 * time.Millisecond

	// initialWindow is how much of the stream is sent before the first acknowledgement.
	initialWindow = 300 * time.Millisecond
	// A resumer's frames are completed only in the first resumeWindow of it, which is
	// about what TCP's initial window carries. They must also arrive in time at
	// resumeRateRatio of the stream's rate. If padding can measure the link instead,
	// they need resumeMargin for the bytes that the previous connection has queued.
	resumeMargin    = 350 * time.Millisecond
	resumeWindow    = 60 * time.Millisecond
	resumeRateRatio = 0.25
	// A joiner's keyframe of up to maxUnmeasuredAge leaves the frames after it time
	// to wait for a rate sample.
	maxUnmeasuredAge = 600 * time.Millisecond

	// The queue times bound the bytes in flight beyond one round trip. A write
	// waits until refillTime of that bound is free.
	fastQueueTime = 400 * time.Millisecond
	weakQueueTime = 100 * time.Millisecond
	refillTime    = 60 * time.Millisecond
	// keyframeQueueTime is added for all chunks of a keyframe but the last. They
	// cannot make a frame stale, and they use a rising rate before it is measured.
	// A link that has lost packets goes without it, because its queue may be shorter.
	keyframeQueueTime = 300 * time.Millisecond
	// Sending stops while a write is unacknowledged for a round trip, the
	// acknowledgement interval and maxUnackedTime, which exceeds maxDriverDelay.
	// On a weak link it stops once an acknowledgement is weakOverdueLimit late.
	maxUnackedTime   = 450 * time.Millisecond
	weakOverdueLimit = 30 * time.Millisecond
	// drainInterval is how often a weak link's queue empties for a round-trip sample.
	// getDrainInterval says when steadyDrainInterval applies instead.
	drainInterval       = 1500 * time.Millisecond
	steadyDrainInterval = 5 * time.Second
	steadyRateRatio     = 0.97
	// A late driver leaves the drained link idle, for at most 1/drainCostFactor of the time.
	drainCostFactor = 30

	// A link that is too slow gets a probe of two chunks. The gap between their
	// arrivals is its rate, whatever the round-trip time.
	probeChunkCount = 2
	probeInterval   = 1500 * time.Millisecond
)

func (s *Subscriber) countRemainingBytes(frame *ring.Frame) int {
	return frame.MessageBytes - s.chunkIndex*frame.ChunkSize
}

// getExpiryTime returns the time from which frame is late at any rate.
func (s *Subscriber) getExpiryTime(frame *ring.Frame) time.Duration {
	propagation := s.link.roundTrip.getPropagationTime()
	if !s.link.roundTrip.verified && !s.isJoining() && s.weakTime == distantPast {
		// The round trip may include a stall, which the next sample will show.
		propagation = 0
	}
	return frame.Deadline() - propagation - deadlineMargin
}

// getDeadline returns the latest acceptable prediction of frame's arrival time.
func (s *Subscriber) getDeadline(now time.Duration, frame *ring.Frame) time.Duration {
	link, weak := &s.link, s.isWeak(now)
	margin, propagation := receiptMargin, link.roundTrip.getPropagationTime()
	if weak || link.rate.isSlow() || link.rate.isMeasured() && link.rate.isSlowOnAverage() || s.isUnprovenResumer() {
		if s.needsNewLinkMargin(now) {
			margin = newLinkMargin
		}
		margin = max(margin, min(link.getExpectedPause(now)+divideByRate(marginBytes, min(link.rate.current, link.rate.sustained)), maxSlowLinkMargin))
	}
	if !link.roundTrip.verified && link.rate.isSlow() {
		// The round trip may be a standing queue, which does not delay the uplink.
		propagation = 0
	}
	margin = max(margin-propagation/2, deadlineMargin) + link.rate.jitter
	if weak && s.relay {
		margin += forwardingMargin
	} else if !weak && s.isJoining() && frame.AppendTime-s.startTime < protocol.MaxFrameAge {
		margin += min(max(2*link.getSlowStartRoundTrip(), minJoinMargin), maxJoinMargin)
	}
	return frame.Deadline() - margin
}

func (s *Subscriber) needsNewLinkMargin(now time.Duration) bool {
	isSteady := !s.isResumer && now-max(s.weakStartTime, s.changeTime) >= steadyObservationTime
	return !s.relay && (!s.isWeak(now) || now-s.weakStartTime < observationTime && !isSteady)
}

// getSafeSlack returns how much later the rest of frame could be sent and still
// meet getDeadline. The frame may be completed only if that is not negative.
func (s *Subscriber) getSafeSlack(now time.Duration, frame *ring.Frame) time.Duration {
	link, remaining := &s.link, s.countRemainingBytes(frame)
	if link.ackedBytes == 0 {
		return s.getDeadline(now, frame) - now - link.rate.getTransferTime(link.countBytesInFlight()+remaining)
	}
	start := max(link.getOldestSendTime(now)+link.roundTrip.getPropagationTime(), link.getLastArrivalTime())
	sustainedArrival := start + divideByRate(link.countBytesInFlight()+remaining, link.rate.sustained)
	if rate := &link.rate; rate.isMeasured() && rate.isUnsettled(s.isWeak(now)) {
		sustainedArrival += receiptMargin/2 + divideByRate(min(link.countBytesInFlight()+remaining, startupMarginBytes), rate.sustained)
	}
	provenRate := link.getProvenRate(now)
	if !s.isWeak(now) {
		// Such a link has a long queue, which multiplies any error of the filtered rates.
		provenRate = min(provenRate, link.busyRate)
	}
	provenArrival := start + divideByRate(link.countBytesInFlight()+remaining, provenRate)
	if link.rate.deficitTime >= weakEvidence {
		queueTime := divideByRate(link.countBytesInFlight(), min(link.rate.sustained, provenRate))
		provenArrival = max(provenArrival, sustainedArrival) + max(queueTime-maxTrustedQueueTime, 0)
	}
	return s.getDeadline(now, frame) - max(link.predictArrival(now, remaining, link.rate.current), sustainedArrival, provenArrival)
}

// canSendChunk reports whether the next chunk of frame may be sent now. It may
// bring the wake time forward.
func (s *Subscriber) canSendChunk(now time.Duration, frame *ring.Frame) bool {
	link, slack := &s.link, s.getSafeSlack(now, frame)
	switch {
	case s.fitsInFirstFlight(now, frame):
		return true
	case s.chunkIndex == frame.ChunkCount-1 && s.shouldWithholdLastChunk(now, frame, slack), s.isStartupWindowFull():
		return false
	case link.ackedBytes == 0:
		return true
	case slack < 0 && s.isWeak(now) &&
		link.predictArrival(now, s.countRemainingBytes(frame), s.getExpectedRate()) > s.getDeadline(now, frame):
		// The frame is not expected to arrive in time, so its chunks serve only as probes.
		if now-s.probeTime >= probeInterval && link.countBytesInFlight() == 0 && frame.Kind == protocol.Keyframe {
			s.probeTime = now
		}
		return now == s.probeTime && link.countBytesInFlight() < probeChunkCount*frame.ChunkSize
	}
	return s.hasQueueRoom(now, frame)
}

// isStartupWindowFull lets a new viewer's bytes in flight at most double with each
// round trip, because a token bucket passes a first burst at any speed.
func (s *Subscriber) isStartupWindowFull() bool {
	link := &s.link
	if link.rate.sampledTime >= minFastTime || s.relay && link.ackedBytes > 0 {
		return false
	}
	window := link.rate.streamRate * initialWindow.Seconds()
	if link.ackedBytes > 0 && !s.isJoining() {
		// On a narrow link, a few kilobytes too many are a second of delay.
		window = max(window-startupMarginBytes, 2*link.rate.streamRate*resumeWindow.Seconds())
	}
	return float64(link.countBytesInFlight()) > window+float64(link.ackedBytes)
}

// shouldWithholdLastChunk keeps a frame incomplete, so that it can be abandoned
// without being received late.
func (s *Subscriber) shouldWithholdLastChunk(now time.Duration, frame *ring.Frame, slack time.Duration) bool {
	link := &s.link
	switch {
	case s.relay:
		return slack < 0 && s.isWeak(now)
	case slack < recoveryTime && s.mayOverflowQueue(now, frame), slack < shortRecoveryTime && s.mayOverflowEmptyQueue(frame):
		return true
	case slack < 0:
		return !s.canProbeWithFrame(now, frame)
	case link.ackedBytes > 0 && link.rate.isSlowOnAverage() && frame.CaptureTime-link.getLastArrivalTime() > maxIdleTime:
		return link.countBytesInFlight() > 0
	case link.rate.isMeasured():
		return false
	case !s.isJoining():
		return link.ackedBytes == 0 && !s.fitsInResumeWindow(now, frame)
	case link.ackedBytes == 0:
		return frame.ChunkCount > 1
	}
	// Once a joiner has its keyframe, it is owed every later frame.
	return now-frame.CaptureTime > maxUnmeasuredAge && link.rate.current < link.rate.streamRate
}

// fitsInResumeWindow reports whether frame may be completed before a resumer's first acknowledgement.
func (s *Subscriber) fitsInResumeWindow(now time.Duration, frame *ring.Frame) bool {
	sentBytes, streamRate, deadline := s.link.countBytesInFlight(), s.link.rate.streamRate, s.getDeadline(now, frame)
	if sentBytes == 0 && now-frame.CaptureTime <= maxUnmeasuredAge {
		return true
	}
	if s.padding.isAvailable {
		deadline -= resumeMargin
	}
	return float64(sentBytes) <= streamRate*resumeWindow.Seconds() &&
		now+divideByRate(sentBytes+s.countRemainingBytes(frame), clampRate(resumeRateRatio*streamRate)) < deadline
}

// canProbeWithFrame reports whether frame may be completed without the margins of
// a slow link. An idle link yields no sample, so one low estimate would otherwise
// withhold the frame until it expires, and a fast viewer would lose its GOP.
func (s *Subscriber) canProbeWithFrame(now time.Duration, frame *ring.Frame) bool {
	link := &s.link
	if s.isJoining() || s.isWeak(now) || link.rate.isSlow() || !link.rate.isMeasured() {
		return false
	}
	if s.padding.isAvailable && s.isUnprovenResumer() {
		return false
	}
	if link.getOldestSendTime(now) < now && (link.rate.afterSlow || link.rate.current <= fastRateRatio*link.rate.streamRate) {
		return false
	}
	byteRate := min(link.rate.current, link.rate.sustained, link.capacity.byteRate, link.busyRate)
	transferTime := divideByRate(link.countBytesInFlight()+s.countRemainingBytes(frame), byteRate)
	return now+link.roundTrip.getPropagationTime()+transferTime+link.rate.jitter < frame.Deadline()-deadlineMargin-receiptMargin
}

// isAckOverdue reports whether the link may be in an outage.
func (s *Subscriber) isAckOverdue(now time.Duration) bool {
	link := &s.link
	isAckLate := link.getOverdueTime(now) > weakOverdueLimit+link.rate.jitter/2
	if !s.relay && (s.isWeak(now) || link.rate.isSlow() && now-s.fastTime >= fastMemory) {
		return isAckLate
	}
	if !isAckLate && s.wasPreviouslyFast() && link.ackedBytes < link.firstFlightBytes {
		// The transfer time of a flight that fitsInFirstFlight allowed may exceed maxUnackedTime.
		return false
	}
	return now-link.getOldestSendTime(now)-link.roundTrip.getPropagationTime() > link.ackInterval+maxUnackedTime
}

// hasQueueRoom reports whether the link's queue is below its bound. If it is not,
// the wake time becomes the time at which it will be.
func (s *Subscriber) hasQueueRoom(now time.Duration, frame *ring.Frame) bool {
	link, weak := &s.link, s.isWeak(now)
	if s.isAckOverdue(now) || link.needsIdle && link.countBytesInFlight() > 0 {
		return false
	}
	limit := fastQueueTime
	if weak && !s.relay {
		limit = weakQueueTime + s.wakeDelay
		if frame.Kind == protocol.Keyframe && s.chunkIndex < frame.ChunkCount-1 && !link.hasLostPackets() {
			limit += keyframeQueueTime
		}
	}
	draining := false
	if now != s.lastSendTime {
		limit -= refillTime
		draining = (weak || link.rate.isSlow()) && now-link.unqueuedTime > s.getDrainInterval()
	}
	if draining {
		limit = 0
	}
	if excess := link.getQueueTime(now) - limit; excess > 0 {
		if now == s.lastSendTime {
			excess += refillTime
		}
		s.wakeTime = min(s.wakeTime, now+excess)
		return false
	}
	if draining {
		link.unqueuedOffset, link.unqueuedTime, link.wasIdle = link.sentBytes, now, false
	}
	return true
}

// getDrainInterval is longer while the last sample confirms the round trip and the
// rate is not falling, as it would on a longer route.
func (s *Subscriber) getDrainInterval() time.Duration {
	interval, link := drainInterval, &s.link
	if link.roundTrip.confirmTime > link.unqueuedTime && link.rate.sustained > steadyRateRatio*link.rate.mean {
		interval = steadyDrainInterval
	}
	return interval + drainCostFactor*s.wakeDelay
}
