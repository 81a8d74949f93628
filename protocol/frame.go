// Package protocol defines the frames, WebSocket messages and HTTP bodies of the
// spectator service. protocol/README.md is the specification.
package protocol

import (
	"cmp"
	"fmt"
	"regexp"
	"time"
)

const (
	// Subprotocol is the WebSocket subprotocol that names this protocol version.
	Subprotocol = "tuvalo.v1"
	// PriorityALPN in a ClientHello asks an overloaded coordinator to serve the connection
	// before those of viewers. No server selects it.
	PriorityALPN = "tuvalo-priority"
	// SubscribePath is the WebSocket path for viewers and child relays.
	SubscribePath = "/v1/subscribe"
	// PublishPath is the WebSocket path for encoders.
	PublishPath = "/v1/publish"

	// MaxFrameAge is the age after capture beyond which a frame is not presented.
	MaxFrameAge = 2 * time.Second
	// HeartbeatInterval is the longest that a server stays silent on a connection
	// that is not paused. It may be twice that while a slow link still carries its last write.
	HeartbeatInterval = 100 * time.Millisecond
	// StandbyHeartbeatInterval replaces HeartbeatInterval on a publisher's
	// connection that is not active.
	StandbyHeartbeatInterval = 500 * time.Millisecond
	// MaxTime bounds every timestamp and clock reading. It keeps them exact in
	// JavaScript, and their sums within time.Duration.
	MaxTime = maxWireTime * time.Microsecond
	// MaxSequence is the highest sequence of a frame. It leaves space for the sequence after the last.
	MaxSequence uint32 = 1<<32 - 2
	// MinKeyframeSpacing is the least time between two requested keyframes of a match.
	MinKeyframeSpacing = 500 * time.Millisecond
	// MaxFrameSize is the largest frame payload in bytes.
	MaxFrameSize = 2 << 20
)

// Microseconds is the wire unit of timestamps and clock readings.
type Microseconds int64

// ToMicroseconds truncates duration to the wire unit.
func ToMicroseconds(duration time.Duration) Microseconds {
	return Microseconds(duration.Microseconds())
}

// Duration converts m to a time.Duration.
func (m Microseconds) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// FrameKind is a frame's track and, for video, its temporal layer.
type FrameKind uint8

// Frame kinds. Keyframes and T0 frames are the base frames.
const (
	Keyframe   FrameKind = iota // no reference
	T0                          // references the previous base frame
	T1                          // references the previous base frame; referenced only by a T2 frame
	T2                          // references the previous picture; requires StreamConfig.LayerCount 3
	Audio                       // one Opus or AAC packet; no reference, and never referenced
	EventFrame                  // a TimedEvent. Its Timestamp is that of the latest earlier video frame.
)

// IsVideo reports whether a frame of this kind is a picture.
func (k FrameKind) IsVideo() bool { return k <= T2 }

// IsValid reports whether k is one of the kinds of this package.
func (k FrameKind) IsValid() bool { return k <= EventFrame }

// HasReference reports whether a frame of this kind depends on an earlier one.
func (k FrameKind) HasReference() bool { return k.IsVideo() && k != Keyframe }

// IsBase reports whether a frame of this kind is in the base layer, on which the rest of its GOP depends.
func (k FrameKind) IsBase() bool { return k <= T0 }

func (k FrameKind) String() string {
	if !k.IsValid() {
		return fmt.Sprintf("FrameKind(%d)", uint8(k))
	}
	return [...]string{"keyframe", "T0", "T1", "T2", "audio", "event"}[k]
}

// FrameID identifies a frame within a match. Epochs and sequences start at 1, so
// the zero FrameID precedes every frame. All tracks of an epoch share its sequences.
type FrameID struct {
	Epoch    uint32 `json:"epoch"`
	Sequence uint32 `json:"sequence"`
}

// Compare orders identifiers by epoch, then by sequence.
func (id FrameID) Compare(other FrameID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Sequence, other.Sequence))
}

