package feedback

import (
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tuvalo.example/spectator/protocol"
)

const (
	frameInterval           = time.Second / 30
	deltaSize, keyframeSize = 6000, 8 * deltaSize
)

var forgedID = protocol.FrameID{Epoch: math.MaxUint32}

// tree is an encoder, an origin and relays, connected without delay.
type tree struct {
	relays     []KeyframeMerger
	origin     KeyframeMerger
	limiter    KeyframeLimiter
	gopLength  int
	frameCount int
	now        time.Duration
	extraCount int
}

func newTree(relayCount, gopLength int) *tree {
	tree := &tree{relays: make([]KeyframeMerger, relayCount), gopLength: gopLength}
	tree.origin.EnforceBudget(protocol.StreamConfig{})
	tree.emitFrame()
	return tree
}

// emitFrame forwards the open requests, and reports whether the next frame is a keyframe.
func (t *tree) emitFrame() bool {
	for index := range t.relays {
		if after, send := t.relays[index].Poll(t.now); send {
			t.origin.Request(t.now, after, true)
		}
	}
	if after, send := t.origin.Poll(t.now); send {
		t.limiter.Request(t.now, after)
	}
	commanded, periodic := t.limiter.Poll(t.now), t.frameCount%t.gopLength == 0
	t.now += frameInterval
	t.frameCount++
	header, size := newHeader(t.frameCount, protocol.T0, t.now), deltaSize
	if commanded || periodic {
		header.Kind, size = protocol.Keyframe, keyframeSize
	}
	if commanded && !periodic {
		t.extraCount++
	}
	t.limiter.ObserveFrame(t.now, header, size)
	t.origin.ObserveFrame(t.now, header, size)
	for index := range t.relays {
		t.relays[index].ObserveFrame(t.now, header, size)
	}
	return header.Kind == protocol.Keyframe
}

func newHeader(sequence int, kind protocol.FrameKind, captureTime time.Duration) *protocol.FrameHeader {
	return &protocol.FrameHeader{FrameID: protocol.FrameID{Epoch: 1, Sequence: uint32(sequence)}, Kind: kind, CaptureTime: captureTime}
}

func TestPersistentRequestsAddLittleBitrate(t *testing.T) {
	for urgent, limit := range map[bool]float64{false: nonUrgentShare, true: urgentShare} {
		for _, gopLength := range []int{60, 300, 9000} {
			tree := newTree(120, gopLength)
			for index := range 18_000 {
				tree.relays[index%120].Request(tree.now, forgedID, urgent)
				tree.emitFrame()
			}
			overhead := float64(tree.extraCount*(keyframeSize-deltaSize)) / float64(tree.frameCount*deltaSize)
			t.Logf("urgent %v, GOP %d: %d extra keyframes, overhead %.3f", urgent, gopLength, tree.extraCount, overhead)
			if overhead > limit || gopLength == 9000 && tree.extraCount == 0 {
				t.Errorf("expected an overhead of at most %v, and some keyframes in a long GOP", limit)
			}
		}
	}
}

func TestNonUrgentRequestsLeaveBudgetForJoins(t *testing.T) {
	tree := newTree(4, 100_000)
	for index := range 9000 {
		tree.relays[index%4].Request(tree.now, forgedID, false)
		tree.emitFrame()
	}
	for join := range burstKeyframeCount - 1 {
		requestTime := tree.now
		tree.relays[0].Request(tree.now, forgedID, true)
		for !tree.emitFrame() {
			if tree.now-requestTime > 600*time.Millisecond {
				t.Fatalf("join %d got no keyframe within 600 ms", join)
			}
		}
	}
}

func TestStormCostsOneKeyframe(t *testing.T) {
	tree := newTree(3, 300)
	for frame := range 290 {
		for viewer := 0; 150 <= frame && frame < 190 && viewer < 200; viewer++ {
			tree.relays[viewer%3].Request(tree.now, protocol.FrameID{Epoch: 1, Sequence: 1}, true)
		}
		tree.emitFrame()
	}
	if tree.extraCount != 1 {
		t.Errorf("8,000 requests caused %d keyframes, expected 1", tree.extraCount)
	}
}

func TestLostRequestRepeatsUntilTimeout(t *testing.T) {
	var merger KeyframeMerger
	keyframe := newHeader(7, protocol.Keyframe, 0)
	merger.ObserveFrame(0, keyframe, keyframeSize)
	merger.Request(0, forgedID, true)
	merger.ObserveFrame(0, newHeader(1, protocol.Keyframe, 0), keyframeSize) // older, so it closes nothing
	sendCount := 0
	for now := time.Duration(0); now < 2*requestTimeout; now += time.Millisecond {
		if after, send := merger.Poll(now); send {
			if after != keyframe.FrameID || now != time.Duration(sendCount)*protocol.MinKeyframeSpacing {
				t.Errorf("request %d names %v at %v", sendCount, after, now)
			}
			sendCount++
		}
	}
	if sendCount != 10 {
		t.Errorf("sent %d requests, expected 10", sendCount)
	}
}

func TestLimiterDefersUnlessKeyframeArrives(t *testing.T) {
	for _, kind := range []protocol.FrameKind{protocol.T0, protocol.Keyframe} {
		var limiter KeyframeLimiter
		if limiter.Request(0, forgedID); !limiter.Poll(0) {
			t.Fatal("the first request was not passed on at once")
		}
		limiter.ObserveFrame(100*time.Millisecond, newHeader(1, protocol.Keyframe, 0), deltaSize)
		limiter.Request(110*time.Millisecond, forgedID)
		limiter.ObserveFrame(120*time.Millisecond, newHeader(2, kind, 0), deltaSize)
		for index := range commandFrameCount {
			limiter.ObserveFrame(400*time.Millisecond, newHeader(3+index, protocol.T0, 0), deltaSize)
		}
		if limiter.Poll(599*time.Millisecond) || limiter.Poll(700*time.Millisecond) != (kind == protocol.T0) {
			t.Errorf("wrong commands after an intervening %v", kind)
		}
	}
}

func TestLimiterSpacingWithEncoderLatencyAndPauses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var limiter KeyframeLimiter
		gopLength := rapid.IntRange(3, 90).Draw(t, "gopLength")
		forced := map[int]bool{}
		now, lastExtraTime := time.Duration(0), -time.Hour
		for sequence := 1; sequence < 200; sequence++ {
			now += rapid.SampledFrom([]time.Duration{frameInterval, time.Millisecond, 3 * time.Second}).Draw(t, "interval")
			if limiter.Request(now, forgedID); limiter.Poll(now) {
				forced[sequence+rapid.IntRange(0, 5).Draw(t, "latency")] = true
			}
			header, periodic := newHeader(sequence, protocol.T0, now), sequence%gopLength == 1
			if periodic || forced[sequence] {
				header.Kind = protocol.Keyframe
			}
			if forced[sequence] && !periodic {
				if now-lastExtraTime < protocol.MinKeyframeSpacing {
					t.Fatalf("extra keyframes at %v and %v", lastExtraTime, now)
				}
				lastExtraTime = now
			}
			limiter.ObserveFrame(now, header, deltaSize)
		}
	})
}
