package codec

import (
	"cmp"
	"maps"
	"slices"

	"tuvalo.example/spectator/protocol"
)

// Color is a partial color space: empty strings are unspecified.
type Color protocol.ColorSpace

// The WebCodecs names of the code points of ITU-T H.273. Equivalent code points share a name.
var (
	primariesNames = map[int]string{
		1: "bt709", 5: "bt470bg", 6: "smpte170m", 7: "smpte170m", 9: "bt2020", 12: "smpte432",
	}
	transferNames = map[int]string{
		1: "bt709", 6: "smpte170m", 8: "linear", 13: "iec61966-2-1", 14: "bt709", 15: "bt709", 16: "pq", 18: "hlg",
	}
	matrixNames = map[int]string{0: "rgb", 1: "bt709", 5: "bt470bg", 6: "smpte170m", 9: "bt2020-ncl"}
)

// UnspecifiedColor is the code point that NewColor takes for an absent field.
const UnspecifiedColor = 2

// NewColor converts the code points of ITU-T H.273.
func NewColor(primaries, transfer, matrix int, isFullRange bool) Color {
	return Color{
		Primaries: primariesNames[primaries], Transfer: transferNames[transfer], Matrix: matrixNames[matrix],
		FullRange: isFullRange,
	}
}

// ResolveColorSpace takes each field from the bitstream, or else from the container.
// Untagged video has the BT.601 matrix, which ffmpeg uses when it adds no tag.
func ResolveColorSpace(bitstream, container Color) protocol.ColorSpace {
	return protocol.ColorSpace{
		Primaries: cmp.Or(bitstream.Primaries, container.Primaries, "bt709"),
		Transfer:  cmp.Or(bitstream.Transfer, container.Transfer, "bt709"),
		Matrix:    cmp.Or(bitstream.Matrix, container.Matrix, "smpte170m"),
		FullRange: bitstream.FullRange || container.FullRange,
	}
}

// Normalize gives one name to the matrices, and to the transfer functions, that ITU-T H.273 defines as equal.
func (c Color) Normalize() Color {
	if c.Matrix == "bt470bg" {
		c.Matrix = "smpte170m"
	}
	if c.Transfer == "smpte170m" {
		c.Transfer = "bt709"
	}
	return c
}

// GetCodePoints is the inverse of NewColor.
func (c Color) GetCodePoints() (primaries, transfer, matrix uint16) {
	primariesCode := findCodePoint(primariesNames, c.Primaries)
	transferCode := findCodePoint(transferNames, c.Transfer)
	matrixCode := findCodePoint(matrixNames, c.Matrix)
	return primariesCode, transferCode, matrixCode
}

func findCodePoint(names map[int]string, name string) uint16 {
	for _, codePoint := range slices.Sorted(maps.Keys(names)) {
		if names[codePoint] == name {
			return uint16(codePoint)
		}
	}
	return UnspecifiedColor
}
