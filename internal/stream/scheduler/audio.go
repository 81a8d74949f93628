package scheduler

import (
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// maxAudioHold is how long after the previous write a viewer's audio waits for video, with which it costs no
// write of its own. It is shorter than the driver's heartbeat timer, so audio replaces the heartbeats.
const maxAudioHold = protocol.HeartbeatInterval - 15*time.Millisecond

// Audio that is older than maxLiveAudioAge is part of a backlog, as after a failover.
const maxLiveAudioAge = 300 * time.Millisecond

// audioSelector is a subscriber's position in the audio track. A viewer's audio precedes its video, also between the
// chunks of a frame, and is exempt from the window, so video gets the rest of the link. A child relay gets both tracks
// in the order of their sequences. journal/audio-delivery.md has the measurements.
type audioSelector struct {
	isEnabled bool
	// index is the ring index of the next frame to consider.
	index    int64
	wakeTime time.Duration
	// byteRate is the latest Snapshot.AudioByteRate.
	byteRate float64
}

// selectAudioFrame advances to the next audio frame that is not dropped, and returns it if it precedes
// video. That is the next video frame, or nil.
func (s *Subscriber) selectAudioFrame(now time.Duration, snapshot *ring.Snapshot, video *ring.Frame) *ring.Frame {
	a := &s.audio
	if a.wakeTime = Never; !a.isEnabled {
		return nil
	}
	for a.index = max(a.index, snapshot.Audio.FirstIndex); a.index < snapshot.Audio.EndIndex(); a.index++ {
		frame := snapshot.Audio.GetFrame(a.index)
		switch s.updateStreamRate(snapshot); {
		case !s.isNew(frame):
		case video != nil && s.followsVideo(now, frame, video):
			return nil
		case s.precedesJoin(frame):
		case !s.isAudioLate(now, frame):
			return frame
		case s.drops != nil:
			s.drops[DropAudio]++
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
	isCached := s.cursor.GetNewest().Epoch == 0 && video.CaptureTime < s.startTime
	// A fast viewer is owed every frame, so its backlog leaves in the order of the deadlines.
	isBacklog := s.mayBeFast() && !s.isJoining() &&
		now-frame.CaptureTime > maxLiveAudioAge && frame.CaptureTime > video.CaptureTime
	return frame.Epoch > video.Epoch || isCached || isBacklog
}

// precedesJoin reports whether an audio frame is from before a viewer's first picture, or
// from before its subscription if it has no picture yet.
func (s *Subscriber) precedesJoin(frame *ring.Frame) bool {
	switch {
	case s.relay || s.cursor.Audio.Epoch > 0:
		return false
	case s.cursor.Epoch > 0:
		return frame.Timestamp < s.cursor.Timestamp.Duration()
	}
	return frame.CaptureTime < s.startTime
}

// isAudioLate drops a viewer's frame without waiting for its expiry, at which the next one would be late too.
func (s *Subscriber) isAudioLate(now time.Duration, frame *ring.Frame) bool {
	return now+s.getBackfillTime(now, frame) >= s.getExpiryTime(frame) ||
		!s.relay && !s.awaitsAck(now, frame) && !s.arrivesInTime(now, frame)
}

// awaitsAck reports whether an audio frame can be neither sent nor dropped before the next acknowledgement.
func (s *Subscriber) awaitsAck(now time.Duration, frame *ring.Frame) bool {
	if s.relay {
		return !s.hasWindow(now, false)
	}
	return s.mustDrain(now) || s.mayBeFast() && s.link.countBytesInFlight() > 0 && !s.arrivesInTime(now, frame)
}

// sendAudioFrame sends frame, unless it has to wait. hasVideo says whether a video chunk could follow it.
func (s *Subscriber) sendAudioFrame(now time.Duration, frame *ring.Frame, hasVideo bool) (send Send, ok bool) {
	previousTime := s.link.log.lastSendTime
	switch {
	case s.awaitsAck(now, frame):
		s.audio.wakeTime = s.getExpiryTime(frame)
		return Send{}, false
	case !hasVideo && !s.relay && s.link.sentBytes > 0 && previousTime != now && now < previousTime+maxAudioHold:
		s.audio.wakeTime = previousTime + maxAudioHold
		return Send{}, false
	}
	s.audio.index++
	return s.sendChunk(now, frame, 0), true
}
