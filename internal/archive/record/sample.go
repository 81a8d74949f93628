package record

import (
	"encoding/binary"
	"iter"
	"slices"

	"tuvalo.example/spectator/internal/media/isobmff"
	"tuvalo.example/spectator/protocol"
)

// SampleList describes frames as the samples of an MP4 file, so that a relay can lay out
// the file without reading them. Its entries are big-endian:
//
//	sequence u32 | timestamp_us i64 | size u32 | kind u8
type SampleList []byte

const sampleEntrySize = 17

// Add returns the list with one more entry. It reuses the memory of l.
func (l SampleList) Add(sequence uint32, sample isobmff.Sample) SampleList {
	l = binary.BigEndian.AppendUint32(l, sequence)
	l = binary.BigEndian.AppendUint64(l, uint64(sample.Timestamp.Microseconds()))
	return append(binary.BigEndian.AppendUint32(l, sample.Size), byte(sample.Kind))
}

// All yields the sequence and the sample of each complete entry.
func (l SampleList) All() iter.Seq2[uint32, isobmff.Sample] {
	return func(yield func(uint32, isobmff.Sample) bool) {
		for entry := range slices.Chunk(l[:len(l)-len(l)%sampleEntrySize], sampleEntrySize) {
			sample := isobmff.Sample{
				Timestamp: protocol.Microseconds(binary.BigEndian.Uint64(entry[4:])).Duration(),
				Size:      binary.BigEndian.Uint32(entry[12:]),
				Kind:      protocol.FrameKind(entry[16]),
			}
			if !yield(binary.BigEndian.Uint32(entry), sample) {
				return
			}
		}
	}
}
