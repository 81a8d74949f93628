package scheduler

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// journal/weak-link-policy.md has the measurements behind these constants.
const (
	// A link becomes weak when its samples have been slow for weakEvidence, and a
	// frame has waited for weakLag; isProvenWeak says when it must also have less
	// than weakSlack. A link that kept up for
	// minFastTime until fastMemory ago needs fastLinkEvidence, which outlasts a
	// garbage collection or an overloaded host.
	weakEvidence     = 300 * time.Millisecond
	weakLag          = 500 * time.Millisecond
	weakSlack        = 250 * time.Millisecond
	minFastTime      = time.Second
	fastMemory       = 5 * time.Second
	fastLinkEvidence = 800 * time.Millisecond
	// maxStallTime covers a stall of 1.5 s and its acknowledgement. The stall is over
	// when the lag is below caughtUpLag again.
	maxStallTime = 1700 * time.Millisecond
	caughtUpLag  = 250 * time.Millisecond
	// For provisionalWeakTime after a link becomes weak, T1 frames are shed only while the samples stay slow.
	provisionalWeakTime = 3 * time.Second
	// TCP's slow start delivers about 900 kB in slowStartRoundTrips, and
	// convergenceRoundTrips adds two of BBR's probing cycles.
	slowStartRoundTrips   = 6
	convergenceRoundTrips = 20
	// linkMemory is how long a link stays weak or unsteady without new evidence.
	linkMemory = 15 * time.Second
	// A link is unsteady after its rate falls below dipRatio of its mean.
	dipRatio = 0.6
	// A link has changed its rate if that differs from its mean by rateChangeRatio.
	rateChangeRatio = 1.12
	// recoveredRateRatio is the share of the stream that remains when a few T1 frames are shed.
	recoveredRateRatio = 0.93

	// On a weak link, a T1 frame is sent if it is at most a limit behind. The limit
	// is t1Lag for a frame of mean size at t1RateRatio of the stream's rate, which is
	// just above the base layer. It rises by t1LagPerRate per stream rate, and falls
	// by t1LagPerSize per mean size, because small frames count as much as large ones.
	t1Lag        = 100 * time.Millisecond
	t1RateRatio  = 0.7
	t1LagPerRate = 1000 * time.Millisecond
	t1LagPerSize = 900 * time.Millisecond
	// minT1Lag lets an idle link carry any T1 frame.
	minT1Lag = 30 * time.Millisecond

	// A weak link switches to a newer keyframe when its GOP could still arrive with
	// keyframeSlack to spare. An unsteady link keeps enough to outlast a dip, which
	// would otherwise cost the whole GOP. That slack includes the deadline's margin.
	keyframeSlack         = 160 * time.Millisecond
	unsteadyKeyframeSlack = 850 * time.Millisecond
	// planningSlack allows for the variation of frame sizes within a GOP.
	planningSlack = 110 * time.Millisecond
	// minOmissionGain is the link time that omitting a keyframe must save, because
	// the next keyframe then cannot be omitted.
	minOmissionGain = 170 * time.Millisecond

	// maxJoinAge is the oldest keyframe that a join tries. It leaves time for the
	// round trip of a rate sample.
	maxJoinAge = 1500 * time.Millisecond

	// For relayGracePeriod after its link becomes weak, a child relay loses only
	// frames with less than relaySlack, so that it can first move its viewers.
	relayGracePeriod = 3 * time.Second
	relaySlack       = 400 * time.Millisecond
)

// isWeak reports whether the link may be sent fewer frames than could arrive in time.
func (s *Subscriber) isWeak(now time.Duration) bool { return now-s.weakTime < linkMemory }

// mayHaveRecovered reports whether a weak link has steadily carried nearly the stream's
// rate. Its samples may then be limited by the sender, not by the link.
func (s *Subscriber) mayHaveRecovered(now time.Duration) bool {
	return s.link.rate.mean > recoveredRateRatio*s.link.rate.streamRate && now-s.dipTime > meanTimeConstant
}

