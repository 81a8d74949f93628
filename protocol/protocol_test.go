package protocol

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
)

func newTestFrame(size int) *Frame {
	payload := make([]byte, size)
	for index := range payload {
		payload[index] = byte(index * 7)
	}
	header := FrameHeader{FrameID: FrameID{2, 9}, Reference: 7, Kind: T0, Timestamp: time.Second, CaptureTime: -time.Millisecond}
	return &Frame{FrameHeader: header, Payload: payload}
}

func listSampleMessages() []Message {
	id := FrameID{Epoch: 3, Sequence: 41}
	return []Message{
		&Chunk{FrameHeader: newTestFrame(1).FrameHeader, FrameSize: 9, Offset: 6, Data: []byte{1, 2, 3}},
		&Backfill{Chunk{FrameHeader: newTestFrame(1).FrameHeader, FrameSize: 9, Data: []byte{1}}},
		&Receipt{ByteCount: 1 << 40, ActivationCount: 3, DeliveredThrough: 9, MissingFirst: 2, MissingLast: 5},
		&Discard{Through: 4},
		&Deadline{Time: time.Second},
		&Ack{ByteCount: 1 << 40, ReceiveTime: time.Hour, Delay: time.Millisecond},
		&Heartbeat{State: StateStarved, Newest: id},
		&Ping{ClientTime: -time.Second},
		&Pong{ClientTime: time.Second, ServerTime: time.Minute, Newest: id},
		&Saved{Epoch: 1, First: 2, Last: 3},
		&KeyframeRequest{After: id},
		&Subscribe{Match: "final", Route: "r", Cursor: Cursor{FrameID: id, BaseSequence: 40, Timestamp: 5}, Paused: true},
		&Accept{Node: "relay-0", State: StateConnecting, Encoder: &EncoderStatus{Epoch: 2}},
		&StreamConfig{Epoch: 1, Codec: "vp8", Width: 2, Height: 2},
		&Delivery{Level: LevelKeyframes, AckIntervalMillis: 100},
		&Pause{},
		&WarmUp{ByteCount: 9},
		&PeerAvailable{},
		&JoinAnswer{Ticket: Ticket{Match: "final", Relays: []Endpoint{{Node: "relay-0"}}}, IsServing: true},
		&Resume{Cursor: Cursor{FrameID: id}},
		&Report{Audience: []Audience{{Relay: "relay-1", ViewerCount: 4}}, Idle: true},
		&End{Last: id},
		&Error{Code: CodeOverloaded, Message: "full"},
		&Publish{Match: "final", Grant: "g"},
		&Activate{SavedThrough: 8},
		&Bitrate{TargetKbps: 900},
		&ReplayInfo{},
		&ReplayGap{},
		&ReplayEnd{},
		&OriginStatus{HasRoots: true, RootsIdle: true, RootsNewest: id},
	}
}

func TestEveryMessageTypeRoundTrips(t *testing.T) {
	messages := listSampleMessages()
	if len(messages) != len(constructors) {
		t.Fatalf("%d samples for %d message types", len(messages), len(constructors))
	}
	for _, expected := range messages {
		if actual, err := Parse(Append(nil, expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("parsed %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestParseRefusesWrongLengths(t *testing.T) {
	for _, message := range listSampleMessages()[2:] {
		encoded := Append(nil, message)
		for _, damaged := range [][]byte{encoded[:len(encoded)-1], append(encoded, 1)} {
			if _, err := Parse(damaged); err == nil {
				t.Errorf("%T with %d instead of %d bytes was accepted", message, len(damaged), len(encoded))
			}
		}
	}
}

func TestParseChunkNamesTheInvalidField(t *testing.T) {
	for expected, damage := range map[string]func(*Chunk){
		"unknown kind":            func(c *Chunk) { c.Kind = EventFrame + 1 },
		"both start at 1":         func(c *Chunk) { c.Epoch = 0 },
		"cannot have reference 7": func(c *Chunk) { c.Kind = Keyframe },
		"cannot have reference 9": func(c *Chunk) { c.Reference = 9 },
		"cannot have reference 0": func(c *Chunk) { c.Reference = 0 },
		"the limit is":            func(c *Chunk) { c.FrameSize = MaxFrameSize + 1 },
		"exceeds frame_size":      func(c *Chunk) { c.Offset = 1<<32 - 1 },
		"out of range":            func(c *Chunk) { c.Timestamp = -time.Second },
		"chunk message has":       func(c *Chunk) { c.Data = nil },
	} {
		chunk := Chunk{FrameHeader: newTestFrame(1).FrameHeader, FrameSize: 2, Data: []byte{1, 2}}
		damage(&chunk)
		if _, err := ParseChunk(AppendChunk(nil, &chunk)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v; expected one containing %q", err, expected)
		}
	}
}

func TestAssemblerDiscardsAnAbandonedFrameAndRefusesAMissingChunk(t *testing.T) {
	frame := newTestFrame(25)
	var chunks []Chunk
	for chunk := range SplitFrame(frame, 10) {
		chunks = append(chunks, chunk)
	}
	var assembler Assembler
	for step, index := range []int{0, 1, 0, 1, 2} {
		actual, complete, err := assembler.Add(&chunks[index])
		if err != nil || complete != (index == 2) || complete && !bytes.Equal(actual.Payload, frame.Payload) {
			t.Fatalf("step %d: complete %v, error %v, payload %v", step, complete, err, actual.Payload)
		}
	}
	_, _, _ = assembler.Add(&chunks[0])
	if _, _, err := assembler.Add(&chunks[2]); err == nil {
		t.Error("a chunk after a missing one was accepted")
	}
}

func FuzzParse(f *testing.F) {
	for _, message := range listSampleMessages() {
		f.Add(Append(nil, message))
	}
	for _, message := range listTrackMessages() {
		f.Add(Append(nil, message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := Parse(data)
		if err != nil {
			return
		}
		encoded := Append(nil, message)
		if _, fixed := message.(binaryMessage); fixed && !bytes.Equal(encoded, data) {
			t.Fatalf("%x was encoded again as %x", data, encoded)
		}
		if _, err := Parse(encoded); err != nil {
			t.Fatalf("%T does not parse after encoding: %v", message, err)
		}
	})
}
