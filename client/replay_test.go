package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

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

func TestReplayWithAudioResumesAtItsLastPictureWithoutADuplicate(t *testing.T) {
	headers := []protocol.FrameHeader{
		{Kind: protocol.Keyframe, Timestamp: time.Second}, {Kind: protocol.Audio, Timestamp: 1500 * time.Millisecond},
		{Kind: protocol.T0, Reference: 1, Timestamp: 1100 * time.Millisecond}, {Kind: protocol.Audio, Timestamp: 1520 * time.Millisecond},
	}
	openBody := func(frameCount int) io.ReadCloser {
		body := protocol.AppendPrefixed(nil, &protocol.ReplayInfo{})
		for index, header := range headers[:frameCount] {
			header.Epoch, header.Sequence = 1, uint32(index+1)
			body = protocol.AppendPrefixed(body, &protocol.Chunk{FrameHeader: header, FrameSize: 1, Data: []byte{1}})
		}
		if frameCount == len(headers) {
			body = protocol.AppendPrefixed(body, &protocol.ReplayEnd{FrameCount: frameCount})
		}
		return io.NopCloser(bytes.NewReader(body))
	}
	var starts []time.Duration
	reader := newReplayReader(openBody(2), nil)
	reader.relayCount, reader.openBody = 1, func(from time.Duration) (io.ReadCloser, error) {
		starts = append(starts, from)
		return openBody(2 + len(starts)), nil
	}
	var sequences []uint32
	frame, err := reader.ReadFrame()
	for ; err == nil; frame, err = reader.ReadFrame() {
		sequences = append(sequences, frame.Sequence)
	}
	if actual := fmt.Sprint(sequences, starts, err); actual != "[1 2 3 4] [1s 1.1s] EOF" {
		t.Errorf("the sequences, the starts of the later bodies and the result are %s", actual)
	}
}
