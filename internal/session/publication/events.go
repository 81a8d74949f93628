package publication

import (
	"slices"
	"time"

	"tuvalo.example/spectator/protocol"
)

// maxRepeatBurst is the most keyframes in quick succession that are each followed by the repeats.
const maxRepeatBurst = 8

// tokenBucket holds the time at which it is full again.
type tokenBucket struct{ fullAt time.Duration }

// takeToken reports whether a bucket that gains a token in each interval and holds burst tokens had one.
func (b *tokenBucket) takeToken(now, interval time.Duration, burst int) bool {
	if b.fullAt-now > time.Duration(burst-1)*interval {
		return false
	}
	b.fullAt = max(b.fullAt, now) + interval
	return true
}

// eventState is what a session repeats after keyframes.
type eventState struct {
	// latest has the latest event of each key, oldest first. Those from before the first frame have no ID.
	latest      []protocol.TimedEvent
	isRepeatDue bool
	// finalRepeat is the first of the repeats that end the match, or 0.
	finalRepeat               uint32
	eventTokens, repeatTokens tokenBucket
}

// WriteEvent sends an event whose eventTime counts from the start of the epoch. Before the first frame it
// keeps only the latest of each key. A refused event changes nothing.
func (s *Session) WriteEvent(now time.Duration, key, data string, eventTime time.Duration) error {
	e, base := &s.events, s.config.Grant.TimestampBase.Duration()
	event := protocol.TimedEvent{Key: key, Data: data, Time: eventTime.Truncate(time.Microsecond) + base}
	hasKey := func(other protocol.TimedEvent) bool { return other.Key == key }
	earliestTime := base
	if len(e.latest) > 0 {
		earliestTime = e.latest[len(e.latest)-1].Time
	}
	switch err := event.Validate(); {
	case s.ending || s.finished:
		return protocol.Errorf(protocol.CodeMatchEnded, "event %.80q was written after the end of the match", key)
	case err != nil:
		return err
	case event.Time < earliestTime:
		return protocol.Errorf(protocol.CodeBadFrame, "event %q has time %v; expected %v or later", key, eventTime, earliestTime-base)
	case len(e.latest) == protocol.MaxEventKeyCount && !slices.ContainsFunc(e.latest, hasKey):
		return protocol.Errorf(protocol.CodeBadFrame, "event %q exceeds the limit of %d keys", key, protocol.MaxEventKeyCount)
	case !e.eventTokens.takeToken(now, time.Second/protocol.MaxEventRate, protocol.MaxEventBurst):
		return protocol.Errorf(protocol.CodeRateLimited, "event %q exceeds the limit of %d events per second", key, protocol.MaxEventRate)
	}
	if s.newest.Sequence > 0 {
		s.appendEvent(now, &event)
	}
	e.latest = append(slices.DeleteFunc(e.latest, hasKey), event)
	s.Tick(now)
	return nil
}

// repeatEvents follows a frame of kind. A later picture makes up for a keyframe that the limit has skipped.
func (s *Session) repeatEvents(now time.Duration, kind protocol.FrameKind) {
	e := &s.events
	e.isRepeatDue = len(e.latest) > 0 && (e.isRepeatDue || kind == protocol.Keyframe)
	if e.isRepeatDue && kind.IsVideo() && e.repeatTokens.takeToken(now, protocol.MinKeyframeSpacing, maxRepeatBurst) {
		s.appendRepeats(now)
	}
}

// repeatSkippedEvents replaces the events that became late during a still picture.
func (s *Session) repeatSkippedEvents(now time.Duration) {
	e := &s.events
	if !s.ending && len(e.latest) > 0 && e.repeatTokens.takeToken(now, protocol.MinKeyframeSpacing, maxRepeatBurst) {
		s.appendRepeats(now)
	}
}

// repeatFinalEvents gives the final state to viewers that have missed events, because no keyframe will follow.
func (s *Session) repeatFinalEvents(now time.Duration) {
	if len(s.events.latest) > 0 && s.newest.Sequence > 0 {
		s.events.finalRepeat = s.newest.Sequence + 1
		s.appendRepeats(now)
	}
}

func (s *Session) appendRepeats(now time.Duration) {
	for index := range s.events.latest {
		s.appendEvent(now, &s.events.latest[index])
	}
	s.events.isRepeatDue = false
}

// appendEvent numbers a frame for event, and prepares event for its next repeat.
func (s *Session) appendEvent(now time.Duration, event *protocol.TimedEvent) {
	header := protocol.FrameHeader{
		FrameID: protocol.FrameID{Epoch: s.newest.Epoch, Sequence: s.newest.Sequence + 1},
		Kind:    protocol.EventFrame, Timestamp: s.cursor.Timestamp.Duration(), CaptureTime: now,
	}
	if event.PreviousSequence == 0 {
		event.ID = header.FrameID
	}
	s.appendFrame(now, protocol.Frame{FrameHeader: header, Payload: event.EncodePayload(header.Timestamp)})
	event.PreviousSequence = header.Sequence
}
