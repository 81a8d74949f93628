package protocol

// Display says how a decoded picture is shown: stretched, then rotated, then mirrored.
// The zero value shows it as it is decoded.
type Display struct {
	// PixelAspect is the width and the height of one pixel. Unless it is zero, it replaces the bitstream's.
	PixelAspect [2]uint16 `json:"pixel_aspect,omitzero"`
	// Rotation is clockwise, in degrees: 0, 90, 180 or 270.
	Rotation int `json:"rotation,omitempty"`
	// Mirrored exchanges left and right.
	Mirrored bool `json:"mirrored,omitempty"`
}

// GetMatrix returns {a, b, c, d} such that the rotation and mirroring move the point
// (x, y) to (ax + cy, bx + dy), where y points down. Rotation must be valid.
func (d Display) GetMatrix() [4]int {
	matrix := [...][4]int{{1, 0, 0, 1}, {0, 1, -1, 0}, {-1, 0, 0, -1}, {0, -1, 1, 0}}[d.Rotation/90]
	if d.Mirrored {
		matrix[0], matrix[2] = -matrix[0], -matrix[2]
	}
	return matrix
}

func (d Display) validate() error {
	switch {
	case d.Rotation < 0 || d.Rotation >= 360 || d.Rotation%90 != 0:
		return Errorf(CodeBadRequest, "display rotation %d must be 0, 90, 180 or 270", d.Rotation)
	case (d.PixelAspect[0] == 0) != (d.PixelAspect[1] == 0):
		return Errorf(CodeBadRequest, "display pixel_aspect %d must have two positive numbers", d.PixelAspect)
	}
	return nil
}
