package media

const (
	ivfSignature  = "DKIF"
	ivfHeaderSize = 32
	vp8FourCC     = "VP80"
)

// ivfFileHeader and ivfFrameHeader are little-endian on disk.
type ivfFileHeader struct {
	Signature                              [4]byte
	Version, HeaderSize                    uint16
	FourCC                                 [4]byte
	Width, Height                          uint16
	TimeBaseDenominator, TimeBaseNumerator uint32
	_                                      [8]byte // the frame count, unknown in a stream, and padding
}

type ivfFrameHeader struct {
	Size  uint32
	Ticks int64
}
