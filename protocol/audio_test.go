package protocol

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
)

var aacConfig = AudioConfig{Codec: "mp4a.40.2", SampleRate: 48_000, ChannelCount: 2, Description: "\x11\x90"}

func newAudioChunk() *Chunk {
	header := FrameHeader{FrameID: FrameID{2, 10}, Kind: Audio, Timestamp: 990 * time.Millisecond}
	return &Chunk{FrameHeader: header, FrameSize: 2, Data: []byte{1, 2}}
}

func listTrackMessages() []Message {
	reordered := &Chunk{FrameHeader: newTestFrame(1).FrameHeader, FrameSize: 1, Data: []byte{1}}
	reordered.PresentationOffset = -33 * time.Millisecond
	return []Message{
		newAudioChunk(), reordered, &Backfill{*reordered},
		&StreamConfig{Codec: "vp8", Width: 2, Height: 2, ReorderDepth: 2, Audio: aacConfig},
		&Subscribe{Tracks: []Track{TrackAudio}, AcceptsReordering: true, Cursor: Cursor{Audio: AudioCursor{FrameID{1, 2}, 3}}},
	}
}

func TestAudioAndPresentationOffsetsRoundTrip(t *testing.T) {
	for _, expected := range listTrackMessages() {
		if actual, err := Parse(Append(nil, expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("parsed %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestChunksOfAReorderedFrameFitTheMessageLimit(t *testing.T) {
	frame := newTestFrame(3 * MaxChunkDataSize)
	frame.PresentationOffset = MaxPresentationOffset
	for chunk := range SplitFrame(frame, MaxChunkDataSize) {
		if parsed, err := ParseChunk(AppendChunk(nil, &chunk)); err != nil || parsed.FrameHeader != frame.FrameHeader {
			t.Fatalf("parsed %+v, %v; expected %+v", parsed.FrameHeader, err, frame.FrameHeader)
		}
	}
}

func TestParseChunkNamesTheInvalidFieldOfAnAudioFrame(t *testing.T) {
	for expected, damage := range map[string]func(*Chunk){
		"cannot have reference":           func(c *Chunk) { c.Reference = 1 },
		"cannot have presentation offset": func(c *Chunk) { c.PresentationOffset = time.Millisecond },
		"its chunk 2":                     func(c *Chunk) { c.FrameSize = 3 },
		"has 9000 bytes":                  func(c *Chunk) { c.FrameSize, c.Data = 9000, make([]byte, 9000) },
	} {
		chunk := newAudioChunk()
		damage(chunk)
		if _, err := ParseChunk(AppendChunk(nil, chunk)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v; expected one containing %q", err, expected)
		}
	}
}

func TestValidateNamesTheInvalidAudioField(t *testing.T) {
	for expected, damage := range map[string]func(*AudioConfig){
		"audio codec \"mp3\"":    func(c *AudioConfig) { c.Codec = "mp3" },
		"sample_rate 0":          func(c *AudioConfig) { c.SampleRate = 0 },
		"channel_count 9":        func(c *AudioConfig) { c.ChannelCount = 9 },
		"bitrate_kbps -1":        func(c *AudioConfig) { c.BitrateKbps = -1 },
		"requires a description": func(c *AudioConfig) { c.Description = "" },
	} {
		config := StreamConfig{Codec: "vp8", Width: 2, Height: 2, Audio: aacConfig}
		damage(&config.Audio)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v; expected one containing %q", err, expected)
		}
	}
}

func TestAudioBetweenChunksDoesNotAbandonTheVideoFrame(t *testing.T) {
	frame := newTestFrame(25)
	var assembler Assembler
	var actual Frame
	for chunk := range SplitFrame(frame, 10) {
		if audio, complete, err := assembler.Add(newAudioChunk()); !complete || err != nil || audio.Kind != Audio {
			t.Fatalf("audio frame %+v, complete %v, error %v", audio, complete, err)
		}
		actual, _, _ = assembler.Add(&chunk)
	}
	if !bytes.Equal(actual.Payload, frame.Payload) {
		t.Errorf("payload %v; expected %v", actual.Payload, frame.Payload)
	}
}

func TestCursorKeepsAPositionForEachTrack(t *testing.T) {
	video, audio := &newTestFrame(1).FrameHeader, &newAudioChunk().FrameHeader
	var cursor Cursor
	cursor.Advance(audio)
	if cursor.Precedes(audio) || !cursor.Precedes(video) {
		t.Errorf("cursor %+v must exclude its audio frame, and not the earlier video frame", cursor)
	}
	cursor.Advance(video)
	if cursor.BaseSequence != video.Sequence || cursor.GetNewest() != audio.FrameID {
		t.Errorf("cursor %+v; expected base sequence %d and newest frame %v", cursor, video.Sequence, audio.FrameID)
	}
}
