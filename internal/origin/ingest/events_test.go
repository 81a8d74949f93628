package ingest

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// newEventChunk follows the keyframe of newChunk with sequence 1.
func newEventChunk(sequence uint32, key string) *protocol.Chunk {
	chunk := withTimes(newChunk(protocol.EventFrame, sequence, 0), time.Second, 0)
	event := protocol.TimedEvent{Key: key, Time: chunk.Timestamp, ID: chunk.FrameID}
	chunk.Data = event.EncodePayload(chunk.Timestamp)
	chunk.FrameSize = uint32(len(chunk.Data))
	return chunk
}

func TestEventKeyBeyondTheLimitIsRefusedOnAnyConnectionOfTheEpoch(t *testing.T) {
	chunks := []*protocol.Chunk{newChunk(protocol.Keyframe, 1, 0)}
	for index := range uint32(2 * protocol.MaxEventKeyCount) {
		chunks = append(chunks, newEventChunk(index+2, fmt.Sprint("key-", index%protocol.MaxEventKeyCount)))
	}
	match, r, err := publishChunks(t, protocol.StreamConfig{}, chunks...)
	testenv.RequireNoError(t, err)

	encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{}))(t)
	testenv.RequireNoError(t, match.HandleMessage(0, encoder, &protocol.Activate{}))
	err = match.HandleMessage(0, encoder, newEventChunk(uint32(len(chunks)+1), "another"))
	testenv.RequireCode(t, err, protocol.CodeBadFrame)
	testenv.RequireErrorContains(t, err, "limit of 16 keys")
	if len(r.saved) != len(chunks) || len(r.appended) != len(chunks) {
		t.Errorf("%d frames are saved and %d forwarded; expected %d", len(r.saved), len(r.appended), len(chunks))
	}
}
