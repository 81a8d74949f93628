package ingest

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func newChunkAt(captureTime time.Duration, kind protocol.FrameKind, sequence uint32) *protocol.Chunk {
	chunk := newChunk(kind, sequence, sequence-1)
	if chunk.CaptureTime = captureTime; kind == protocol.Keyframe {
		chunk.Reference, chunk.FrameSize, chunk.Data = 0, 8, make([]byte, 8)
	}
	return chunk
}

// The encoder returns as a partition ends, and the root's delayed report names a frame from before it.
func TestStateFromBeforeAPartitionCausesNoKeyframeRequest(t *testing.T) {
	const leaveTime, returnTime = 3 * time.Second, 7 * time.Second
	oldReport := &protocol.Report{Newest: protocol.FrameID{Epoch: 2, Sequence: 9}}
	for name, test := range map[string]struct {
		beforePause, resent []protocol.Message
		hasOpenRequest      bool
	}{
		"expired reference":    {beforePause: []protocol.Message{newChunkAt(0, protocol.T0, 10)}},
		"expired resent frame": {resent: []protocol.Message{newChunkAt(leaveTime, protocol.T0, 200)}},
		"open request":         {hasOpenRequest: true},
	} {
		match, encoder, r := activateMidGOP(t)
		if match.HandleReport(0, 1, oldReport); test.hasOpenRequest {
			match.RequestKeyframe(leaveTime, protocol.FrameID{}, true)
		}
		for _, message := range append(test.beforePause, &protocol.Pause{}) {
			testenv.RequireNoError(t, match.HandleMessage(leaveTime, encoder, message))
		}
		r.sent = nil
		match.HandleReport(returnTime, 1, oldReport)
		testenv.RequireNoError(t, match.HandleMessage(returnTime, encoder, &protocol.Activate{}))
		for _, message := range append(test.resent, newChunkAt(returnTime, protocol.T0, 201)) {
			testenv.RequireNoError(t, match.HandleMessage(returnTime, encoder, message))
		}
		if match.Tick(returnTime); r.countKeyframeRequests() != 0 {
			t.Errorf("%s: the origin requested a keyframe", name)
		}
	}
}

func TestDelayedReportDoesNotCountAsIdle(t *testing.T) {
	match, encoder, _ := activateMidGOP(t)
	for _, step := range []struct {
		now      time.Duration
		expected bool
	}{{0, true}, {3000 * time.Millisecond, false}, {3010 * time.Millisecond, false}, {3500 * time.Millisecond, true}} {
		if match.HandleReport(step.now, 1, &protocol.Report{Idle: true}); encoder.sentStatus.RootsIdle != step.expected {
			t.Errorf("status at %v is %+v", step.now, encoder.sentStatus)
		}
	}
}

func TestOriginThatTakesOverAllowsABurstOnlyIfThePublisherHasABudget(t *testing.T) {
	const frameInterval, activationTime = 40 * time.Millisecond, 4 * time.Second
	// Frames before 100 are resent. The rest take 4 s and pay for one keyframe.
	for activate, expectedCount := range map[protocol.Activate]int{
		{}: 8, {SavedThrough: 1, HasKeyframeBudget: true}: 8, {SavedThrough: 1}: 1,
	} {
		r := new(recorder)
		match := NewMatch("origin-0", r)
		encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{}))(t)
		testenv.RequireNoError(t, match.HandleMessage(activationTime, encoder, &activate))
		keyframeCount := 0
		for sequence := uint32(2); sequence <= 202; sequence++ {
			captureTime, kind := time.Duration(sequence)*frameInterval, protocol.T0
			if r.countKeyframeRequests() > 0 {
				kind, keyframeCount, r.sent = protocol.Keyframe, keyframeCount+1, nil
			}
			now := max(captureTime, activationTime)
			testenv.RequireNoError(t, match.HandleMessage(now, encoder, newChunkAt(captureTime, kind, sequence)))
			match.RequestKeyframe(now, protocol.FrameID{Epoch: 3}, true)
		}
		if keyframeCount != expectedCount {
			t.Errorf("%d keyframes after %+v; expected %d", keyframeCount, activate, expectedCount)
		}
	}
}
