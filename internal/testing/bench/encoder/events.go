package encoder

import (
	"fmt"
	"time"

	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/protocol"
)

// eventInterval separates the timed events of a match that has any.
const eventInterval = 200 * time.Millisecond

// eventPlan predicts the event frames that the publisher numbers, so that they are logged before they are sent.
type eventPlan struct {
	// latest is zero before the first event. picture is the latest video frame, without its payload.
	latest     protocol.TimedEvent
	capturedAt time.Duration
	picture    synthetic.Frame
}

// captureEvent logs an event for the next frame if one is due, and returns the function that sends it.
func (l *frameLoop) captureEvent(e *matchEncoder, now time.Duration) (send func() error) {
	p := &e.events
	if !e.match.Group.Events || p.picture.Sequence == 0 || now < p.capturedAt+eventInterval {
		return nil
	}
	elapsed := e.source.GetNextFrameTime()
	event := protocol.TimedEvent{
		Key: "score", Data: checker.FormatEventData(now), Time: p.picture.Timestamp - p.picture.Elapsed + elapsed,
	}
	p.latest, p.capturedAt = event, now
	l.logEventFrame(e)
	return func() error { return e.publisher.WriteEvent(event.Key, event.Data, elapsed) }
}

// logRepeat follows each captured frame.
func (l *frameLoop) logRepeat(e *matchEncoder, frame *synthetic.Frame) {
	if p := &e.events; e.match.Group.Events && frame.Kind.IsVideo() {
		p.picture = synthetic.Frame{Tag: frame.Tag, Elapsed: frame.Elapsed}
		if frame.Kind == protocol.Keyframe && p.latest.Key != "" {
			l.logEventFrame(e)
		}
	}
}

func (l *frameLoop) logEventFrame(e *matchEncoder) {
	p := &e.events
	header := protocol.FrameHeader{FrameID: e.source.ReserveFrameID(), Kind: protocol.EventFrame, Timestamp: p.picture.Timestamp}
	if p.latest.PreviousSequence == 0 {
		p.latest.ID = header.FrameID
	}
	addEvent(l.log, &l.log.pending.Frames, frameEvent{
		MatchIndex: e.match.Index, Frame: checker.DescribeFrame(&header, p.latest.EncodePayload(header.Timestamp), p.capturedAt),
	})
	p.latest.PreviousSequence = header.Sequence
}

// write sends the frame after its event.
func (f *capturedFrame) write() error {
	if f.sendEvent != nil {
		if err := f.sendEvent(); err != nil {
			return err
		}
	}
	header, err := f.schedule.output.WriteFrame(f.EncodedFrame)
	if err == nil && f.schedule.encoder.match.Group.Events && header.Sequence != f.sequence {
		return fmt.Errorf("frame %d was logged as frame %d; a match with events needs fewer keyframes", header.Sequence, f.sequence)
	}
	return err
}
