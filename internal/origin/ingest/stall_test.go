package ingest

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestOnlyAnEncoderWithoutVideoCanBeReplaced(t *testing.T) {
	newHeartbeat := func(sequence uint32) protocol.Message {
		return &protocol.Heartbeat{Newest: protocol.FrameID{Epoch: 2, Sequence: sequence}}
	}
	newPartialChunk := func(sequence, offset uint32) *protocol.Chunk {
		chunk := newChunk(protocol.T0, sequence, 9)
		chunk.FrameSize, chunk.Offset = 1000, offset
		return chunk
	}
	for name, test := range map[string]struct {
		getMessage             func(index uint32) protocol.Message
		isPublishing, isSilent bool
	}{
		"a hung encoder": {func(uint32) protocol.Message { return newHeartbeat(9) }, false, true},
		"frames on the other origin": {
			func(index uint32) protocol.Message { return newHeartbeat(10 + index) }, true, false,
		},
		"one frame on a slow uplink": {
			func(index uint32) protocol.Message { return newPartialChunk(10, index) }, true, false,
		},
		"backfill on a slow uplink": {
			func(index uint32) protocol.Message { return &protocol.Backfill{Chunk: *newPartialChunk(10, index)} }, true, false,
		},
		"an End that waits for the archive": {func(index uint32) protocol.Message {
			if index == 0 {
				return &protocol.End{Last: protocol.FrameID{Epoch: 2, Sequence: 9}}
			}
			return newHeartbeat(9)
		}, true, true},
	} {
		match, encoder, _ := activateMidGOP(t)
		encoder.usesBackfill = true
		for index := range uint32(25) {
			now := time.Duration(index) * 200 * time.Millisecond
			testenv.RequireNoError(t, match.HandleMessage(now, encoder, test.getMessage(index)))
			isPublishing, isSilent := match.GetEncoderStatus(now).Publishing, match.IsSilent(now)
			hasTimedOut := now >= protocol.StallTimeout
			if isPublishing != (test.isPublishing || !hasTimedOut) || isSilent != (test.isSilent && hasTimedOut) {
				t.Errorf("%s: isPublishing = %v and isSilent = %v at %v", name, isPublishing, isSilent, now)
			}
		}
	}
}

func TestReconnectionDoesNotHideAStall(t *testing.T) {
	match, _, r := activateMidGOP(t)
	assignment := testAssignment
	for _, isNewEpoch := range []bool{false, true} {
		testenv.Must(match.Connect(protocol.StallTimeout, r, assignment, &protocol.Publish{}))(t)
		if isPublishing := match.GetEncoderStatus(protocol.StallTimeout).Publishing; isPublishing != isNewEpoch {
			t.Errorf("isPublishing = %v after a connection of epoch %d", isPublishing, assignment.Epoch)
		}
		assignment.Epoch++
	}
}
