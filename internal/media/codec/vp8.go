package codec

import (
	"fmt"

	"github.com/Eyevinn/mp4ff/vp8"

	"tuvalo.example/spectator/protocol"
)

// The layout of a VP8 frame header is in RFC 6386, sections 9 and 19.2.
const (
	vp8TagSize         = 3
	vp8KeyframeTagSize = 10
)

// vp8Parser tracks the decoder state that decides whether a frame is droppable.
type vp8Parser struct {
	filterDeltas [8]int // persist until the next keyframe
}

func (p *vp8Parser) ParseFrame(packet []byte) (Frame, error) {
	tag, err := vp8.ParseFrameHeader(packet)
	if err != nil {
		return Frame{}, fmt.Errorf("VP8 frame of %d bytes is corrupt: %w", len(packet), err)
	}
	partitions := packet[vp8TagSize:]
	if tag.KeyFrame {
		partitions = packet[vp8KeyframeTagSize:]
	}
	if tag.FirstPartSize == 0 || int(tag.FirstPartSize) > len(partitions) {
		return Frame{}, fmt.Errorf("VP8 frame of %d bytes is corrupt: its first partition has %d bytes",
			len(packet), tag.FirstPartSize)
	}
	header := newBoolDecoder(partitions[:tag.FirstPartSize])
	if tag.KeyFrame {
		*p = vp8Parser{}
		header.readBits(2) // color_space, clamping_type
	}
	updatesSegments := readVP8Segmentation(header)
	changesFilter := p.readLoopFilter(header)
	frame := Frame{Kind: protocol.T1, Payload: packet, IsHidden: !tag.ShowFrame}
	switch {
	case tag.KeyFrame:
		frame.Kind = protocol.Keyframe
		frame.Sequence = Sequence{Codec: "vp8", Width: int(tag.Width), Height: int(tag.Height)}
	case updatesSegments || changesFilter:
		frame.Kind = protocol.T0
	default:
		if updatesBase, updatesOther := readVP8RefreshFlags(header); updatesBase || updatesOther {
			frame.Kind, frame.SparesBaseLayer = protocol.T0, !updatesBase
		}
	}
	return frame, nil
}

// readVP8Segmentation reports whether the frame updates the persistent segment map or data.
func readVP8Segmentation(header *boolDecoder) bool {
	if !header.readFlag() { // segmentation_enabled
		return false
	}
	updatesMap, updatesData := header.readFlag(), header.readFlag()
	if updatesData {
		header.readFlag()               // segment_feature_mode
		header.skipOptionalFields(4, 8) // quantizers
		header.skipOptionalFields(4, 7) // loop filter levels
	}
	if updatesMap {
		header.skipOptionalFields(3, 8) // probabilities
	}
	return updatesMap || updatesData
}

// readLoopFilter reports whether the frame changes filterDeltas. An error-resilient
// encoder repeats the same values in every frame.
func (p *vp8Parser) readLoopFilter(header *boolDecoder) bool {
	previous := p.filterDeltas
	header.readBits(1 + 6 + 3) // filter_type, loop_filter_level, sharpness_level
	if deltasEnabled := header.readFlag(); deltasEnabled && header.readFlag() {
		for index := range p.filterDeltas {
			if header.readFlag() {
				p.filterDeltas[index] = header.readBits(7)
			}
		}
	}
	return p.filterDeltas != previous
}

// readVP8RefreshFlags reports whether an inter frame updates the last frame's buffer or the persistent
// entropy probabilities, and whether it updates another buffer.
func readVP8RefreshFlags(header *boolDecoder) (updatesBase, updatesOther bool) {
	header.readBits(2 + 7)                                                     // partition count, y_ac_qi
	header.skipOptionalFields(5, 5)                                            // quantizer deltas
	for _, isRefreshed := range []bool{header.readFlag(), header.readFlag()} { // the golden and the alternate frame
		if isRefreshed || header.readBits(2) != 0 { // copy_buffer
			updatesOther = true
		}
	}
	header.readBits(2)                           // sign biases
	return header.readBits(2) != 0, updatesOther // refresh_entropy_probs, refresh_last
}

// boolDecoder is the arithmetic decoder of RFC 6386 section 7 for the probability
// 1/2, which all header fields use. It reads zeros beyond the end of data.
type boolDecoder struct {
	data             []byte
	bitOffset        int
	value, rangeSize int
}

func newBoolDecoder(data []byte) *boolDecoder {
	return &boolDecoder{data: data, bitOffset: 8, value: int(data[0]), rangeSize: 255}
}

func (d *boolDecoder) readFlag() bool { return d.readBits(1) == 1 }

func (d *boolDecoder) readBits(bitCount int) (result int) {
	for range bitCount {
		result <<= 1
		if split := (d.rangeSize + 1) / 2; d.value >= split {
			result, d.value, d.rangeSize = result|1, d.value-split, d.rangeSize-split
		} else {
			d.rangeSize = split
		}
		for ; d.rangeSize < 128; d.bitOffset++ {
			d.value, d.rangeSize = d.value<<1, d.rangeSize<<1
			if d.bitOffset/8 < len(d.data) {
				d.value |= int(d.data[d.bitOffset/8] >> (7 - d.bitOffset%8) & 1)
			}
		}
	}
	return result
}

// skipOptionalFields skips count fields, each a flag and, if it is set, bitCount bits.
func (d *boolDecoder) skipOptionalFields(count, bitCount int) {
	for range count {
		if d.readFlag() {
			d.readBits(bitCount)
		}
	}
}
