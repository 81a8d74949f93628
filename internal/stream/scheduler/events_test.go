package scheduler

import (
	"cmp"
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// appendEvent appends a new event, or with a previousSequence a repeat of the event in that frame.
func (f *fixture) appendEvent(previousSequence uint32) {
	f.appendTimedEvent(protocol.TimedEvent{Key: "score", PreviousSequence: previousSequence})
}

func (f *fixture) appendTimedEvent(event protocol.TimedEvent) {
	header := protocol.FrameHeader{
		FrameID: protocol.FrameID{Epoch: f.last.Epoch, Sequence: f.last.GetNewest().Sequence + 1},
		Kind:    protocol.EventFrame, Timestamp: f.last.Timestamp.Duration(), CaptureTime: f.now,
	}
	event.ID.Sequence = cmp.Or(event.PreviousSequence, header.Sequence)
	f.ring.Append(f.now, &protocol.Frame{FrameHeader: header, Payload: event.EncodePayload(header.Timestamp)})
	f.last.Advance(&header)
}

func TestEventsPrecedeTheOtherTracksOfAViewer(t *testing.T) {
	for name, test := range map[string]struct {
		options  Options
		expected []string
	}{
		"undeclared":  {Options{Audio: true}, []string{"1.3", "1.2"}},
		"viewer":      {Options{Audio: true, Events: true}, []string{"1.4", "1.3", "1.2"}},
		"child relay": {Options{Audio: true, Events: true, Relay: true}, []string{"1.2", "1.3", "1.4", "1.5"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(test.options)
			f.appendFrames("K", 0)
			f.requireDelivery(t, "config 1", "1.1")
			f.appendFrames("0", 0)
			f.appendAudio(1, 0)
			f.appendEvent(0)
			f.appendEvent(4)
			f.requireDelivery(t, test.expected...)
		})
	}
}

func TestEventOfANewEpochFollowsTheVideoOfTheOldOne(t *testing.T) {
	f := newFixture(Options{Events: true})
	f.appendFrames("K0", 0)
	f.startEpoch(2, time.Second)
	f.appendFrames("0", 0)
	f.appendEvent(0)
	f.requireDelivery(t, "config 1", "1.1", "1.2", "config 2", "2.2")
}

func TestRepeatReachesOnlyAViewerThatMayLackItsEvent(t *testing.T) {
	for name, loseEvent := range map[string]func(*fixture){
		"hole": func(f *fixture) { f.last.Event.Sequence++ },
		"eviction": func(f *fixture) {
			f.appendEvent(0)
			f.now += 3 * time.Second
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(Options{Events: true})
			f.appendFrames("K", 0)
			f.appendEvent(0)
			f.requireDelivery(t, "config 1", "1.2", "1.1")
			loseEvent(f)
			f.appendEvent(3)
			f.appendEvent(4)
			f.requireDelivery(t, "1.4")
		})
	}
}

func TestEventPassesAFullWindow(t *testing.T) {
	f := newFixture(Options{Events: true})
	f.appendFrames("K", 0)
	for _, ok := f.Next(f.now, f.ring.Snapshot()); ok; _, ok = f.Next(f.now, f.ring.Snapshot()) {
		continue // no chunk is acknowledged
	}
	f.appendEvent(0)
	if f.IsCaughtUp(f.ring.Snapshot()) || f.cursor.Sequence > 0 {
		t.Fatal("the keyframe has passed the window")
	}
	if send, ok := f.Next(f.now, f.ring.Snapshot()); !ok || send.Frame.Kind != protocol.EventFrame || send.NeedsDeadline {
		t.Errorf("Next returned %t; expected the event without a deadline", ok)
	}
}
