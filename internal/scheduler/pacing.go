package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/ring"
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
	// retransmissions and control messages, up to maxBytesMargin.
	marginBytes    = 3000
	maxBytesMargin = 200 * time.Millisecond
	// A joiner's keyframe needs a margin of two round trips, within these bounds, so
	// that the next frames arrive in time although TCP is still accelerating. Later
	// keyframes are tried when new, so there is nothing better to wait for.
	minJoinMargin = 250 * time.Millisecond
	maxJoinMargin = 600 * time.Millisecond
	// forwardingMargin is what a weak child relay needs to reach its viewers.
	forwardingMargin = 150 * time.Millisecond

	// initialWindow is how much of the stream is sent before the first acknowledgement.
	initialWindow = 300 * time.Millisecond
	// Frames up to maxUnmeasuredAge have time to wait for a rate sample. Only
	// newFrameWindow of the initial window may complete them.
	maxUnmeasuredAge = 600 * time.Millisecond
	newFrameWindow   = 60 * time.Millisecond
	// A first flight of fewer than minWindowRecordCount records starts with a
	// probe, because a single record yields a single acknowledgement and no rate.
	minWindowRecordCount = 3

	// The queue times bound the bytes in flight beyond one round trip. A write
	// waits until refillTime of that bound is free.
	fastQueueTime = 400 * time.Millisecond
	weakQueueTime = 100 * time.Millisecond
	refillTime    = 60 * time.Millisecond
	// keyframeQueueTime is added for all chunks of a keyframe but the last. They
	// cannot make a frame stale, and they use a rising rate before it is measured.
	keyframeQueueTime = 300 * time.Millisecond
	// Sending stops while a write is unacknowledged for a round trip, the
	// acknowledgement interval and maxUnackedTime, which exceeds maxDriverDelay.
	// On a weak link it stops once an acknowledgement is weakOverdueLimit late.
	maxUnackedTime   = 450 * time.Millisecond
	weakOverdueLimit = 30 * time.Millisecond
	// drainInterval is how often a weak link's queue empties for a round-trip sample.
	drainInterval = 1500 * time.Millisecond
	// A late driver leaves the drained link idle, for at most 1/drainCostFactor of the time.
	drainCostFactor = 30

	// A probe is one chunk and then probeChunkCount more in a separate write. The
	// gap between their arrivals is the rate, whatever the round-trip time.
	probeChunkCount = 1
	probeInterval   = 1500 * time.Millisecond
)

// nextWrite is added to the current time to continue in a separate write.
const nextWrite = time.Nanosecond

func (s *Subscriber) countRemainingBytes(frame *ring.Frame) int {
	return frame.MessageBytes - s.chunkIndex*frame.ChunkSize
}

// getExpiryTime returns the time from which frame is late at any rate.
func (s *Subscriber) getExpiryTime(frame *ring.Frame) time.Duration {
	return frame.Deadline() - s.link.roundTrip.getPropagationTime() - deadlineMargin
}

// getDeadline returns the latest acceptable prediction of frame's arrival time.
func (s *Subscriber) getDeadline(now time.Duration, frame *ring.Frame) time.Duration {
	link, weak := &s.link, s.isWeak(now)
	margin, propagation := receiptMargin, link.roundTrip.getPropagationTime()
	if weak || link.rate.isSlow() {
		margin = max(margin, link.getExpectedPause(now)+min(link.rate.getTransferTime(marginBytes), maxBytesMargin))
	}
	margin = max(margin-propagation/2, deadlineMargin) + link.rate.jitter
	if weak && s.relay {
		margin += forwardingMargin
	} else if !weak && s.isJoining() && frame.AppendTime-s.startTime < protocol.MaxFrameAge {
		margin += min(max(2*propagation, minJoinMargin), maxJoinMargin)
	}
	return frame.Deadline() - margin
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
	return s.getDeadline(now, frame) - max(link.predictArrival(now, remaining, link.rate.current), sustainedArrival)
}

// countChunksToSend returns how many chunks of frame to send now, and may bring
// the wake time forward.
func (s *Subscriber) countChunksToSend(now time.Duration, frame *ring.Frame, maxBytes int) int {
	count, remaining, slack := frame.ChunkCount-s.chunkIndex, s.countRemainingBytes(frame), s.getSafeSlack(now, frame)
	window := s.getWindow(now, frame, slack)
	if window < remaining {
		count = min(count, (window+frame.ChunkSize-1)/frame.ChunkSize)
	}
	if len(frame.Wire) > maxBytes {
		firstChunk, _ := frame.GetChunks(0, 1)
		count = min(count, max(maxBytes/len(firstChunk), 1))
	}
	if s.shouldWithholdLastChunk(now, frame, slack) {
		count = min(count, frame.ChunkCount-1-s.chunkIndex)
	}
	return max(count, 0)
}

