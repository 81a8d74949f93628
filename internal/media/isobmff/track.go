// Package isobmff packages frames as MP4 files and fragmented MP4 segments. It
// changes their framing, and never their pictures or sounds.
package isobmff

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/av1"
	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/Eyevinn/mp4ff/vp8"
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
	if frameCount < 2 || lastTimestamp == firstTimestamp { // events have the timestamp of a picture
		return lastTimestamp + DefaultFrameDuration
	}
	return lastTimestamp + ((lastTimestamp - firstTimestamp) / time.Duration(frameCount-1)).Round(time.Microsecond)
}

func getVisualEntry(track *mp4.TrakBox) *mp4.VisualSampleEntryBox {
	return track.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4.VisualSampleEntryBox)
}

// describeTrack sets the sample entry of track from the payload of a keyframe. The entry permits
// later keyframes to have other parameter sets. frameRate determines the level of VP9, whose bitstream has none.
func describeTrack(track *mp4.TrakBox, config protocol.StreamConfig, keyframe []byte, frameRate float64) (err error) {
	color := &mp4.ColrBox{ColorType: "nclx", FullRangeFlag: config.ColorSpace.FullRange}
	primaries, transfer, matrix := codec.Color(config.ColorSpace).GetCodePoints()
	color.ColorPrimaries, color.TransferCharacteristics, color.MatrixCoefficients = primaries, transfer, matrix
	switch codec.FindName(config.Codec) {
	case codec.H264:
		if sequenceSets, pictureSets := avc.GetParameterSetsFromByteStream(keyframe); len(sequenceSets) == 0 {
			err = errors.New("it has no SPS")
		} else {
			err = track.SetAVCDescriptor("avc3", sequenceSets, pictureSets, true)
		}
	case codec.VP8:
		width, height := uint16(config.Width), uint16(config.Height)
		if header, err := vp8.ParseFrameHeader(keyframe); err == nil && header.KeyFrame {
			width, height = header.Width, header.Height
		}
		err = track.SetVPxDescriptor("vp08", newVPxConfiguration(color), width, height)
	case codec.VP9:
		var header *vp9.Header
		header, err = vp9.ParseFrameHeader(keyframe)
		if err == nil {
			configuration := newVPxConfiguration(color)
			configuration.Profile, configuration.BitDepth = header.Profile, header.BitDepth
			configuration.ChromaSubsampling = header.VpcCChromaSubsampling()
			configuration.Level = vp9.Level(header.Width, header.Height, frameRate)
			err = track.SetVPxDescriptor("vp09", configuration, uint16(header.Width), uint16(header.Height))
		}
	case codec.AV1:
		err = describeAV1Track(track, keyframe)
	default:
		return protocol.Errorf(protocol.CodeBadRequest,
			"codec %q has no MP4 format; H.264, VP9 and AV1 do", config.Codec)
	}
	if err != nil {
		return protocol.Errorf(protocol.CodeBadFrame,
			"a keyframe of epoch %d is not valid %s: %v", config.Epoch, config.Codec, err)
	}
	if config.ColorSpace != (protocol.ColorSpace{}) {
		getVisualEntry(track).AddChild(color)
	}
	if aspect := config.Display.PixelAspect; aspect != [2]uint16{} {
		getVisualEntry(track).AddChild(&mp4.PaspBox{HSpacing: uint32(aspect[0]), VSpacing: uint32(aspect[1])})
	}
	describeDisplay(track, config.Display)
	return nil
}

// describeDisplay derives the track's header from the size in its sample entry.
func describeDisplay(track *mp4.TrakBox, display protocol.Display) {
	header, entry := track.Tkhd, getVisualEntry(track)
	header.Width, header.Height = mp4.Fixed32(entry.Width)<<16, mp4.Fixed32(entry.Height)<<16
	if aspect := display.PixelAspect; aspect != [2]uint16{} {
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

func findAV1SequenceHeader(keyframe []byte) (av1.OBU, error) {
	units, err := av1.SplitOBUs(keyframe)
	index := slices.IndexFunc(units, func(unit av1.OBU) bool { return unit.Header.Type == av1.OBUSequenceHeader })
	if err != nil || index < 0 {
		return av1.OBU{}, cmp.Or(err, errors.New("it has no sequence header"))
	}
	return units[index], nil
}

func describeAV1Track(track *mp4.TrakBox, keyframe []byte) error {
	unit, err := findAV1SequenceHeader(keyframe)
	if err != nil {
		return err
	}
	header, err := av1.ParseSequenceHeader(unit.Payload)
	if err != nil {
		return fmt.Errorf("sequence header: %w", err)
	}
	configuration := &mp4.Av1CBox{CodecConfRec: av1.CodecConfRecFromSequenceHeader(header, unit.Encode())}
	return track.SetAV1Descriptor("av01", configuration, uint16(header.Width()), uint16(header.Height()))
}
