package mediatest

import (
	"bytes"
	"encoding/binary"
)

// SetMP4Matrix returns a copy of an MP4 file whose first track has the matrix {a, b, c, d}.
// The options with which ffmpeg writes one differ between its versions.
func SetMP4Matrix(content []byte, matrix [4]float64) []byte {
	const matrixOffset = 44 // from the type of a tkhd box of version 0
	content = bytes.Clone(content)
	fields := content[bytes.Index(content, []byte("tkhd"))+matrixOffset:]
	for index, offset := range []int{0, 4, 12, 16} {
		binary.BigEndian.PutUint32(fields[offset:], uint32(int32(matrix[index]*(1<<16))))
	}
	return content
}