func (s *Subscriber) isJoining() bool { return !s.relay && s.cursor.BaseSequence == 0 }

func (s *Subscriber) isInGracePeriod(now time.Duration) bool {
	return s.relay && now-s.weakStartTime < relayGracePeriod
}

// selectFrame advances to the next frame that is not dropped, and returns it or nil.
func (s *Subscriber) selectFrame(now time.Duration, snapshot *ring.Snapshot) *ring.Frame {
	if s.index < snapshot.FirstIndex {
		if s.started && s.drops != nil {
			s.drops[DropEvicted] += uint64(snapshot.FirstIndex - s.index)
		}
		s.index, s.chunkIndex, s.sheddingGOP = snapshot.FirstIndex, 0, s.started && s.isWeak(now)
	}
	for ; s.index < snapshot.EndIndex(); s.index, s.chunkIndex = s.index+1, 0 {
		frame := snapshot.GetFrame(s.index)
		if frame.Compare(s.cursor.FrameID) <= 0 || !s.relay && !s.cursor.Precedes(&frame.FrameHeader) {
			continue
		}
		s.classifyLink(now, snapshot, frame)
		reason, drop := s.findDropReason(now, snapshot, frame)
		if !drop {
			return frame
		}
		s.recordDrop(now, frame, reason)
	}
	return nil
}

// classifyLink updates the times of the latest evidence about the link. frame is
// the next one to send.
func (s *Subscriber) classifyLink(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) {
	rate := &s.link.rate
	if rate.streamRate = snapshot.ByteRate; s.link.ackedBytes == 0 {
		s.assumeInitialRates(now)
	}
	weak := s.isWeak(now)
	switch {
	case !rate.isSlow():
		s.recordFastEvidence(now, frame)
		return
	case weak && rate.isSlowOnAverage():
	case !weak && s.isProvenWeak(now, snapshot, frame):
		s.weakStartTime = now
	default:
		return
	}
	if s.weakTime = now; rate.current < dipRatio*rate.mean {
		s.dipTime = now
	}
	if max(rate.sustained, rate.mean) > rateChangeRatio*min(rate.sustained, rate.mean) {
		s.changeTime = now
	}
}

// recordFastEvidence is given a link whose latest samples are not slow.
func (s *Subscriber) recordFastEvidence(now time.Duration, frame *ring.Frame) {
	link, rate := &s.link, &s.link.rate
	if rate.deficitTime > 0 && !rate.isSlowOnAverage() && link.capacity.byteRate > rate.streamRate &&
		now-frame.AppendTime+link.getQueueTime(now) < caughtUpLag {
		rate.deficitTime = 0
	}
	if link.hasAmpleRate() && !s.relay {
		// A relay's link carries many matches, so a burst of one proves nothing.
		s.weakTime = distantPast
	}
	if !s.isWeak(now) && rate.sampledTime >= minFastTime {
		s.fastTime = now
	}
}

// mayBeStalled reports whether a link's slow samples could still be a transient stall that
// deferring frame would outlast. In a long GOP, a link that never carried the stream is not
// waited for: if it is weak, the T1 frames sent meanwhile would cost it the rest of that GOP.
func (s *Subscriber) mayBeStalled(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	return !s.relay && s.link.rate.deficitTime < maxStallTime &&
		(s.link.hasCarriedStream || snapshot.KeyframeInterval <= maxJoinAge+keyframeDueSoon) &&
		(s.isJoining() || s.getExpiryTime(frame)-now > weakSlack)
}

