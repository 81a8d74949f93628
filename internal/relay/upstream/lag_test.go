package upstream

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/transporttest"
	"tuvalo.example/spectator/protocol"
)

const (
	frameInterval = 40 * time.Millisecond
	// chunkSize per frameInterval is bitrateKbps.
	chunkSize   = 1000
	bitrateKbps = 200
)

// startStreaming returns a healthy relay and its connection to parent a.
func startStreaming(t *testing.T, otherParents ...protocol.Endpoint) (*fixture, *transporttest.Connection) {
	t.Helper()
	f := newFixture(t, append([]protocol.Endpoint{{Node: "a"}}, otherParents...)...)
	parent := f.FindOpen("a").Accept(protocol.StateHealthy)
	parent.Send(&protocol.StreamConfig{Epoch: 1, BitrateKbps: bitrateKbps})
	for range 10 {
		parent.Send(f.captureFrame())
	}
	return f, parent
}

// captureFrame waits for the sources' next frame.
func (f *fixture) captureFrame() *protocol.Chunk {
	f.answerPings(frameInterval)
	f.newest = protocol.FrameID{Epoch: 1, Sequence: f.newest.Sequence + 1}
	header := protocol.FrameHeader{FrameID: f.newest, Timestamp: f.Now, CaptureTime: f.Now}
	return &protocol.Chunk{FrameHeader: header, FrameSize: chunkSize, Data: make([]byte, chunkSize)}
}

func TestSkippedFramesStarveARelayOnlyUntilTheyExpire(t *testing.T) {
	f, parent := startStreaming(t)
	parent.Send(&protocol.Delivery{Level: protocol.LevelSomeT1})
	for index := range 50 {
		if frame := f.captureFrame(); index%10 != 0 {
			parent.Send(frame)
		}
	}
	f.expectStates(protocol.StateHealthy, protocol.StateStarved)
	if lag := f.upstream.Status().Lag; lag >= starvedLag {
		t.Errorf("Status.Lag = %v, expected skipped frames not to raise it", lag)
	}
	for range protocol.MaxFrameAge / frameInterval {
		parent.Send(f.captureFrame())
	}
	f.expectStates(protocol.StateHealthy, protocol.StateStarved, protocol.StateHealthy)
}

func TestBytesAtTheBitrateExcuseOneLargeFrameOnly(t *testing.T) {
	const chunkCount = 40
	f, parent := startStreaming(t)
	keyframe := f.captureFrame()
	keyframe.FrameSize = (chunkCount + 1) * chunkSize
	sendAllButLastChunk := func() {
		for index := range uint32(chunkCount) {
			keyframe.Offset = index * chunkSize
			parent.Send(keyframe)
			f.captureFrame()
		}
	}
	sendAllButLastChunk()
	f.expectStates(protocol.StateHealthy)
	sendAllButLastChunk()
	f.expectStates(protocol.StateHealthy, protocol.StateStarved)
}

func TestLagChangesParentUnlessTheOtherSharesTheQueue(t *testing.T) {
	for roundTrip, shouldMove := range map[time.Duration]bool{0: true, 200 * time.Millisecond: false} {
		f, parent := startStreaming(t, protocol.Endpoint{Node: "b"})
		for range 9 {
			f.captureFrame()
		}
		sentAt := protocol.ToMicroseconds(f.Now - roundTrip)
		if f.FindOpen("b").Open().Send(&protocol.Accept{ClientTime: sentAt, ServerTime: sentAt}); parent.Closed != shouldMove {
			t.Errorf("with a round trip of %v to the other parent, the first was closed: %v", roundTrip, parent.Closed)
		}
	}
}

func TestParentStaysWhileTwoLinksDeliver(t *testing.T) {
	f := newFixture(t)
	origins := []*transporttest.Connection{f.FindOpen("active").Accept(protocol.StateHealthy), f.FindOpen("standby").Accept(protocol.StateHealthy)}
	for index := range 20 {
		frame := f.captureFrame()
		origins[index%2].Send(frame)
		origins[1-index%2].Send(frame)
		if parent := f.upstream.Status().Parent; parent != "active" {
			t.Fatalf("the parent is %s after frame %d; expected active", parent, frame.Sequence)
		}
	}
}
