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
	// MaxSequence is the highest sequence of a frame. It leaves room for the sequence after the last.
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

// FrameKind is a frame's role in the L1T2 structure.
type FrameKind uint8

// Frame kinds. Keyframes and T0 frames are the base frames.
const (
	Keyframe FrameKind = iota // no reference
	T0                        // references the previous base frame
	T1                        // references the previous base frame; never referenced
)

// IsBase reports whether later frames may reference a frame of this kind.
func (k FrameKind) IsBase() bool { return k != T1 }

func (k FrameKind) String() string {
	if k > T1 {
		return fmt.Sprintf("FrameKind(%d)", uint8(k))
	}
	return [...]string{"keyframe", "T0", "T1"}[k]
}

// FrameID identifies a frame within a match. Epochs and sequences start at 1, so
// the zero FrameID precedes every frame.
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
	// Reference is the sequence of the latest earlier base frame, or 0 in a keyframe.
	Reference uint32
	Kind      FrameKind
	// Timestamp is the presentation time since the start of the match, in whole
	// microseconds. It strictly increases, across epochs too.
	Timestamp time.Duration
	// CaptureTime is a monotonic clock reading. On the wire it is on the clock of
	// the connection's server; the client translates it.
	CaptureTime time.Duration
}

// Frame is one encoded picture. Its payload is opaque to servers.
type Frame struct {
	FrameHeader
	Payload []byte
}

// Cursor is a subscriber's position. The zero Cursor has received nothing.
type Cursor struct {
	// FrameID is the last frame received whole.
	FrameID
	// BaseSequence is the last base frame that the decoder holds. With 0, delivery
	// continues at a keyframe.
	BaseSequence uint32 `json:"base_sequence"`
	// Timestamp is that of the last frame received. It applies if Epoch is not 0.
	Timestamp Microseconds `json:"timestamp_us"`
}

// Precedes reports whether header is later than the cursor in both identifier
// and timestamp.
func (c Cursor) Precedes(header *FrameHeader) bool {
	return c.Epoch == 0 || header.Compare(c.FrameID) > 0 && header.Timestamp > c.Timestamp.Duration()
}

// CanDecode reports whether a decoder at the cursor holds header's reference.
func (c Cursor) CanDecode(header *FrameHeader) bool {
	return header.Kind == Keyframe || header.Epoch == c.Epoch && header.Reference == c.BaseSequence
}

// Advance moves the cursor past header.
func (c *Cursor) Advance(header *FrameHeader) {
	c.FrameID, c.Timestamp, c.BaseSequence = header.FrameID, ToMicroseconds(header.Timestamp), header.Reference
	if header.Kind.IsBase() {
		c.BaseSequence = header.Sequence
	}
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
