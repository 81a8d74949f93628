package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/protocol"
)

func TestOnlyADistantJoinerGetsOneSlowRoundTripForItsPadding(t *testing.T) {
	for roundTrip, expectedCount := range map[time.Duration]int{200 * millisecond: 1, 300 * millisecond: 2} {
		f := newFixture(Options{HandshakeRoundTrip: roundTrip})
		f.now = time.Minute
		f.appendFrames("K", 0)
		f.Next(f.now, f.ring.Snapshot())
		state := TransportState{PendingBytes: 10_000, MinRoundTrip: roundTrip, RoundTrip: roundTrip + 200*millisecond}
		slowCount := -1 // the first call starts the measurement
		for ; f.state != stateReduced && slowCount < 5; slowCount++ {
			f.now += roundTrip + millisecond
			f.SetTransportState(f.now, state)
		}
		if slowCount != expectedCount {
			t.Errorf("RTT %v: the link was reduced after %d slow round trips; expected %d", roundTrip, slowCount, expectedCount)
		}
	}
}

func TestAudioAfterAGapSurvivesASecondFlight(t *testing.T) {
	const roundTrip, resumeTime = 390 * millisecond, 6 * time.Second
	stream := recordStream(streamOptions{duration: resumeTime, audioKbps: 128})
	snapshot := stream.snapshots[len(stream.snapshots)-1]
	expired := protocol.FrameID{Epoch: 1, Sequence: 1}
	options := Options{Audio: true, HandshakeRoundTrip: roundTrip, Cursor: protocol.Cursor{FrameID: expired, BaseSequence: 1}}
	options.Cursor.Audio.FrameID = expired
	var subscriber Subscriber
	subscriber.Init(resumeTime, options)
	subscriber.SetTransportState(resumeTime, TransportState{MinRoundTrip: roundTrip, RoundTrip: roundTrip, WindowBytes: 14_600})
	for {
		send, ok := subscriber.Next(resumeTime, snapshot)
		if !ok {
			t.Fatal("the first flight has no audio")
		} else if send.Frame.Kind == protocol.Audio {
			if remainingTime := send.Frame.Deadline() - resumeTime; remainingTime < 2*roundTrip {
				t.Errorf("the first audio frame expires in %v; expected at least %v", remainingTime, 2*roundTrip)
			}
			return
		}
	}
}
