// Package isobmff packages frames as MP4 files and fragmented MP4 segments. It
// changes their framing, and never their pictures.
package isobmff

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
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

// Sample describes one frame of a file or fragment.
type Sample struct {
	Timestamp time.Duration
	// Size is the number of bytes that AppendSampleData appended.
	Size uint32
	Kind protocol.FrameKind
}

// EstimateEnd returns when the last of frameCount consecutive frames ends, if it lasts as long as their mean.
func EstimateEnd(firstTimestamp, lastTimestamp time.Duration, frameCount int) time.Duration {
	if frameCount < 2 {
		return lastTimestamp + DefaultFrameDuration
	}
	return lastTimestamp + ((lastTimestamp - firstTimestamp) / time.Duration(frameCount-1)).Round(time.Microsecond)
}

// AppendSampleData appends a frame's payload as MP4 stores it: H.264 with lengths in place of start
// codes, and AV1 without its temporal delimiter. Parameter sets stay, so they may change in a track.
func AppendSampleData(buffer []byte, name codec.Name, payload []byte) []byte {
	if name == codec.H264 {
		for _, unit := range avc.ExtractNalusFromByteStream(payload) {
			buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(len(unit))), unit...)
		}
		return buffer
	}
	if name == codec.AV1 {
		payload = bytes.TrimPrefix(payload, []byte(codec.AV1TemporalDelimiter))
	}
	return append(buffer, payload...)
}

// describeTrack sets the sample entry of track from the payload of a keyframe.
func describeTrack(track *mp4.TrakBox, config protocol.StreamConfig, keyframe []byte) (err error) {
	width, height := uint16(config.Width), uint16(config.Height)
	color := &mp4.ColrBox{ColorType: "nclx", FullRangeFlag: config.ColorSpace.FullRange}
	color.ColorPrimaries, color.TransferCharacteristics, color.MatrixCoefficients = codec.Color(config.ColorSpace).GetCodePoints()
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
		if header, err = vp9.ParseFrameHeader(keyframe); err == nil {
			configuration := newVPxConfiguration(color)
			configuration.Profile, configuration.BitDepth, configuration.ChromaSubsampling = header.Profile, header.BitDepth, header.VpcCChromaSubsampling()
			configuration.Level = vp9.Level(header.Width, header.Height, 1/DefaultFrameDuration.Seconds())
			err = track.SetVPxDescriptor("vp09", configuration, width, height)
		}
	case codec.AV1:
		var configuration *mp4.Av1CBox
		if configuration, err = newAV1Configuration(keyframe); err == nil {
			err = track.SetAV1Descriptor("av01", configuration, width, height)
		}
	default:
		return protocol.Errorf(protocol.CodeBadRequest, "codec %q has no MP4 format; H.264, VP9 and AV1 do", config.Codec)
	}
	if err != nil {
		return protocol.Errorf(protocol.CodeBadFrame, "a keyframe of epoch %d is not valid %s: %v", config.Epoch, config.Codec, err)
	}
	if config.ColorSpace != (protocol.ColorSpace{}) {
		track.Mdia.Minf.Stbl.Stsd.Children[0].(*mp4.VisualSampleEntryBox).AddChild(color)
	}
	return nil
}

func newVPxConfiguration(color *mp4.ColrBox) *mp4.VppCBox {
	configuration := &mp4.VppCBox{
		Version: 1, BitDepth: 8, ColourPrimaries: byte(color.ColorPrimaries),
		TransferCharacteristics: byte(color.TransferCharacteristics), MatrixCoefficients: byte(color.MatrixCoefficients),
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
