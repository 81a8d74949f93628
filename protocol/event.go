package protocol

import (
	"encoding/binary"
	"time"
	"unicode/utf8"
)

const (
	// MaxEventDataSize is the longest TimedEvent.Data in bytes.
	MaxEventDataSize = 1024
	// MaxEventKeySize is the longest TimedEvent.Key in bytes.
	MaxEventKeySize = 64
	// MaxEventKeyCount is the most keys that one publisher may use.
	MaxEventKeyCount = 16
	// MaxEventRate is the highest sustained rate of new events, per second.
	MaxEventRate = 10
	// MaxEventBurst is the most new events that may be written at once.
	MaxEventBurst = 32
	// MaxEventFrameRate is the highest sustained rate of event frames, repeats included, per second.
	MaxEventFrameRate = 50

	eventHeaderSize = 17
)

// TimedEvent is a short text on the match's timeline, such as a score. It is the payload of an EventFrame:
//
//	time_offset i64 | first_sequence u32 | previous_sequence u32 | key_length u8 | key | data
//
// A publisher repeats the latest event of each key after each keyframe, so a replay or a live stream
// that starts there has them all.
type TimedEvent struct {
	// Key names what the event updates. Key and Data are UTF-8.
	Key, Data string
	// Time is the presentation time from which on the event applies. On the wire it is relative to the frame's Timestamp.
	Time time.Duration
	// ID is the first frame that carried the event.
	ID FrameID
	// PreviousSequence is the latest earlier frame that carried the event, or 0.
	PreviousSequence uint32
}

// Validate returns a CodeBadFrame error if Key, Data or Time is illegal.
func (e *TimedEvent) Validate() error {
	switch {
	case len(e.Key) == 0 || len(e.Key) > MaxEventKeySize || !utf8.ValidString(e.Key):
		return Errorf(CodeBadFrame, "event key %.80q must be 1 to %d bytes of UTF-8", e.Key, MaxEventKeySize)
	case len(e.Data) > MaxEventDataSize || !utf8.ValidString(e.Data):
		return Errorf(CodeBadFrame, "the data of event %q has %d bytes; expected at most %d bytes of UTF-8",
			e.Key, len(e.Data), MaxEventDataSize)
	case e.Time < 0 || e.Time > MaxTime:
		return Errorf(CodeBadFrame, "the time of event %q is negative or above %v", e.Key, MaxTime)
	}
	return nil
}

// EncodePayload returns the payload of a frame with timestamp that carries e.
func (e *TimedEvent) EncodePayload(timestamp time.Duration) []byte {
	payload := appendTime(make([]byte, 0, eventHeaderSize+len(e.Key)+len(e.Data)), e.Time-timestamp)
	payload = binary.BigEndian.AppendUint32(payload, e.ID.Sequence)
	payload = binary.BigEndian.AppendUint32(payload, e.PreviousSequence)
	return append(append(append(payload, byte(len(e.Key))), e.Key...), e.Data...)
}

// ParseEvent decodes and validates a frame of kind EventFrame.
func ParseEvent(frame *Frame) (TimedEvent, error) {
	payload, keyEnd := frame.Payload, eventHeaderSize
	if len(payload) >= eventHeaderSize {
		keyEnd += int(payload[eventHeaderSize-1])
	}
	if frame.Kind != EventFrame || len(payload) < keyEnd {
		return TimedEvent{}, Errorf(CodeBadFrame, "frame %d of kind %v and %d bytes has no complete event",
			frame.Sequence, frame.Kind, len(payload))
	}
	fields := fieldReader{data: payload}
	offset, first, previous := fields.readTime(), fields.readUint32(), fields.readUint32()
	isOriginal, isRepeat := previous == 0 && first == frame.Sequence, 0 < first && first <= previous && previous < frame.Sequence
	switch {
	case fields.timeOutOfRange:
		return TimedEvent{}, Errorf(CodeBadFrame, "event frame %d has a time_offset out of range", frame.Sequence)
	case !isOriginal && !isRepeat:
		return TimedEvent{}, Errorf(CodeBadFrame, "event frame %d cannot have first_sequence %d and previous_sequence %d",
			frame.Sequence, first, previous)
	}
	event := TimedEvent{
		Key: string(payload[eventHeaderSize:keyEnd]), Data: string(payload[keyEnd:]), Time: frame.Timestamp + offset,
		ID: FrameID{Epoch: frame.Epoch, Sequence: first}, PreviousSequence: previous,
	}
	return event, event.Validate()
}

// EventFilter passes each event once, and none that is older than a passed event of its key. The zero value is ready to use.
type EventFilter struct {
	latest map[string]FrameID
}

// maxFilterKeyCount bounds an EventFilter through any number of epochs.
const maxFilterKeyCount = 16 * MaxEventKeyCount

// PassFrame reports whether a receiver should deliver frame. It passes every frame that is not an EventFrame.
func (f *EventFilter) PassFrame(frame *Frame) bool {
	if frame.Kind != EventFrame {
		return true
	}
	event, err := ParseEvent(frame)
	if err != nil || event.ID.Compare(f.latest[event.Key]) <= 0 {
		return false
	}
	if f.latest == nil || len(f.latest) == maxFilterKeyCount {
		f.latest = map[string]FrameID{}
	}
	f.latest[event.Key] = event.ID
	return true
}
