package isobmff

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

// unitLengthSize is the size of the length that precedes each NAL unit of an H.264 sample.
const unitLengthSize = 4

// Sample describes one frame of a file or fragment.
type Sample struct {
	Timestamp, PresentationOffset time.Duration
	// Size is the number of bytes that AppendSampleData appends.
	Size uint32
	// FormatHash is not 0 in a keyframe, and differs between keyframes that configure a decoder differently.
	FormatHash uint32
	// PacketPrefix has the first two bytes of an audio packet, which give the duration of an Opus packet.
	PacketPrefix [2]byte
	Kind         protocol.FrameKind
}

// DescribeSample returns the sample of frame without converting its payload. name is the video codec of its epoch.
// Archive nodes store the result in their index, so it must not change between releases.
func DescribeSample(name codec.Name, frame *protocol.Frame) Sample {
	sample := Sample{Timestamp: frame.Timestamp, PresentationOffset: frame.PresentationOffset, Kind: frame.Kind}
	switch frame.Kind {
	case protocol.Audio:
		sample.Size = uint32(len(frame.Payload))
		copy(sample.PacketPrefix[:], frame.Payload)
		return sample
	case protocol.EventFrame:
		sample.Size = uint32(len(frame.Payload))
		return sample
	case protocol.Keyframe:
		sample.FormatHash = hashFormat(name, frame.Payload)
	}
	for unit := range splitUnits(name, frame.Payload) {
		sample.Size += uint32(len(unit))
		if name == codec.H264 {
			sample.Size += unitLengthSize
		}
	}
	return sample
}

// ErrNoStartCode refuses an H.264 frame of which a sample would omit all or the beginning.
var ErrNoStartCode = protocol.Errorf(protocol.CodeBadFrame,
	"an H.264 frame does not begin with an Annex B start code, so MP4 cannot hold it; export the match as .h264")

// CheckPayload returns an error if AppendSampleData cannot convert the payload of frame.
func CheckPayload(name codec.Name, frame *protocol.Frame) error {
	if name != codec.H264 || !frame.Kind.IsVideo() {
		return nil
	}
	prefix, _, hasStartCode := bytes.Cut(frame.Payload, []byte{0, 0, 1})
	if !hasStartCode || len(bytes.TrimLeft(prefix, "\x00")) > 0 {
		return ErrNoStartCode
	}
	return nil
}

// AppendSampleData appends a frame's payload as MP4 stores it: H.264 with lengths in place of start
// codes, and AV1 without its temporal delimiter. Parameter sets stay, so they may change in a track.
func AppendSampleData(buffer []byte, name codec.Name, frame *protocol.Frame) []byte {
	if !frame.Kind.IsVideo() {
		return append(buffer, frame.Payload...)
	}
	for unit := range splitUnits(name, frame.Payload) {
		if name == codec.H264 {
			buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(unit)))
		}
		buffer = append(buffer, unit...)
	}
	return buffer
}

// splitUnits yields the parts of payload that its sample keeps. For H.264 it equals
// avc.ExtractNalusFromByteStream, which copies each unit and is too slow for the path that saves frames.
func splitUnits(name codec.Name, payload []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if name == codec.AV1 {
			payload = bytes.TrimPrefix(payload, []byte(codec.AV1TemporalDelimiter))
		}
		if name != codec.H264 {
			yield(payload)
			return
		}
		startCode := []byte{0, 0, 1}
		_, remainder, _ := bytes.Cut(payload, startCode)
		for len(remainder) > 0 {
			var unit []byte
			unit, remainder, _ = bytes.Cut(remainder, startCode)
			size := max(len(bytes.TrimRight(unit, "\x00")), min(len(unit), 1))
			if !yield(unit[:size]) {
				return
			}
		}
	}
}
