package media

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	ivfSignature  = "DKIF"
	ivfHeaderSize = 32
	vp8FourCC     = "VP80"
	// maxIVFSeconds keeps timestamps far from overflow.
	maxIVFSeconds = 1e9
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

// ivfDemuxer reads VP8. pion's ivfreader is not used because it allocates whatever
// size a frame header claims, up to 4 GiB.
type ivfDemuxer struct {
	vp8Parser
	input          io.Reader
	secondsPerTick float64
	started        bool
	firstTicks     int64
	lastTimestamp  time.Duration
}

func newIVFDemuxer(input io.Reader) (demuxer, error) {
	var header ivfFileHeader
	switch err := binary.Read(input, binary.LittleEndian, &header); {
	case err != nil:
		return nil, describeTruncation(err, "the IVF file header")
	case string(header.FourCC[:]) != vp8FourCC:
		return nil, fmt.Errorf("%w: the IVF codec is %q; only VP8 (%s) is accepted", ErrUnsupported, header.FourCC[:], vp8FourCC)
	case header.Version != 0 || header.HeaderSize != ivfHeaderSize:
		return nil, fmt.Errorf("IVF header has version %d and size %d; expected 0 and %d", header.Version, header.HeaderSize, ivfHeaderSize)
	case header.TimeBaseNumerator == 0 || header.TimeBaseDenominator == 0:
		return nil, fmt.Errorf("IVF time base %d/%d is invalid", header.TimeBaseNumerator, header.TimeBaseDenominator)
	}
	return &ivfDemuxer{input: input, secondsPerTick: float64(header.TimeBaseNumerator) / float64(header.TimeBaseDenominator)}, nil
}

func (d *ivfDemuxer) readFrame() (Frame, error) {
	var header ivfFrameHeader
	switch err := binary.Read(d.input, binary.LittleEndian, &header); {
	case errors.Is(err, io.EOF):
		return Frame{}, io.EOF
	case err != nil:
		return Frame{}, describeTruncation(err, "an IVF frame header")
	case header.Size > protocol.MaxFrameSize:
		return Frame{}, fmt.Errorf("%w: its IVF header gives %d", errFrameTooLarge, header.Size)
	}
	payload := make([]byte, header.Size)
	if _, err := io.ReadFull(d.input, payload); err != nil {
		return Frame{}, describeTruncation(err, fmt.Sprintf("a frame of %d bytes", header.Size))
	}
	kind, err := d.classifyFrame(payload)
	if err != nil {
		return Frame{}, err
	}
	timestamp, err := d.convertTicks(header.Ticks, isVP8FrameShown(payload))
	return Frame{Kind: kind, Timestamp: timestamp, Payload: payload}, err
}

func (d *ivfDemuxer) convertTicks(ticks int64, shown bool) (time.Duration, error) {
	if !d.started {
		d.started, d.firstTicks = true, ticks
		return 0, nil
	}
	seconds := float64(ticks-d.firstTicks) * d.secondsPerTick
	if seconds < -maxIVFSeconds || seconds > maxIVFSeconds {
		return 0, fmt.Errorf("IVF timestamp %d is out of range", ticks)
	}
	timestamp := convertSeconds(seconds)
	if !shown {
		// Encoders give a hidden reference frame the timestamp of a neighbor.
		timestamp = d.lastTimestamp + time.Microsecond
	}
	if timestamp <= d.lastTimestamp {
		return 0, fmt.Errorf("timestamp %v does not exceed the previous timestamp %v", timestamp, d.lastTimestamp)
	}
	d.lastTimestamp = timestamp
	return timestamp, nil
}

func describeTruncation(err error, part string) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("input is truncated within %s", part)
	}
	return err
}
