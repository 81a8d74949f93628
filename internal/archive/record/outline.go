package record

import "tuvalo.example/spectator/protocol"

// Outline is what is needed of a frame to check its neighbors in the epoch, and its duplicates.
type Outline struct {
	Sequence           uint32                `json:"sequence"`
	Reference          uint32                `json:"reference,omitempty"`
	Kind               protocol.FrameKind    `json:"kind,omitempty"`
	Timestamp          protocol.Microseconds `json:"timestamp_us"`
	PresentationOffset protocol.Microseconds `json:"presentation_offset_us,omitempty"`
	Size               int                   `json:"size"`
}

// NewOutline returns the outline of frame.
func NewOutline(frame *protocol.Frame) Outline {
	return Outline{
		Sequence: frame.Sequence, Reference: frame.Reference, Kind: frame.Kind,
		Timestamp: protocol.ToMicroseconds(frame.Timestamp), Size: len(frame.Payload),
		PresentationOffset: protocol.ToMicroseconds(frame.PresentationOffset),
	}
}
