package isobmff

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

func FuzzSampleData(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x01\x67a\x00\x00\x01\x68b\x00\x00\x00\x00\x01\x65c\x00"))
	f.Add([]byte("x\x00\x00\x01\x00\x00\x01\x00\x00\x00\x01"))
	f.Add([]byte(codec.AV1TemporalDelimiter + "frame"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		frame := &protocol.Frame{Payload: payload}
		var expected []byte
		for _, unit := range avc.ExtractNalusFromByteStream(payload) {
			expected = append(binary.BigEndian.AppendUint32(expected, uint32(len(unit))), unit...)
		}
		if actual := AppendSampleData(nil, codec.H264, frame); !bytes.Equal(actual, expected) {
			t.Errorf("the H.264 sample of %x is %x; expected %x", payload, actual, expected)
		}
		for _, name := range []codec.Name{codec.H264, codec.AV1, codec.VP9} {
			sample, data := DescribeSample(name, frame), AppendSampleData(nil, name, frame)
			if int(sample.Size) != len(data) {
				t.Errorf("the %s sample of %x has %d bytes, but its Size is %d", name, payload, len(data), sample.Size)
			}
		}
	})
}

func TestFragmentHeaderSizeIsKnownInAdvance(t *testing.T) {
	for _, sampleCount := range []int{1, 2, 256} {
		for _, start := range []time.Duration{0, (1<<32 - 1) * time.Microsecond, 1 << 32 * time.Microsecond} {
			samples := slices.Repeat([]Sample{{Timestamp: start, Size: 10}}, sampleCount)
			layout, err := (&Segment{Samples: samples, End: start + time.Second}).LayOut()
			header := layout.header
			if expected := GetFragmentHeaderSize(start, sampleCount); err != nil || len(header) != expected {
				t.Errorf("the header of %d samples at %v has %d bytes; expected %d: %v",
					sampleCount, start, len(header), expected, err)
			}
		}
	}
}
