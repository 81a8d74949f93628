package ring

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestEventsExpireOnlyAsFramesFollow(t *testing.T) {
	r := newConfiguredRing(NewBudget(1 << 20))
	for sequence := uint32(1); sequence <= 2; sequence++ {
		frame := makeFrame(1, sequence, 0)
		frame.Kind, frame.Payload = protocol.EventFrame, (&protocol.TimedEvent{Key: "score", ID: frame.FrameID}).EncodePayload(frame.Timestamp)
		r.Append(time.Minute, frame) // long after its capture, as at the end of an outage
	}
	if r.Expire(time.Hour); len(r.Snapshot().Events.Frames) != 2 {
		t.Fatalf("the ring has %d events after its last frame; expected 2", len(r.Snapshot().Events.Frames))
	}
	r.Append(time.Hour, makeFrame(1, 3, 1))
	if r.Expire(time.Hour); len(r.Snapshot().Events.Frames) != 0 {
		t.Errorf("the ring has %d events after a later frame; expected 0", len(r.Snapshot().Events.Frames))
	}
}
