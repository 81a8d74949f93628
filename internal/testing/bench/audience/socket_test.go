package audience

import (
	"crypto/tls"
	"slices"
	"testing"
)

func TestSocketReadStopsAtEveryRecordEnd(t *testing.T) {
	const applicationData = 23
	var wire []byte
	var expected []int
	for _, size := range []int{300, 0, 1, 256, 17} {
		wire = append(append(wire, applicationData, 3, 3, byte(size>>8), byte(size)), make([]byte, size)...)
		expected = append(expected, len(wire))
	}
	for pieceSize := 1; pieceSize <= len(wire); pieceSize++ {
		s, buffer, offset := &socket{tls: new(tls.Conn)}, make([]byte, 100), 0
		var recordEnds []int
		for piece := range slices.Chunk(wire, pieceSize) {
			for s.input = piece; len(s.input) > 0; {
				count, _ := s.Read(buffer)
				if offset += count; s.recordOffset == 0 {
					recordEnds = append(recordEnds, offset)
				}
			}
		}
		if !slices.Equal(recordEnds, expected) {
			t.Fatalf("with pieces of %d bytes, records end at %v; expected %v", pieceSize, recordEnds, expected)
		}
	}
}
