package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/stream/ring"
	"tuvalo.example/spectator/internal/testing/bench/link"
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

func TestOnlyRandomLossWithoutAQueueRaisesADistantViewersRate(t *testing.T) {
	const roundTrip = 250 * millisecond
	for name, test := range map[string]struct {
		state    TransportState
		isRaised bool
	}{
		"random loss":   {TransportState{LossCount: 2, MinRoundTrip: roundTrip, RoundTrip: roundTrip}, true},
		"no loss":       {TransportState{MinRoundTrip: roundTrip, RoundTrip: roundTrip}, false},
		"a near viewer": {TransportState{LossCount: 2, MinRoundTrip: 100 * millisecond, RoundTrip: 100 * millisecond}, false},
		"a short queue": {TransportState{LossCount: 2, MinRoundTrip: roundTrip, RoundTrip: roundTrip + 50*millisecond}, false},
		"a policer":     {TransportState{LossCount: 20, MinRoundTrip: roundTrip, RoundTrip: roundTrip}, false},
		"a slow sender": {TransportState{LossCount: 2, MinRoundTrip: roundTrip, RoundTrip: roundTrip, UnsentBytes: 300_000}, false},
	} {
		f := newFixture(Options{})
		f.appendFrames("K", 0)
		f.requireDelivery(t, "config 1", "1.1")
		f.link.AssumeRate(f.streamRate / 2)
		test.state.PacketCount, test.state.WindowBytes = 200, 200_000
		if f.SetTransportState(f.now, test.state); f.isSlow() == test.isRaised {
			t.Errorf("%s: the rate is %.1f times the stream's; expected isRaised = %t", name, f.getRateRatio(), test.isRaised)
		}
	}
}

func TestResumerAfterAStillPictureKeepsItsRate(t *testing.T) {
	const duration, bitrateKbps = 30 * time.Second, 2500
	stream := recordStream(streamOptions{duration: duration, bitrateKbps: bitrateKbps, stills: []interval{{0, duration}}, stillBytes: 600})
	result := simulateViewer(stream, conditions{joinTime: 10 * time.Second, link: link.NewConstant(8000, 50*millisecond, time.Second)})
	if linkKbps := result.status.Delivery.LinkKbps; linkKbps != 0 {
		t.Errorf("link_kbps is %d during a still picture; expected none", linkKbps)
	}

	snapshot := stream.snapshots[len(stream.snapshots)-1]
	options := Options{}
	for _, frame := range snapshot.Frames[:len(snapshot.Frames)-1] {
		options.Cursor.Advance(&frame.FrameHeader)
	}
	var subscriber Subscriber
	subscriber.Init(duration, options)
	subscriber.SetPreviousRate(2 * bitrateKbps)
	subscriber.Next(duration, snapshot)
	if rateKbps := subscriber.link.Rate / ring.BytesPerKilobit; rateKbps < fastRateRatio*bitrateKbps {
		t.Errorf("the assumed rate is %.0f kbit/s; expected that of a fast link", rateKbps)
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
