// Package framepattern describes the frames of real encoders to simulations.
package framepattern

import "tuvalo.example/spectator/protocol"

// Frame describes one delta frame.
type Frame struct {
	Kind protocol.FrameKind
	// SizeRatio is relative to the mean delta frame.
	SizeRatio float64
	// OffsetFrameCount is the presentation offset in frame intervals.
	OffsetFrameCount int
}

// ReorderDepth is that of GetReorderedFrame.
const ReorderDepth = 2

// GetReorderedFrame returns the frame gopIndex frames after a keyframe in x264's default decode order:
// a P-frame, a reference B-frame and two other B-frames, which have 18% of the bytes.
func GetReorderedFrame(gopIndex int) Frame {
	pattern := [...]Frame{{protocol.T0, 2.4, 5}, {protocol.T0, 0.9, 2}, {protocol.T1, 0.35, 0}, {protocol.T1, 0.35, 1}}
	return pattern[(gopIndex-1)%len(pattern)]
}
