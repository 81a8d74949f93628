package scheduler

import (
	"testing"
	"time"
)

func TestNoFrameIsCompleteBeforeTheFirstPing(t *testing.T) {
	f := newFixture(Options{})
	f.AwaitPing()
	f.appendFrames("K", 0)
	chunkCount := 0
	for ; f.now < time.Second; f.now += 100 * millisecond {
		for send, ok := f.Next(f.now, f.ring.Snapshot()); ok; send, ok = f.Next(f.now, f.ring.Snapshot()) {
			if chunkCount++; send.Complete {
				t.Fatalf("the keyframe was completed at %v", f.now)
			}
		}
	}
	if chunkCount == 0 {
		t.Error("no chunk measured the link meanwhile")
	}
}

func TestOnlyTheFirstPingIsTheHandshakeRoundTrip(t *testing.T) {
	f := newFixture(Options{})
	f.AwaitPing()
	f.HandlePing(80 * millisecond)
	f.HandlePing(330 * millisecond)
	if f.link.RoundTrip != 80*millisecond {
		t.Errorf("the round trip is %v; expected 80ms", f.link.RoundTrip)
	}
	f.now = 330 * millisecond
	f.appendFrames("K", 0)
	f.requireDelivery(t, "config 1", "1.1")
}
