package codec

import (
	"errors"
	"fmt"

	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/vp9"

	"tuvalo.example/spectator/protocol"
)

// vp9LevelFrameRate selects the level in the codec string. The bitstream has neither.
const vp9LevelFrameRate = 30

// vp9Parser finds T1 frames only in an error-resilient stream. Any other frame inherits
// motion vectors and probabilities from its predecessor, even if that is no reference.
type vp9Parser struct {
	inheritsState bool // an inter frame was not error-resilient
	hasT1         bool // since the latest keyframe
}

func (p *vp9Parser) ParseFrame(packet []byte) (Frame, error) {
	header, err := vp9.ParseFrameHeader(packet)
	if err != nil {
		return Frame{}, fmt.Errorf("VP9 frame of %d bytes is corrupt: %w", len(packet), err)
	}
	const superframeMask, superframeMarker, frameCountMask = 0xe0, 0xc0, 7
	lastByte := packet[len(packet)-1]
	hasSeveralFrames := lastByte&superframeMask == superframeMarker && lastByte&frameCountMask != 0
	isOneFrame := !header.ShowExistingFrame && !hasSeveralFrames
	frame := Frame{Kind: protocol.T0, Payload: packet, IsHidden: isOneFrame && !header.ShowFrame}
	switch {
	case header.KeyFrame:
		frame.Kind, frame.Sequence, p.hasT1 = protocol.Keyframe, describeVP9Keyframe(header), false
	case header.ShowExistingFrame:
	case !header.ErrorResilient:
		p.inheritsState = true
		if p.hasT1 {
			return Frame{}, errors.New("the VP9 stream is no longer error-resilient, " +
				"so this frame depends on a droppable one")
		}
	case isOneFrame && header.ShowFrame && !p.inheritsState:
		const baseSlotFlag = 1
		refreshFlags := readVP9RefreshFlags(packet, header.Profile)
		if refreshFlags == 0 {
			frame.Kind, p.hasT1 = protocol.T1, true
		}
		frame.SparesBaseLayer = refreshFlags != 0 && refreshFlags&baseSlotFlag == 0
	}
	return frame, nil
}

// readVP9RefreshFlags returns refresh_frame_flags of a shown, error-resilient inter frame.
func readVP9RefreshFlags(packet []byte, profile byte) uint {
	fields := bits.NewReaderFromSlice(packet)
	fields.Read(8 + int(profile/3)) // profile 3 has a reserved bit
	return fields.Read(8)
}

func describeVP9Keyframe(header *vp9.Header) Sequence {
	_, _, matrix := header.CICP() // color_space names only a matrix
	level := vp9.Level(header.Width, header.Height, vp9LevelFrameRate)
	return Sequence{
		Codec: fmt.Sprintf("vp09.%02d.%02d.%02d", header.Profile, level, header.BitDepth),
		Width: int(header.Width), Height: int(header.Height),
		Color: NewColor(UnspecifiedColor, UnspecifiedColor, int(matrix), header.ColorRange),
	}
}
