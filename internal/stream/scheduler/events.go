package scheduler

import (
	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/protocol"
)

// eventSelector is a subscriber's position in the event track. Events are small and limited in rate, so they
// precede a viewer's other tracks, and obey neither a window nor a deadline.
type eventSelector struct {
	// index is the ring index of the next frame to consider.
	index int64
	// The subscriber has the event of every frame from completeFrom on, while the ring's HoleCount is holeCount.
	completeFrom protocol.FrameID
	holeCount    int64
	isEnabled    bool
}

// selectEventFrame takes the next event frame that the subscriber lacks, if it
// precedes video and audio. Those are the next frames of their tracks, or nil.
func (s *Subscriber) selectEventFrame(snapshot *ring.Snapshot, video, audio *ring.Frame) *ring.Frame {
	e := &s.events
	if snapshot.Events.EndIndex() == 0 || !e.isEnabled {
		return nil
	}
	if frame := s.findEvictedEvent(snapshot); frame != nil {
		if s.isEventAfter(frame, video) || s.isEventAfter(frame, audio) {
			return nil
		}
		return frame
	}
	if e.index < snapshot.Events.FirstIndex {
		e.index, e.completeFrom = snapshot.Events.FirstIndex, protocol.FrameID{}
	}
	for ; e.index < snapshot.Events.EndIndex(); e.index++ {
		frame := snapshot.Events.GetFrame(e.index)
		if frame.Epoch != e.completeFrom.Epoch || frame.HoleCount != e.holeCount {
			e.completeFrom, e.holeCount = frame.FrameID, frame.HoleCount
		}
		switch {
		case !s.isNew(frame):
			e.completeFrom = protocol.FrameID{}
		case s.isEventAfter(frame, video) || s.isEventAfter(frame, audio):
			return nil
		case s.relay || frame.RepeatedSequence < e.completeFrom.Sequence:
			e.index++
			return frame
		}
	}
	return nil
}

// findEvictedEvent returns the next latest event of a key that was evicted before a viewer got it, or nil. The match may
// end without another repeat. A child relay gets none, because it takes the age of its first frame for that of the ring.
// An event that precedes a hole is skipped, because a missing frame may have replaced it.
func (s *Subscriber) findEvictedEvent(snapshot *ring.Snapshot) *ring.Frame {
	events := &snapshot.Events
	if s.relay || s.events.index >= events.FirstIndex {
		return nil
	}
	for _, frame := range snapshot.LatestEvents {
		if s.isNew(frame) && frame.HoleCount == snapshot.HoleCount && (len(events.Frames) == 0 || frame.Compare(events.Frames[0].FrameID) < 0) {
			return frame
		}
	}
	return nil
}

// hasPassedEvents reports whether the subscriber lacks no event frame of snapshot.
func (s *Subscriber) hasPassedEvents(snapshot *ring.Snapshot) bool {
	return snapshot.Events.EndIndex() == 0 || !s.events.isEnabled ||
		hasPassed(s.events.index, &snapshot.Events) && s.findEvictedEvent(snapshot) == nil
}

// isEventAfter reports whether event must wait until other, which may be nil, is sent or dropped.
func (s *Subscriber) isEventAfter(event, other *ring.Frame) bool {
	return other != nil && (event.Epoch > other.Epoch || s.relay && event.Compare(other.FrameID) > 0)
}