// isProvenWeak is asked about a link whose samples are slow. If the link was fast
// before, or if TCP may still be finding its rate, frames are deferred until the
// deadline is close.
func (s *Subscriber) isProvenWeak(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	link, wasFast := &s.link, now-s.fastTime < fastMemory
	evidence, minWait, roundTrip := weakEvidence, weakLag, link.getSlowStartRoundTrip()
	converging := now-s.startTime < convergenceRoundTrips*roundTrip
	if wasFast {
		evidence, minWait = fastLinkEvidence, fastLinkEvidence
	}
	if converging {
		evidence = max(evidence, slowStartRoundTrips*roundTrip)
	}
	// A token bucket's bursts restart slowTime, but not deficitTime.
	hasEvidence := link.rate.slowTime >= evidence || link.rate.deficitTime >= max(evidence, maxStallTime) && link.rate.isSlowOnAverage()
	// The slack and the queue time are predictions from the same samples; the wait is observed.
	if !hasEvidence || !s.relay && now-frame.AppendTime < minWait || s.mayBeStalled(now, snapshot, frame) {
		return false
	}
	if s.getSafeSlack(now, frame) < weakSlack {
		return true
	}
	return (!converging && !wasFast || link.rate.sustained < dipRatio*link.rate.streamRate) &&
		now-max(frame.AppendTime, s.startTime)+link.getQueueTime(now) > weakLag
}

func (s *Subscriber) findDropReason(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) (reason DropReason, drop bool) {
	hasNewerKeyframe := s.index < snapshot.KeyframeIndex
	switch {
	case frame.Kind == protocol.T1 && s.baseOnly:
		return DropLayerLimit, true
	case (!s.relay || s.sheddingGOP) && !s.cursor.CanDecode(&frame.FrameHeader):
		return DropMissingReference, true
	case now >= s.getExpiryTime(frame):
		return DropDeadline, true
	case s.isJoining() && hasNewerKeyframe:
		return DropKeyframeSkip, s.chunkIndex == 0 || s.link.rate.isMeasured() && s.getSafeSlack(now, frame) < 0
	case s.isJoining():
		return DropDeadline, s.chunkIndex == 0 && now-frame.CaptureTime > maxJoinAge
	case !s.isWeak(now):
		return 0, false
	case frame.Kind == protocol.T1:
		return DropCongestion, s.shouldShedT1(now, snapshot, frame)
	}
	return DropKeyframeSkip, hasNewerKeyframe && s.shouldSkipToKeyframe(now, snapshot, frame)
}

func (s *Subscriber) shouldShedT1(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	rate, slack := &s.link.rate, s.getSafeSlack(now, frame)
	switch {
	case slack < 0 || s.chunkIndex > 0:
		return slack < 0
	case !rate.isSlow() && (s.relay || now-s.weakStartTime < provisionalWeakTime):
		return false
	case s.isInGracePeriod(now):
		return slack < relaySlack
	}
	limit := t1Lag + time.Duration(float64(t1LagPerRate)*(rate.current/rate.streamRate-t1RateRatio)-
		float64(t1LagPerSize)*(float64(frame.MessageBytes)/snapshot.MeanT1Bytes-1))
	if snapshot.KeyframeInterval > protocol.MaxFrameAge && now-s.dipTime < linkMemory {
		// Lag risks the rest of the GOP in the next dip, which costs more in a long one.
		limit = time.Duration(float64(limit) * float64(protocol.MaxFrameAge) / float64(snapshot.KeyframeInterval))
	}
	if s.mayHaveRecovered(now) {
		limit = max(limit, weakLag)
	}
	return now-frame.AppendTime+s.link.getQueueTime(now) > max(limit, minT1Lag) && !s.fitsInIdleTime(now, snapshot, frame)
}

// fitsInIdleTime reports whether the T1 frame costs no base frame, because the
// newest keyframe cannot arrive in time anyway and this GOP has slack to spare.
func (s *Subscriber) fitsInIdleTime(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	if s.index > snapshot.KeyframeIndex || now-s.dipTime < linkMemory {
		return false
	}
	keyframe, byteRate := snapshot.GetFrame(snapshot.KeyframeIndex), s.getExpectedRate()
	endTime := s.link.predictArrival(now, frame.MessageBytes+int(keyframe.T0Offset-frame.T0Offset), s.link.rate.sustained)
	deadline := s.getDeadline(now, keyframe)
	return s.link.predictArrival(now, keyframe.MessageBytes, byteRate) > deadline &&
		endTime+planningSlack < min(deadline, keyframe.CaptureTime+snapshot.KeyframeInterval)
}

