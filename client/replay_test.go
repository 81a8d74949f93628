package client

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"tuvalo.example/spectator/protocol"
)

func encodeReplay(announcedFrameCount int) (body []byte) {
	chunk := protocol.Chunk{FrameSize: 3, Data: []byte("abc")}
	chunk.Epoch, chunk.Sequence = 1, 5
	for _, message := range []protocol.Message{
		&protocol.ReplayInfo{Match: "final"}, &protocol.ReplayGap{Epoch: 1, First: 1, Last: 4},
		&protocol.StreamConfig{Epoch: 1}, &chunk, &protocol.ReplayEnd{FrameCount: announcedFrameCount},
	} {
		body = protocol.AppendPrefixed(body, message)
	}
	return body
}

func countReplayedFrames(body []byte) (frameCount int, err error) {
	reader := newReplayReader(io.NopCloser(bytes.NewReader(body)), nil)
	for err = reader.readInfo(); err == nil; {
		if _, err = reader.ReadFrame(); err == nil {
			frameCount++
		}
	}
	return frameCount, err
}

func TestOnlyAWholeReplayEndsWithEOF(t *testing.T) {
	body := encodeReplay(1)
	for size := range len(body) + 1 {
		if _, err := countReplayedFrames(body[:size]); errors.Is(err, io.EOF) != (size == len(body)) {
			t.Fatalf("%d of %d bytes ended with %v", size, len(body), err)
		}
	}
	if _, err := countReplayedFrames(encodeReplay(2)); errors.Is(err, io.EOF) {
		t.Fatal("a replay with fewer frames than its frame_count ended with io.EOF")
	}
}

func FuzzReplayReader(f *testing.F) {
	f.Add(encodeReplay(1))
	f.Fuzz(func(t *testing.T, body []byte) {
		if frameCount, _ := countReplayedFrames(body); frameCount*protocol.ChunkHeaderSize > len(body) {
			t.Fatalf("read %d frames from %d bytes", frameCount, len(body))
		}
	})
}