// shouldWithholdLastChunk keeps a frame incomplete, so that it can be abandoned
// without being received late.
func (s *Subscriber) shouldWithholdLastChunk(now time.Duration, frame *ring.Frame, slack time.Duration) bool {
	link, old := &s.link, now-frame.CaptureTime > maxUnmeasuredAge
	switch {
	case s.relay:
		return slack < 0 && s.isWeak(now)
	case slack < 0 || link.rate.isMeasured():
		return slack < 0
	case !s.isJoining():
		// A resumer's old frames cannot wait for an acknowledgement, but its new ones can.
		return link.ackedBytes == 0 && !old && float64(link.sentBytes) > link.rate.streamRate*newFrameWindow.Seconds()
	case link.ackedBytes == 0:
		return frame.ChunkCount > 1
	}
	// Once a joiner has its keyframe, it is owed every later frame.
	return old && link.rate.current < link.rate.streamRate
}

// getWindow returns how many bytes of frame the link may be given now. The caller
// rounds up to whole chunks.
func (s *Subscriber) getWindow(now time.Duration, frame *ring.Frame, slack time.Duration) int {
	if s.probing && now == s.probeTime {
		s.wakeTime = now + nextWrite
		return 0
	}
	link, wasProbing := &s.link, s.probing
	s.probing = false
	switch {
	case link.ackedBytes == 0:
		window := max(int(link.rate.streamRate*initialWindow.Seconds()), 1)
		minBytes := minWindowRecordCount * int(link.recordSize)
		if link.sentBytes == 0 && (window < minBytes || s.isJoining() && frame.MessageBytes < minBytes) {
			return s.startProbe(now)
		}
		return window - link.countBytesInFlight()
	case wasProbing:
		return probeChunkCount * frame.ChunkSize
	case slack < 0 && s.isWeak(now) &&
		link.predictArrival(now, s.countRemainingBytes(frame), s.getExpectedRate()) > s.getDeadline(now, frame):
		// The frame is not expected to arrive in time, so its chunks serve only as probes.
		if now-s.probeTime < probeInterval || link.countBytesInFlight() > 0 || frame.ChunkCount-s.chunkIndex <= 1+probeChunkCount {
			return 0
		}
		return s.startProbe(now)
	}
	return s.getQueueWindow(now, frame)
}

// getQueueWindow returns the bytes that fill the link's queue up to its bound.
func (s *Subscriber) getQueueWindow(now time.Duration, frame *ring.Frame) int {
	link, weak := &s.link, s.isWeak(now)
	slow := weak || link.rate.isSlow()
	limit, maxBytes := fastQueueTime, frame.MessageBytes
	overdue := now-link.getOldestSendTime(now)-link.roundTrip.getPropagationTime() > link.ackInterval+maxUnackedTime
	if !s.relay && (weak || slow && now-s.fastTime >= fastMemory) {
		overdue = link.getOverdueTime(now) > weakOverdueLimit+link.rate.jitter/2
	}
	if weak && !s.relay {
		limit = weakQueueTime + s.wakeDelay
		if leadingCount := frame.ChunkCount - 1 - s.chunkIndex; frame.Kind == protocol.Keyframe && leadingCount > 0 {
			limit, maxBytes = limit+keyframeQueueTime, leadingCount*frame.ChunkSize
		}
	}
	threshold := limit - refillTime
	draining := slow && now-link.unqueuedTime > drainInterval+drainCostFactor*s.wakeDelay
	if draining {
		threshold = 0
	}
	if overdue || link.needsIdle && link.countBytesInFlight() > 0 || s.waitForQueue(now, threshold) {
		return 0
	}
	if draining {
		link.unqueuedOffset, link.unqueuedTime, link.wasIdle = link.sentBytes, now, false
	}
	return min(link.rate.countBytes(limit-link.getQueueTime(now)), maxBytes)
}

// waitForQueue reports whether the link's queue exceeds threshold, and if so sets
// the wake time to when it will not.
func (s *Subscriber) waitForQueue(now, threshold time.Duration) bool {
	excess := s.link.getQueueTime(now) - threshold
	if excess > 0 {
		s.wakeTime = min(s.wakeTime, now+excess)
	}
	return excess > 0
}

// startProbe returns the window for a probe's first chunk.
func (s *Subscriber) startProbe(now time.Duration) int {
	s.probing, s.probeTime = true, now
	return 1
}
