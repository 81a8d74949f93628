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
	Timestamp time.Duration
	// Size is the number of bytes that AppendSampleData appends.
	Size uint32
	Kind protocol.FrameKind
}

// DescribeSample returns the sample of frame without converting its payload. Archive nodes store
// the result in their index, so it must not change between releases.
func DescribeSample(name codec.Name, frame *protocol.Frame) Sample {
	sample := Sample{Timestamp: frame.Timestamp, Kind: frame.Kind}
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

// CheckPayload returns an error if AppendSampleData cannot convert payload.
func CheckPayload(name codec.Name, payload []byte) error {
	if name != codec.H264 {
		return nil
	}
	prefix, _, hasStartCode := bytes.Cut(payload, []byte{0, 0, 1})
	if !hasStartCode || len(bytes.TrimLeft(prefix, "\x00")) > 0 {
		return ErrNoStartCode
	}
	return nil
}

// AppendSampleData appends a frame's payload as MP4 stores it: H.264 with lengths in place of start
// codes, and AV1 without its temporal delimiter. Parameter sets stay, so they may change in a track.
func AppendSampleData(buffer []byte, name codec.Name, payload []byte) []byte {
	for unit := range splitUnits(name, payload) {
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
