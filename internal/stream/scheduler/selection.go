package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

func (s *Subscriber) isJoining() bool { return !s.relay && s.cursor.BaseSequence == 0 }

// isNew reports whether frame follows the cursor. A child relay has one position for all tracks.
func (s *Subscriber) isNew(frame *ring.Frame) bool {
	if s.relay {
		return frame.Compare(s.cursor.GetNewest()) > 0
	}
	return s.cursor.Precedes(&frame.FrameHeader)
}

func (s *Subscriber) updateStreamRate(snapshot *ring.Snapshot) {
	if s.audio.isEnabled {
		s.audio.byteRate = snapshot.AudioByteRate
	}
	if s.streamRate = snapshot.ByteRate + s.audio.byteRate; !s.link.HasSentVideo() && !s.link.HasRateSample() {
		s.assumeInitialState()
	}
}

// selectFrame advances to the next video frame that is not dropped, and returns it or nil.
func (s *Subscriber) selectFrame(now time.Duration, snapshot *ring.Snapshot) *ring.Frame {
	if s.index < snapshot.FirstIndex {
		if s.started && s.drops != nil {
			s.drops[DropEvicted] += uint64(snapshot.FirstIndex - s.index)
		}
		s.index, s.chunkIndex, s.sheddingGOP = snapshot.FirstIndex, 0, s.started && s.state == stateReduced
	}
	for ; s.index < snapshot.EndIndex(); s.index, s.chunkIndex = s.index+1, 0 {
		frame := snapshot.GetFrame(s.index)
		if !s.isNew(frame) {
			continue
		}
		s.configuredRate = float64(frame.Config.GetTotalBitrateKbps()) * ring.BytesPerKilobit
		s.updateStreamRate(snapshot)
		s.hasNewerKeyframe = s.index < snapshot.KeyframeIndex
		reason, drop := s.findDropReason(now, snapshot, frame)
		if !drop {
			s.checkLag(now, frame)
			return frame
		}
		s.recordDrop(now, frame, reason)
	}
	return nil
}

func (s *Subscriber) findDropReason(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) (reason DropReason, drop bool) {
	switch {
	case !frame.Kind.IsBase() && s.baseOnly, frame.Kind == protocol.T2 && s.excludesT2:
		return DropLayerLimit, true
	case (!s.relay || s.sheddingGOP) && !s.cursor.CanDecode(&frame.FrameHeader),
		!s.relay && frame.Kind == protocol.T2 && s.mayLackPicture:
		return DropMissingReference, true
	case now+s.getBackfillTime(now, frame) >= s.getExpiryTime(frame):
		return DropDeadline, true
	case s.isJoining() && s.isInPartialGOP(snapshot, frame):
		return DropKeyframeSkip, true
	case s.state != stateReduced && !s.isJoining():
		// While a late keyframe waited for its expiry, the next one of a very short GOP would become late too.
		return DropKeyframeSkip, !s.relay && s.keyframeLost && s.hasNewerKeyframe && !s.arrivesInTime(now, frame)
	case s.index < snapshot.KeyframeIndex && s.shouldSkipToKeyframe(now, snapshot, frame):
		return DropKeyframeSkip, true
	}
	return DropCongestion, !frame.Kind.IsBase() && s.shouldShedT1(now, snapshot, frame)
}

// shouldSkipToKeyframe decides between frame and the ring's newest keyframe. It stays in the
// old GOP only if that yields more T0 frames before the following keyframe is due.
func (s *Subscriber) shouldSkipToKeyframe(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	switch {
	case s.link.HasRateSample() && !s.arrivesInTime(now, frame):
		return true
	case s.chunkIndex > 0 || s.isJoining():
		return s.chunkIndex == 0
	case s.getLag(now, frame) <= s.tuning.MaxTailLag:
		return false
	}
	keyframe, start := snapshot.GetFrame(snapshot.KeyframeIndex), now+s.getQueueTime(now)
	// The link time that each choice spends on T0 frames.
	oldTime := estimator.DivideByRate(int(keyframe.T0Offset-frame.T0Offset), s.link.Rate)
	newTime := keyframe.AppendTime + snapshot.KeyframeInterval - start - estimator.DivideByRate(keyframe.MessageBytes, s.link.Rate)
	margin, _ := s.getMargin(now, frame)
	slack := s.getExpiryTime(frame) - margin - start
	if addedLag := oldTime - (keyframe.CaptureTime - frame.CaptureTime); addedLag > max(slack, 0) {
		oldTime = estimator.ScaleDuration(oldTime, float64(slack)/float64(addedLag))
	}
	// An omitted keyframe lengthens the freeze by up to a GOP, and the next one cannot be omitted.
	return frame.Kind == protocol.Keyframe || oldTime < newTime+snapshot.KeyframeInterval/3
}

// isKeyframeDue reports whether a lagging link stays busy until the next periodic keyframe, which more bytes would delay.
func (s *Subscriber) isKeyframeDue(now time.Duration, snapshot *ring.Snapshot) bool {
	untilKeyframe := snapshot.Keyframe.CaptureTime + snapshot.KeyframeInterval - snapshot.Frames[len(snapshot.Frames)-1].CaptureTime
	return s.state == stateReduced && s.lag > s.tuning.MaxTailLag &&
		0 < untilKeyframe && untilKeyframe < s.getQueueTime(now)
}

func (s *Subscriber) shouldShedT1(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	cost := time.Duration(float64(s.tuning.T1Cost) * float64(frame.MessageBytes) / snapshot.MeanT1Bytes * s.streamRate / s.link.Rate)
	if frame.Kind == protocol.T2 {
		cost *= 2 // T1 frames go first, because they halve the gaps evenly
	}
	// A late driver adds up to twice its mean delay. Shedding cannot shorten that, and would leave the link idle.
	lag := s.getLag(now, frame) - 2*s.getDriverDelay()
	return s.chunkIndex == 0 && lag > max(s.tuning.T1Budget-cost, estimator.MinQueueDelay) || !s.arrivesInTime(now, frame)
}

func (s *Subscriber) recordDrop(now time.Duration, frame *ring.Frame, reason DropReason) {
	// Frames from before a join were never the subscriber's.
	if s.drops != nil && (s.started || !s.isJoining() || frame.AppendTime > s.startTime) {
		s.drops[reason]++
	}
	s.referenceLost = s.referenceLost || frame.Kind.IsBase()
	s.keyframeLost = s.keyframeLost || frame.Kind == protocol.Keyframe
	if s.state == stateReduced && reason != DropLayerLimit && (reason != DropMissingReference || s.sheddingGOP) {
		s.sheddingGOP = s.sheddingGOP || frame.Kind.IsBase()
		s.history.recordShed(now, frame)
	}
}
