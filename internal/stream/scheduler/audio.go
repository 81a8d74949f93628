package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/estimator"
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// audioSelector is a subscriber's position in the audio track. A viewer's audio precedes its video, also between the
// chunks of a frame, and has a larger window, so video gets the rest of the link. A child relay gets both tracks
// in the order of their sequences.
type audioSelector struct {
	isEnabled bool
	// hasGap is true once a frame was dropped.
	hasGap bool
	// index is the ring index of the next frame to consider.
	index    int64
	wakeTime time.Duration
	// byteRate is the latest Snapshot.AudioByteRate.
	byteRate float64
	// firstPicture is the first video cursor since the last resumption, or zero. The current one would
	// stay ahead of an audio track that lags behind the video.
	firstPicture protocol.Cursor
}

// selectAudioFrame advances to the next audio frame that is not dropped, and returns it if it precedes
// video. That is the next video frame, or nil.
func (s *Subscriber) selectAudioFrame(now time.Duration, snapshot *ring.Snapshot, video *ring.Frame) *ring.Frame {
	a := &s.audio
	if a.wakeTime = Never; !a.isEnabled {
		return nil
	}
	if a.firstPicture.Epoch == 0 {
		a.firstPicture = s.cursor
	}
	for a.index = max(a.index, snapshot.Audio.FirstIndex); a.index < snapshot.Audio.EndIndex(); a.index++ {
		frame := snapshot.Audio.GetFrame(a.index)
		switch s.updateStreamRate(snapshot); {
		case !s.isNew(frame):
		case video != nil && s.followsVideo(now, frame, video):
			return nil
		case s.precedesJoin(now, frame):
		case !s.isAudioLate(now, frame):
			return frame
		default:
			if a.hasGap = true; s.drops != nil {
				s.drops[DropAudio]++
			}
		}
	}
	return nil
}

// followsVideo reports whether an audio frame must wait until video is sent or dropped.
func (s *Subscriber) followsVideo(now time.Duration, frame, video *ring.Frame) bool {
	if s.relay {
		return frame.Compare(video.FrameID) > 0
	}
	// A new viewer's audio starts at its cached keyframe only if that arrives.
	isCached := max(s.cursor.Epoch, s.cursor.Audio.Epoch) == 0 && video.CaptureTime < s.startTime
	// A fast viewer is owed every frame, so its backlog leaves in the order of the deadlines.
	isBacklog := s.mayBeFast() && !s.isJoining() &&
		now-frame.CaptureTime > s.tuning.KeepUpLag && frame.CaptureTime > video.CaptureTime
	return frame.Epoch > video.Epoch || isCached || isBacklog
}

// precedesJoin reports whether an audio frame is from before a viewer's first picture. Without a picture, a
// backlog would only compete with the keyframe, unless the link is known to be too slow for that.
func (s *Subscriber) precedesJoin(now time.Duration, frame *ring.Frame) bool {
	switch {
	case s.relay:
		return false
	case s.cursor.Epoch > 0:
		return s.cursor.Audio.Epoch == 0 && frame.Timestamp < s.audio.firstPicture.Timestamp.Duration()
	}
	isFirst := s.link.SentBytes == 0 && s.state != stateReduced || s.cursor.Audio.Epoch == 0
	return isFirst && (frame.CaptureTime < s.startTime || now-frame.AppendTime > s.tuning.KeepUpLag)
}

// isAudioLate drops a viewer's frame without waiting for its expiry, at which the next one would be late too.
func (s *Subscriber) isAudioLate(now time.Duration, frame *ring.Frame) bool {
	if s.audio.hasGap && !s.relay && s.link.SentBytes == 0 {
		// After a gap, the backlog would begin at its deadline on every connection. A frame that waits for TCP's second
		// flight would then expire, and the viewer would reconnect forever.
		now += s.link.RoundTrip
	}
	return now+s.getBackfillTime(now, frame) >= s.getExpiryTime(frame) ||
		!s.relay && !s.awaitsAck(now, frame) && !s.arrivesInTime(now, frame)
}

// awaitsAck reports whether an audio frame can be neither sent nor dropped before the next acknowledgement.
func (s *Subscriber) awaitsAck(now time.Duration, frame *ring.Frame) bool {
	if s.relay {
		return !s.hasWindow(now, false)
	}
	link := &s.link
	window := max(s.getWindow(true), link.Rate*(link.GetResponseTime()+s.tuning.AudioQueueTime).Seconds())
	return link.CountBytesInFlight() > 0 &&
		(s.mustDrain(now) || s.followsProbe() ||
			float64(s.countQueuedBytes()) >= window || s.mayBeFast() && !s.arrivesInTime(now, frame))
}

// followsProbe reports whether audio would queue behind video that may take an unmeasured link any time.
func (s *Subscriber) followsProbe() bool {
	link := &s.link
	isRateUnknown := s.state != stateFull && (!link.HasRateSample() || link.IsRateOutdated())
	return isRateUnknown && link.HasVideoInFlight() && link.CountBytesInFlight() > estimator.MinFlightSize/2
}

// mayOvertakeAudio reports whether video may leave while audio waits, because only video can correct the rate.
func (s *Subscriber) mayOvertakeAudio() bool {
	return !s.relay && (s.followsProbe() || s.mayBeFast() && !s.link.HasVideoInFlight())
}

// sendAudioFrame sends frame, unless it has to wait. hasVideo says whether a video chunk could follow it.
func (s *Subscriber) sendAudioFrame(now time.Duration, frame *ring.Frame, hasVideo bool) (send Send, ok bool) {
	previousTime := s.link.GetLastSendTime()
	switch {
	case s.awaitsAck(now, frame):
		s.audio.wakeTime = s.getExpiryTime(frame)
		return Send{}, false
	case !hasVideo && !s.relay && s.link.SentBytes > 0 && previousTime != now && now < previousTime+maxAudioHold:
		s.audio.wakeTime = previousTime + maxAudioHold
		return Send{}, false
	}
	s.audio.index++
	return s.sendChunk(now, frame, 0), true
}

// onlyDelaysAudio reports whether the next chunk of a video frame would neither yield a picture nor a needed rate sample.
func (s *Subscriber) onlyDelaysAudio(now time.Duration, frame *ring.Frame) bool {
	link := &s.link
	if s.audio.byteRate == 0 || s.relay || s.mayBeFast() || now-link.SampleTime > s.tuning.ProbeInterval && !link.HasVideoInFlight() {
		return false
	}
	return now+estimator.DivideByRate(s.countRemainingBytes(frame), s.tuning.OptimisticRateRatio*link.Rate) > s.getExpiryTime(frame)
}

// guardsAudio reports whether a slowdown must stop the video early. The window of state full would
// put seconds of video before the audio, and no sender can recall it.
func (s *Subscriber) guardsAudio() bool {
	return s.audio.byteRate > 0 && s.state == stateFull && !s.relay
}

// detectSlowdown reports whether TCP lacks the acknowledgement of a byte that a fast link would have delivered.
// The viewer's own Ack shows that up to ampleAckInterval later.
func (s *Subscriber) detectSlowdown(now time.Duration) bool {
	link, state := &s.link, &s.transport.latest
	// TCP also counts headers and control messages.
	pendingBytes := min(state.PendingBytes, link.CountBytesInFlight()) - estimator.MinFlightSize/2
	// The smoothed round trip includes the path's usual jitter.
	tolerance := state.RoundTrip - state.MinRoundTrip + maxAckDelay
	return pendingBytes > 0 && now > link.PredictOffsetArrival(link.SentBytes-uint64(pendingBytes), fastRateRatio*s.streamRate)+tolerance
}
