package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

// appendKeyedEvents appends a new event for each key.
func (f *fixture) appendKeyedEvents(keys ...string) {
	for _, key := range keys {
		f.appendTimedEvent(protocol.TimedEvent{Key: key})
	}
}

// evictEvents lets a frame follow the events after the ring's retention.
func (f *fixture) evictEvents() {
	f.now += 3 * time.Second
	f.appendAudio(1, 0)
	f.ring.Expire(f.now)
}

// The match may end before the next keyframe, and without its publisher's final repeats.
func TestResumedViewerGetsTheLatestEvictedEventOfEachKey(t *testing.T) {
	f := newFixture(Options{Events: true})
	f.appendFrames("K", 0)
	f.appendKeyedEvents("map", "score")
	f.requireDelivery(t, "config 1", "1.2", "1.3", "1.1")
	cursor := f.cursor
	f.appendKeyedEvents("score", "clock", "score", "leader")
	f.evictEvents()
	if f.IsCaughtUp(f.ring.Snapshot()) {
		t.Error("the viewer is caught up without the evicted events")
	}
	f.appendKeyedEvents("leader")
	f.Resume(f.now, cursor)
	f.requireDelivery(t, "1.5", "1.6", "1.9")
	if !f.IsCaughtUp(f.ring.Snapshot()) {
		t.Error("the viewer is not caught up after the latest event of each key")
	}
}

func TestEvictedEventsOfAnEarlierEpochAreNotSent(t *testing.T) {
	f := newFixture(Options{Events: true})
	f.appendFrames("K", 0)
	f.appendKeyedEvents("score")
	f.evictEvents()
	f.startEpoch(2, time.Second)
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 2", "2.1")
}

// The missing frames may have replaced the event.
func TestEvictedEventsBeforeAHoleAreNotSent(t *testing.T) {
	f := newFixture(Options{Events: true})
	f.appendFrames("K", 0)
	f.appendKeyedEvents("score")
	f.last.Advance(&protocol.FrameHeader{FrameID: protocol.FrameID{Epoch: 1, Sequence: 3}, Kind: protocol.EventFrame}) // not appended
	f.appendKeyedEvents("map")
	f.evictEvents()
	frame := f.findEvictedEvent(f.ring.Snapshot())
	if frame == nil || frame.Sequence != 4 {
		t.Errorf("findEvictedEvent = %+v, expected the event after the hole, with sequence 4", frame)
	}
}
