package record

import (
	"encoding/binary"
	"iter"

	"github.com/Eyevinn/mp4ff/bits"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// SampleList describes frames as the samples of an MP4 file, so that a relay can lay out
// the file without reading them. Its entries are big-endian. Flags in the kind's byte announce the optional fields.
//
//	sequence u32 | timestamp_us i64 | size u32 | kind u8 | [presentation_offset_us i32] | [format_hash u32] | [packet_prefix u16]
type SampleList []byte

const (
	sampleKindOffset = 16

	hasOffsetFlag       = 0x80
	hasFormatHashFlag   = 0x40
	hasPacketPrefixFlag = 0x20
	sampleKindMask      = 0x1f
)

// Add returns the list with one more entry. It reuses the memory of l.
func (l SampleList) Add(sequence uint32, sample isobmff.Sample) SampleList {
	kindIndex := len(l) + sampleKindOffset
	l = binary.BigEndian.AppendUint32(l, sequence)
	l = binary.BigEndian.AppendUint64(l, uint64(sample.Timestamp.Microseconds()))
	l = append(binary.BigEndian.AppendUint32(l, sample.Size), byte(sample.Kind))
	if sample.PresentationOffset != 0 {
		l[kindIndex] |= hasOffsetFlag
		l = binary.BigEndian.AppendUint32(l, uint32(sample.PresentationOffset.Microseconds()))
	}
	if sample.FormatHash != 0 {
		l[kindIndex] |= hasFormatHashFlag
		l = binary.BigEndian.AppendUint32(l, sample.FormatHash)
	}
	if sample.PacketPrefix != [2]byte{} {
		l[kindIndex] |= hasPacketPrefixFlag
		l = append(l, sample.PacketPrefix[:]...)
	}
	return l
}

// All yields the sequence and the sample of each complete entry.
func (l SampleList) All() iter.Seq2[uint32, isobmff.Sample] {
	return func(yield func(uint32, isobmff.Sample) bool) {
		for fields := bits.NewFixedSliceReader(l); ; {
			sequence := fields.ReadUint32()
			sample := isobmff.Sample{Timestamp: protocol.Microseconds(fields.ReadInt64()).Duration(), Size: fields.ReadUint32()}
			flags := fields.ReadUint8()
			sample.Kind = protocol.FrameKind(flags & sampleKindMask)
			if flags&hasOffsetFlag != 0 {
				sample.PresentationOffset = protocol.Microseconds(fields.ReadInt32()).Duration()
			}
			if flags&hasFormatHashFlag != 0 {
				sample.FormatHash = fields.ReadUint32()
			}
			if flags&hasPacketPrefixFlag != 0 {
				copy(sample.PacketPrefix[:], fields.ReadBytes(len(sample.PacketPrefix)))
			}
			if fields.AccError() != nil || !yield(sequence, sample) {
				return
			}
		}
	}
}
