// Package isobmff packages frames as MP4 files and fragmented MP4 segments. It
// changes their framing, and never their pictures.
package isobmff

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/Eyevinn/mp4ff/vp9"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const (
	// ticksPerSecond keeps the protocol's timestamps exact.
	ticksPerSecond = 1_000_000
	// DefaultFrameDuration is that of a frame without a neighbor.
	DefaultFrameDuration = 33333 * time.Microsecond
)

// EstimateEnd returns when the last of frameCount consecutive frames ends, if it lasts as long as their mean.
func EstimateEnd(firstTimestamp, lastTimestamp time.Duration, frameCount int) time.Duration {
	if frameCount < 2 {
		return lastTimestamp + DefaultFrameDuration
	}
	return lastTimestamp + ((lastTimestamp - firstTimestamp) / time.Duration(frameCount-1)).Round(time.Microsecond)
}

// describeTrack sets the sample entry of track from the payload of a keyframe.
func describeTrack(track *mp4.TrakBox, config protocol.StreamConfig, keyframe []byte) (err error) {
	width, height := uint16(config.Width), uint16(config.Height)
	color := &mp4.ColrBox{ColorType: "nclx", FullRangeFlag: config.ColorSpace.FullRange}
	primaries, transfer, matrix := codec.Color(config.ColorSpace).GetCodePoints()
	color.ColorPrimaries, color.TransferCharacteristics, color.MatrixCoefficients = primaries, transfer, matrix
	switch codec.FindName(config.Codec) {
	case codec.H264:
		if sequenceSets, pictureSets := avc.GetParameterSetsFromByteStream(keyframe); len(sequenceSets) == 0 {
			err = errors.New("it has no SPS")
		} else {
			err = track.SetAVCDescriptor("avc1", sequenceSets, pictureSets, true)
		}
	case codec.VP8:
		err = track.SetVPxDescriptor("vp08", newVPxConfiguration(color), width, height)
	case codec.VP9:
		var header *vp9.Header
		header, err = vp9.ParseFrameHeader(keyframe)
		if err == nil {
			configuration := newVPxConfiguration(color)
			configuration.Profile, configuration.BitDepth = header.Profile, header.BitDepth
			configuration.ChromaSubsampling = header.VpcCChromaSubsampling()
			configuration.Level = vp9.Level(header.Width, header.Height, 1/DefaultFrameDuration.Seconds())
			err = track.SetVPxDescriptor("vp09", configuration, width, height)
		}
	case codec.AV1:
		var configuration *mp4.Av1CBox
		configuration, err = newAV1Configuration(keyframe)
		if err == nil {
			err = track.SetAV1Descriptor("av01", configuration, width, height)
		}
	default:
		return protocol.Errorf(protocol.CodeBadRequest,
			"codec %q has no MP4 format; H.264, VP9 and AV1 do", config.Codec)
	}
	if err != nil {
		return protocol.Errorf(protocol.CodeBadFrame,
			"a keyframe of epoch %d is not valid %s: %v", config.Epoch, config.Codec, err)
	}
	if config.ColorSpace != (protocol.ColorSpace{}) {
		track.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4.VisualSampleEntryBox).AddChild(color)
	}
	describeDisplay(track, config.Display)
	return nil
}

func describeDisplay(track *mp4.TrakBox, display protocol.Display) {
	header, entry := track.Tkhd, track.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4.VisualSampleEntryBox)
	if aspect := display.PixelAspect; aspect != [2]uint16{} {
		entry.AddChild(&mp4.PaspBox{HSpacing: uint32(aspect[0]), VSpacing: uint32(aspect[1])})
		header.Width = mp4.Fixed32(min(uint64(header.Width)*uint64(aspect[0])/uint64(aspect[1]), math.MaxInt32))
	}
	// The translation moves the rotated picture back to the origin.
	matrix, width, height := display.GetMatrix(), int32(header.Width), int32(header.Height)
	a, b, c, d := int32(matrix[0]), int32(matrix[1]), int32(matrix[2]), int32(matrix[3])
	x, y := -min(a, 0)*width-min(c, 0)*height, -min(b, 0)*width-min(d, 0)*height
	header.Matrix = [9]int32{a << 16, b << 16, 0, c << 16, d << 16, 0, x, y, 1 << 30}
}

func newVPxConfiguration(color *mp4.ColrBox) *mp4.VppCBox {
	configuration := &mp4.VppCBox{
		Version: 1, BitDepth: 8, ColourPrimaries: byte(color.ColorPrimaries),
		TransferCharacteristics: byte(color.TransferCharacteristics),
		MatrixCoefficients:      byte(color.MatrixCoefficients),
	}
	if color.FullRangeFlag {
		configuration.VideoFullRangeFlag = 1
	}
	return configuration
}

func newAV1Configuration(keyframe []byte) (*mp4.Av1CBox, error) {
	units, err := av1.SplitOBUs(keyframe)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(units, func(unit av1.OBU) bool { return unit.Header.Type == av1.OBUSequenceHeader })
	if index < 0 {
		return nil, errors.New("it has no sequence header")
	}
	header, err := av1.ParseSequenceHeader(units[index].Payload)
	if err != nil {
		return nil, fmt.Errorf("sequence header: %w", err)
	}
	return &mp4.Av1CBox{CodecConfRec: av1.CodecConfRecFromSequenceHeader(header, units[index].Encode())}, nil
}