// FrameHeader is everything that servers know about a frame.
type FrameHeader struct {
	FrameID
	// Reference is the sequence of the latest earlier base frame, of the previous picture in a T2 frame, or 0 in a frame of another kind than T0 and T1.
	Reference uint32
	Kind      FrameKind
	// Timestamp is the decode time since the start of the match, in whole
	// microseconds. It strictly increases within the video and the audio, across epochs too.
	Timestamp time.Duration
	// PresentationOffset is the presentation time minus Timestamp, in whole microseconds.
	// It is 0 for audio and events, and unless the epoch has a StreamConfig.ReorderDepth.
	PresentationOffset time.Duration
	// CaptureTime is a monotonic clock reading. On the wire it is on the clock of
	// the connection's server; the client translates it.
	CaptureTime time.Duration
}

// GetPresentationTime returns when the frame is presented, since the start of the match.
func (h *FrameHeader) GetPresentationTime() time.Duration { return h.Timestamp + h.PresentationOffset }

// Frame is one encoded picture, audio packet or event.
type Frame struct {
	FrameHeader
	Payload []byte
}

// Cursor is a subscriber's position. The zero Cursor has received nothing.
type Cursor struct {
	// FrameID is the last video frame received whole.
	FrameID
	// BaseSequence is the last base frame that the decoder holds. With 0, delivery
	// continues at a keyframe.
	BaseSequence uint32 `json:"base_sequence"`
	// Timestamp is that of the last video frame received. It applies if Epoch is not 0.
	Timestamp Microseconds `json:"timestamp_us"`
	Audio     AudioCursor  `json:"audio,omitzero"`
	// Event is the last event frame received, or zero.
	Event FrameID `json:"event,omitzero"`
}

// Precedes reports whether header is later than the cursor's position in its track, in both
// identifier and timestamp, and in no earlier epoch than another track.
func (c Cursor) Precedes(header *FrameHeader) bool {
	if header.Epoch < max(c.Epoch, c.Audio.Epoch, c.Event.Epoch) {
		return false
	}
	if header.Kind == EventFrame {
		return header.Compare(c.Event) > 0
	}
	if header.Kind == Audio {
		return c.Audio.Epoch == 0 || header.Compare(c.Audio.FrameID) > 0 && header.Timestamp > c.Audio.Timestamp.Duration()
	}
	return c.Epoch == 0 || header.Compare(c.FrameID) > 0 && header.Timestamp > c.Timestamp.Duration()
}

// CanDecode reports whether a decoder at the cursor holds header's reference.
func (c Cursor) CanDecode(header *FrameHeader) bool {
	return !header.Kind.HasReference() ||
		header.Epoch == c.Epoch && c.BaseSequence != 0 && header.Reference == c.GetReference(header.Kind)
}

// GetReference returns the Reference of a frame of kind that follows the cursor without a gap.
func (c Cursor) GetReference(kind FrameKind) uint32 {
	switch kind {
	case T0, T1:
		return c.BaseSequence
	case T2:
		return c.Sequence
	}
	return 0
}

// GetNewest returns the latest frame received in any track.
func (c Cursor) GetNewest() FrameID {
	newest := c.FrameID
	if c.Audio.Compare(newest) > 0 {
		newest = c.Audio.FrameID
	}
	if c.Event.Compare(newest) > 0 {
		return c.Event
	}
	return newest
}

// Advance moves the cursor past header, in its track.
func (c *Cursor) Advance(header *FrameHeader) {
	if header.Kind == EventFrame {
		c.Event = header.FrameID
		return
	}
	if header.Kind == Audio {
		c.Audio = AudioCursor{FrameID: header.FrameID, Timestamp: ToMicroseconds(header.Timestamp)}
		return
	}
	switch {
	case header.Kind.IsBase():
		c.BaseSequence = header.Sequence
	case header.Kind == T1:
		c.BaseSequence = header.Reference
	case header.Epoch != c.Epoch: // a child relay may start at any frame
		c.BaseSequence = 0
	}
	c.FrameID, c.Timestamp = header.FrameID, ToMicroseconds(header.Timestamp)
}

var matchIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)

// ValidateMatchID returns a CodeBadRequest error unless id is a legal match identifier.
func ValidateMatchID(id string) error {
	if !matchIDPattern.MatchString(id) {
		return Errorf(CodeBadRequest,
			"match ID %.140q must be 1 to 128 letters, digits, '.', '_' or '-', starting with a letter or digit", id)
	}
	return nil
}
