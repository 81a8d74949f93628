// Package codec derives each frame's temporal layer and a stream's configuration
// from H.264, VP8, VP9 and AV1 bitstreams.
package codec

import (
	"errors"
	"strings"

	"tuvalo.example/spectator/protocol"
)

// ErrUnsupported marks input that may be valid video but cannot be published.
var ErrUnsupported = errors.New("unsupported input")

// Name identifies a codec.
type Name string

// The codecs that can be published.
const (
	H264 Name = "H.264"
	VP8  Name = "VP8"
	VP9  Name = "VP9"
	AV1  Name = "AV1"
)

// Frame is what a bitstream says about one packet.
type Frame struct {
	// Kind is T1 only if no later picture depends on the frame.
	Kind protocol.FrameKind
	// SparesBaseLayer is true for a T0 frame that is T1 if the stream is known to be L1T3. The bitstream does not
	// prove that: it shows only that the frame leaves the state unchanged on which that mode's base layer depends.
	SparesBaseLayer bool
	// Payload is the packet with the headers that a viewer lacks who joined at the
	// latest keyframe, and without filler. It is nil if the packet has only headers.
	Payload []byte
	// IsHidden is true for a reference frame that is not displayed.
	IsHidden bool
	// IsRecoveryPoint is true if the encoder offers the frame for joining in place of a keyframe.
	IsRecoveryPoint bool
	// Order sorts the frames from one keyframe to the next by presentation. It is 0 if that is their decode order.
	Order int
	// IsBidirectional is true for an H.264 B-frame.
	IsBidirectional bool
	// Sequence is set in a keyframe.
	Sequence Sequence
}

// Sequence describes the frames from one keyframe to the next.
type Sequence struct {
	// Codec is a WebCodecs codec string.
	Codec         string
	Width, Height int
	Color         Color
	// IsAnamorphic is true if the bitstream declares pixels that are not square.
	IsAnamorphic bool
	// FrameRate is 0 if the bitstream has none.
	FrameRate float64
	// ReorderDepth is that of protocol.StreamConfig. Unless CanReorder is false, it may be unknown or wrong.
	ReorderDepth               int
	CanReorder, IsDepthUnknown bool
}

// Parser follows one stream. A packet is an access unit in Annex B form for H.264, a
// temporal unit for AV1, and otherwise one frame or superframe. It must not be empty.
type Parser interface {
	ParseFrame(packet []byte) (Frame, error)
}

// NewParser returns a Parser that can start at any packet.
func NewParser(name Name) Parser {
	return map[Name]Parser{H264: &h264Parser{}, VP8: &vp8Parser{}, VP9: &vp9Parser{}, AV1: &av1Parser{}}[name]
}

// FindName returns the codec of a WebCodecs codec string, or "" for any other.
func FindName(codecString string) Name {
	family, _, _ := strings.Cut(codecString, ".")
	return namesByFamily[family]
}

var namesByFamily = map[string]Name{"avc1": H264, "avc3": H264, "vp8": VP8, "vp09": VP9, "av01": AV1}