// shouldSkipToKeyframe decides between the base frame and the ring's newest
// keyframe. While the link is busy, T0 frames of either GOP cost the same. So it
// switches just early enough for the new GOP to arrive whole, unless omitting
// that GOP and its keyframe leaves more link time for T0 frames.
func (s *Subscriber) shouldSkipToKeyframe(now time.Duration, snapshot *ring.Snapshot, frame *ring.Frame) bool {
	if slack := s.getSafeSlack(now, frame); slack < 0 || s.chunkIndex > 0 {
		return slack < 0
	}
	keyframe, byteRate := snapshot.GetFrame(snapshot.KeyframeIndex), s.getExpectedRate()
	deadline := s.getDeadline(now, keyframe)
	slack := deadline - s.link.predictArrival(now, keyframe.MessageBytes, byteRate)
	if slack < 0 {
		return false
	}
	slack -= divideByRate(frame.MessageBytes, byteRate)
	if s.isInGracePeriod(now) {
		return slack < relaySlack
	}
	gopDuration := cmp.Or(snapshot.KeyframeInterval, protocol.MaxFrameAge)
	requiredSlack := keyframeSlack
	if now-s.dipTime < linkMemory {
		requiredSlack = unsteadyKeyframeSlack - (keyframe.Deadline() - deadline)
	}
	if slack > requiredSlack+max(divideByRate(estimateT0Bytes(snapshot, gopDuration), byteRate)-gopDuration, 0) {
		return false
	}
	idleTime := keyframe.CaptureTime + gopDuration - s.predictGOPEnd(now, frame, keyframe)
	return frame.Kind == protocol.Keyframe || idleTime+minOmissionGain > divideByRate(keyframe.MessageBytes, byteRate)
}

// estimateT0Bytes returns the size of the newest GOP's T0 frames, future ones included.
func estimateT0Bytes(snapshot *ring.Snapshot, gopDuration time.Duration) int {
	keyframe, newest := snapshot.GetFrame(snapshot.KeyframeIndex), snapshot.Frames[len(snapshot.Frames)-1]
	remainingTime := max(keyframe.CaptureTime+gopDuration-newest.CaptureTime, 0)
	return int(newest.T0Offset-keyframe.T0Offset) + int(snapshot.T0ByteRate*remainingTime.Seconds())
}

// predictGOPEnd returns when the link becomes idle if it is sent the T0 frames
// from frame on, until keyframe or until one cannot arrive in time.
func (s *Subscriber) predictGOPEnd(now time.Duration, frame, keyframe *ring.Frame) time.Duration {
	byteRate := s.getExpectedRate()
	transferTime := divideByRate(int(keyframe.T0Offset-frame.T0Offset), byteRate)
	slack := max(s.getDeadline(now, frame)-s.link.predictArrival(now, 0, byteRate)-planningSlack, 0)
	if addedLag := transferTime - (keyframe.CaptureTime - frame.CaptureTime); addedLag > slack {
		transferTime = time.Duration(float64(transferTime) * float64(slack) / float64(addedLag))
	}
	return now + s.link.getQueueTime(now) + transferTime
}

// getExpectedRate returns the rate to plan the next seconds with. A dip is
// expected to end: a base frame dropped in it would cost the rest of its GOP.
func (s *Subscriber) getExpectedRate() float64 { return max(s.link.rate.current, s.link.rate.mean) }

func (s *Subscriber) recordDrop(now time.Duration, frame *ring.Frame, reason DropReason) {
	// Frames from before a join were never the subscriber's.
	if s.drops != nil && (s.started || !s.isJoining() || frame.AppendTime > s.startTime) {
		s.drops[reason]++
	}
	s.referenceLost = s.referenceLost || frame.Kind.IsBase()
	if s.isWeak(now) && reason != DropLayerLimit && (reason != DropMissingReference || s.sheddingGOP) {
		s.sheddingGOP = s.sheddingGOP || frame.Kind.IsBase()
		s.history.recordShed(now, frame)
	}
}
