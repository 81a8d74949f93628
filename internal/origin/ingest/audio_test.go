package ingest

import (
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

var audioConfig = protocol.StreamConfig{Audio: protocol.AudioConfig{Codec: "opus"}, ReorderDepth: 2}

// publishChunks returns the first error of a new encoder that sends chunks.
func publishChunks(t *testing.T, config protocol.StreamConfig, chunks ...*protocol.Chunk) (*Match, *recorder, error) {
	r := new(recorder)
	match := NewMatch("origin-0", r)
	encoder := testenv.Must(match.Connect(0, r, testAssignment, &protocol.Publish{Config: config}))(t)
	err := match.HandleMessage(0, encoder, &protocol.Activate{})
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = match.HandleMessage(0, encoder, chunks[index])
	}
	return match, r, err
}

func withTimes(chunk *protocol.Chunk, timestamp, offset time.Duration) *protocol.Chunk {
	chunk.Timestamp, chunk.PresentationOffset = timestamp, offset
	return chunk
}

func TestTracksHaveSeparateTimestamps(t *testing.T) {
	match, r, err := publishChunks(t, audioConfig, newChunk(protocol.Keyframe, 1, 0),
		withTimes(newChunk(protocol.Audio, 2, 0), 3*time.Second, 0), withTimes(newChunk(protocol.T0, 3, 1), 2*time.Second, time.Millisecond))
	testenv.RequireNoError(t, err)
	if last := match.GetEncoderStatus(0).LastTimestamp.Duration(); !slices.Equal(r.saved, []uint32{1, 2, 3}) || last != 3*time.Second {
		t.Errorf("saved %v with the last timestamp %v; expected all frames, and the audio's timestamp", r.saved, last)
	}
}

func TestFrameOutsideTheTracksIsRefused(t *testing.T) {
	keyframe, audio := newChunk(protocol.Keyframe, 1, 0), newChunk(protocol.Audio, 2, 0)
	for expected, test := range map[string]struct {
		config protocol.StreamConfig
		chunks []*protocol.Chunk
	}{
		"has no audio track":             {protocol.StreamConfig{}, []*protocol.Chunk{keyframe, audio}},
		"has no reorder_depth":           {protocol.StreamConfig{}, []*protocol.Chunk{withTimes(newChunk(protocol.Keyframe, 1, 0), time.Second, 1000)}},
		"first frame must be a keyframe": {audioConfig, []*protocol.Chunk{newChunk(protocol.Audio, 1, 0)}},
		"below the grant's base":         {audioConfig, []*protocol.Chunk{withTimes(newChunk(protocol.Keyframe, 1, 0), time.Second, -1000)}},
		"frame 2, which is audio":        {audioConfig, []*protocol.Chunk{keyframe, audio, newChunk(protocol.T0, 3, 2)}},
		"before the other track's": {audioConfig, []*protocol.Chunk{
			keyframe, withTimes(newChunk(protocol.Audio, 2, 0), time.Minute, 0), newChunk(protocol.T0, 3, 1),
		}},
	} {
		_, _, err := publishChunks(t, test.config, test.chunks...)
		testenv.RequireCode(t, err, protocol.CodeBadFrame)
		testenv.RequireErrorContains(t, err, expected)
	}
}

func TestReconnectionCannotChangeTheTracks(t *testing.T) {
	match, first, _ := publishChunks(t, audioConfig)
	_, err := match.Connect(0, new(recorder), testAssignment, &protocol.Publish{})
	testenv.RequireCode(t, err, protocol.CodeBadRequest)
	testenv.RequireNoError(t, first.refusal)
}
