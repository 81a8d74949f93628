package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
)

// A joiner is owed every frame after its first, even if its relay fails at once. An epoch's first
// keyframe is itself owed to the viewers that waited for it, so these rules spare it.

// precedesWarmUp reports whether a joiner's keyframe is cached, or so early that a failover
// would find the standby cold.
func (s *Subscriber) precedesWarmUp(keyframe *ring.Frame) bool {
	if keyframe.Sequence == 1 {
		return keyframe.CaptureTime < s.startTime
	}
	return keyframe.CaptureTime < s.startTime+estimator.ScaleDuration(s.link.RoundTrip, s.tuning.WarmUpRoundTrips)
}

// isEvidentlySlow reports whether a joiner is not owed every frame, and so needs no round trips for a failover. TCP's
// slow start makes any link appear slow for two round trips, but builds no queue below the link's rate.
func (s *Subscriber) isEvidentlySlow() bool {
	return s.link.Rate < estimator.LowerBoundRatio*s.streamRate && s.slowTime > 2*s.link.RoundTripLimit &&
		s.transport.getQueueDelay() > estimator.RoundTripTolerance
}

// getBackfillTime returns how long TCP's slow start takes for the stream from frame on, if that is a child
// relay's first, and otherwise 0. Frames that expire meanwhile only delay the others (journal/decisions/site-loss.md).
func (s *Subscriber) getBackfillTime(now time.Duration, frame *ring.Frame) time.Duration {
	if !s.relay || s.link.SentBytes > 0 {
		return 0
	}
	return s.transport.getSlowStartTime(int(s.streamRate * (now - frame.CaptureTime).Seconds()))
}

// isInPartialGOP reports whether a new joiner's keyframe belongs to a GOP that the ring holds only in part.
func (s *Subscriber) isInPartialGOP(snapshot *ring.Snapshot, keyframe *ring.Frame) bool {
	if keyframe.Sequence == 1 || keyframe.CaptureTime >= s.startTime+s.tuning.MoveTime {
		return false
	}
	start := max(s.index-holeLookback, snapshot.FirstIndex)
	first := snapshot.GetFrame(start)
	return first.Epoch == snapshot.Newest.Epoch && first.HoleCount != snapshot.HoleCount
}

// AwaitPing follows Init for a subscriber whose WebSocket handshake carried its Subscribe. Neither side knows the
// round trip then, and the subscriber would overstate every age. So no frame is completed before HandlePing.
func (s *Subscriber) AwaitPing() { s.awaitsPing = true }

// HandlePing takes the first Ping after AwaitPing as the handshake's round trip, and ignores any other.
func (s *Subscriber) HandlePing(now time.Duration) {
	if s.awaitsPing {
		s.awaitsPing = false
		s.link.SetHandshakeRoundTrip(now - s.startTime)
	}
}

// sendFirstChunk is Next until HandlePing. frame may be nil.
func (s *Subscriber) sendFirstChunk(now time.Duration, frame *ring.Frame) (send Send, ok bool) {
	if s.wakeTime = Never; frame == nil || s.chunkIndex == frame.ChunkCount-1 || !s.canSendChunk(now, frame) {
		return Send{}, false
	}
	s.chunkIndex++
	return s.sendChunk(now, frame, s.chunkIndex-1), true
}
