package container

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/codec"
)

// The layout is in annex E of Adobe's FLV specification, version 10.1.
const (
	flvSignature                                            = "FLV\x01"
	flvFileHeaderSize, flvTagHeaderSize, flvVideoHeaderSize = 9, 11, 5
	flvTrailerSize                                          = 4 // follows the file header and each tag
	flvTagVideo, flvCodecAVC                                = 9, 7
	flvPacketConfiguration, flvPacketUnits                  = 0, 1
)

func readFLV(input stream, handle packetHandler) error {
	for !input.isAtEnd() {
		header, err := input.Peek(flvTagHeaderSize)
		if err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header) & 0xffffff
		milliseconds := int32(binary.BigEndian.Uint32(header[4:])>>8 | uint32(header[7])<<24)
		skippedSize := flvTrailerSize
		switch {
		case bytes.HasPrefix(header, []byte(flvSignature)):
			skippedSize += flvFileHeaderSize
		case header[0] != flvTagVideo || size < flvVideoHeaderSize:
			skippedSize += flvTagHeaderSize + int(size)
		default:
			tag, err := readFrameData(input, flvTagHeaderSize+size)
			if err == nil {
				err = handleFLVVideo(tag[flvTagHeaderSize:], float64(milliseconds)/1000, handle)
			}
			if err != nil {
				return err
			}
		}
		if _, err := input.Discard(skippedSize); err != nil {
			return err
		}
	}
	return nil
}

func handleFLVVideo(body []byte, seconds float64, handle packetHandler) error {
	const codecMask = 0x8f // with the flag of enhanced FLV
	track := Track{Codec: codec.H264}
	switch {
	case body[0]&codecMask != flvCodecAVC:
		return fmt.Errorf("%w: found FLV with another codec than H.264; %s", codec.ErrUnsupported, remuxAdvice)
	case body[1] == flvPacketConfiguration:
		record, err := avc.DecodeAVCDecConfRec(body[flvVideoHeaderSize:])
		return handle(Packet{Track: track, Data: joinParameterSets(record), Damage: err})
	case body[1] == flvPacketUnits:
		return handle(convertSample(track, body[flvVideoHeaderSize:], seconds))
	}
	return nil
}
