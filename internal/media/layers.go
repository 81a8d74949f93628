package media

import (
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const (
	noMiddleLayerWarning = "the input was declared to have three temporal layers, but has no middle layer that can be dropped"
	// patternLength is the number of frames from one base frame of L1T3 to the next.
	patternLength = 4
)

// layerClassifier finds the layers of a stream that is declared to be L1T3, whose pattern is T0, T2, T1, T2.
// A reference that does not fit the pattern stays in the base layer, which is always safe.
type layerClassifier struct {
	// previousKinds has the latest frame first.
	previousKinds [2]protocol.FrameKind
	// lacksMiddleLayer is true after a GOP that was long enough for T1 frames and had none.
	lacksMiddleLayer, hasMiddleLayer bool
	gopLength                        int
}

func (c *layerClassifier) classifyFrame(frame *codec.Frame) protocol.FrameKind {
	kind := frame.Kind
	switch {
	case kind == protocol.Keyframe:
		c.lacksMiddleLayer, c.gopLength = !c.hasMiddleLayer && c.gopLength >= patternLength, 0
	case kind == protocol.T1:
		kind = protocol.T2
	case frame.SparesBaseLayer && !frame.IsHidden && c.previousKinds[0] == protocol.T2 && c.previousKinds[1].IsBase():
		kind, c.hasMiddleLayer = protocol.T1, true
	}
	c.previousKinds, c.gopLength = [...]protocol.FrameKind{kind, c.previousKinds[0]}, c.gopLength+1
	return kind
}
