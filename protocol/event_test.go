package protocol

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func newEventFrame(sequence uint32, event TimedEvent) *Frame {
	header := FrameHeader{FrameID: FrameID{Epoch: event.ID.Epoch, Sequence: sequence}, Kind: EventFrame, Timestamp: time.Hour}
	return &Frame{FrameHeader: header, Payload: event.EncodePayload(header.Timestamp)}
}

func TestEventChunksAreValidated(t *testing.T) {
	id := FrameID{Epoch: 1, Sequence: 9}
	for name, test := range map[string]struct {
		event   TimedEvent
		isValid bool
	}{
		"largest":           {TimedEvent{ID: id, Key: strings.Repeat("k", 64), Data: strings.Repeat("d", 1024)}, true},
		"repeat":            {TimedEvent{ID: FrameID{1, 2}, PreviousSequence: 5, Key: "é"}, true},
		"no key":            {TimedEvent{ID: id}, false},
		"long key":          {TimedEvent{ID: id, Key: strings.Repeat("k", 65)}, false},
		"long data":         {TimedEvent{ID: id, Key: "k", Data: strings.Repeat("d", 1025)}, false},
		"binary data":       {TimedEvent{ID: id, Key: "k", Data: "\xff"}, false},
		"negative time":     {TimedEvent{ID: id, Key: "k", Time: -time.Second}, false},
		"later ID":          {TimedEvent{ID: FrameID{1, 10}, Key: "k"}, false},
		"repeat of itself":  {TimedEvent{ID: id, PreviousSequence: 9, Key: "k"}, false},
		"repeat of nothing": {TimedEvent{ID: FrameID{1, 2}, Key: "k"}, false},
	} {
		frame := newEventFrame(id.Sequence, test.event)
		for chunk := range SplitFrame(frame, 1) {
			if _, err := ParseChunk(AppendChunk(nil, &chunk)); (err == nil) != test.isValid {
				t.Errorf("%s: the error is %v", name, err)
			}
		}
		if parsed, _ := ParseEvent(frame); test.isValid && parsed != test.event {
			t.Errorf("%s: parsed %+v", name, parsed)
		}
	}
}

func TestEventFilterPassesOnlyNewerEvents(t *testing.T) {
	var filter EventFilter
	for index, step := range []struct {
		key      string
		id       FrameID
		expected bool
	}{{"a", FrameID{1, 5}, true}, {"a", FrameID{1, 5}, false}, {"b", FrameID{1, 2}, true}, {"a", FrameID{1, 3}, false}, {"a", FrameID{2, 2}, true}} {
		frame := newEventFrame(9, TimedEvent{Key: step.key, ID: step.id, PreviousSequence: step.id.Sequence})
		if filter.PassFrame(frame) != step.expected {
			t.Errorf("step %d: expected %t", index, step.expected)
		}
	}
}

func FuzzParseEvent(f *testing.F) {
	f.Add(newEventFrame(9, TimedEvent{ID: FrameID{1, 9}, Key: "score", Data: "1:0"}).Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := newEventFrame(9, TimedEvent{})
		frame.Payload = payload
		if event, err := ParseEvent(frame); err == nil && !bytes.Equal(event.EncodePayload(frame.Timestamp), payload) {
			t.Errorf("%+v does not encode to %x", event, payload)
		}
	})
}
