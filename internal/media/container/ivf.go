package container

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/Eyevinn/mp4ff/ivf"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/protocol"
)

const ivfSignature = "DKIF"

var ivfCodecs = map[string]codec.Name{
	ivf.CodecVP8: codec.VP8, ivf.CodecVP9: codec.VP9, ivf.CodecAV1: codec.AV1, "H264": codec.H264,
}

// readIVF also reads concatenated files, as an encoder that restarts writes them.
func readIVF(input stream, handle packetHandler) error {
	var reader *ivf.Reader
	var timeBase int
	for !input.isAtEnd() {
		start, err := input.Peek(len(ivfSignature)) // of a file header, or a frame's size
		switch {
		case err != nil:
		case bytes.Equal(start, []byte(ivfSignature)):
			reader, err = ivf.NewReader(input)
			timeBase++
		case ivfCodecs[reader.Header.FourCC] == "":
			err = newCodecError(fmt.Sprintf("the IVF codec %q", reader.Header.FourCC))
		case binary.LittleEndian.Uint32(start) > protocol.MaxFrameSize:
			err = fmt.Errorf("the IVF container is damaged, or else: %w", ErrFrameTooLarge)
		default:
			err = readIVFFrame(reader, timeBase, handle)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func readIVFFrame(reader *ivf.Reader, timeBase int, handle packetHandler) error {
	frame, err := reader.ReadFrame()
	if err != nil {
		return err
	}
	header := &reader.Header
	packet := Packet{Track: Track{Codec: ivfCodecs[header.FourCC]}, Data: frame.Data}
	if header.Rate != 0 {
		packet.Input = newTimestamp(float64(int64(frame.Timestamp))*float64(header.Scale)/float64(header.Rate), timeBase)
	}
	return handle(packet)
}
