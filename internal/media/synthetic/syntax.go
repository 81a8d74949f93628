package synthetic

import (
	"image/color"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

// This file writes H.264 syntax elements. Comments name them as ITU-T H.264 section 7.3 does.

const (
	codecString     = "avc1.42c01f"
	profileAndLevel = 0x42c01f // Constrained Baseline, level 3.1
	frameNumberBits = 8
	// At these quantizers, a lone DC coefficient of n adds exactly n to every sample.
	lumaQP, chromaQP = 28, 22

	// Values of mb_type. An intra type in a P slice adds intraTypeOffset.
	interType       = 0
	pcmType         = 25
	intraTypeOffset = 5
)

func encodeParameterSets(columnCount, rowCount int, hasThirdLayer bool) []byte {
	// A T1 frame that is a reference takes a buffer and a frame_num, which has a gap where a relay drops it.
	referenceCount, allowsGaps := 1, 0
	if hasThirdLayer {
		referenceCount, allowsGaps = 2, 1
	}
	var w nal.Writer
	w.WriteBits(profileAndLevel, 24)
	w.WriteUnsigned(0)                   // seq_parameter_set_id
	w.WriteUnsigned(frameNumberBits - 4) // log2_max_frame_num_minus4
	w.WriteUnsigned(2)                   // pic_order_cnt_type: output order is decoding order
	w.WriteUnsigned(referenceCount)      // max_num_ref_frames
	w.WriteBits(allowsGaps, 1)           // gaps_in_frame_num_value_allowed_flag
	w.WriteUnsigned(columnCount - 1)
	w.WriteUnsigned(rowCount - 1)
	w.WriteBits(0b1101, 4) // frame_mbs_only, direct_8x8_inference, no cropping, VUI present
	writeVUI(&w, referenceCount)
	units := w.AppendUnit(nil, 3, nal.TypeSPS)

	w.WriteBits(0b11_00, 4)   // both parameter set IDs 0; CAVLC; no field order
	w.WriteBits(0b111_000, 6) // one slice group; one reference per list; no weighted prediction
	w.WriteSigned(lumaQP - 26)
	w.WriteSigned(0) // pic_init_qs_minus26
	w.WriteSigned(chromaQP - lumaQP)
	w.WriteBits(0b100, 3) // deblocking control present; unconstrained intra; no redundant pictures
	return w.AppendUnit(units, 3, nal.TypePPS)
}

func writeVUI(w *nal.Writer, referenceCount int) {
	w.WriteBits(0b00_1_101_0_1, 8)  // no aspect ratio or overscan; unspecified format, limited range, color description
	w.WriteBits(0x010101, 24)       // BT.709 primaries, transfer and matrix
	w.WriteBits(0b01, 2)            // no chroma location; timing present
	w.WriteBits(1, 32)              // num_units_in_tick
	w.WriteBits(2*FrameRate, 32)    // time_scale
	w.WriteBits(0b0000_11, 6)       // no fixed rate, HRD or pic_struct; bitstream restriction; vectors unrestricted
	w.WriteUnsigned(0)              // max_bytes_per_pic_denom
	w.WriteUnsigned(0)              // max_bits_per_mb_denom
	w.WriteUnsigned(9)              // log2_max_mv_length_horizontal
	w.WriteUnsigned(9)              // log2_max_mv_length_vertical
	w.WriteUnsigned(0)              // max_num_reorder_frames
	w.WriteUnsigned(referenceCount) // max_dec_frame_buffering
}

func (e *sliceEncoder) writeSliceHeader(kind protocol.FrameKind, isReference bool) {
	w := &e.writer
	const sliceTypeP, sliceTypeI = 5, 7
	sliceType := sliceTypeP
	if kind == protocol.Keyframe {
		sliceType = sliceTypeI
	}
	w.WriteUnsigned(0) // first_mb_in_slice
	w.WriteUnsigned(sliceType)
	w.WriteUnsigned(0) // pic_parameter_set_id
	w.WriteBits(int(e.frameNumber), frameNumberBits)
	switch {
	case kind == protocol.Keyframe:
		w.WriteUnsigned(int(e.idrID))
		w.WriteBits(0, 1) // no_output_of_prior_pics_flag
	case kind == protocol.T0 && e.hasThirdLayer:
		w.WriteBits(0b01, 2) // default reference count; modified list
		w.WriteUnsigned(0)   // modification_of_pic_nums_idc: subtract
		w.WriteUnsigned(1)   // abs_diff_pic_num_minus1: skip the T1 frame
		w.WriteUnsigned(3)   // end of the modifications
	default:
		w.WriteBits(0, 2) // default reference count and list
	}
	if isReference {
		w.WriteBits(0, 1) // short-term, sliding window marking
	}
	w.WriteSigned(0)   // slice_qp_delta
	w.WriteUnsigned(1) // disable_deblocking_filter_idc
}

// intraMode is a pair of Intra16x16PredMode and intra_chroma_pred_mode.
type intraMode struct{ luma, chroma int }

var (
	verticalMode   = intraMode{luma: 0, chroma: 2}
	horizontalMode = intraMode{luma: 1, chroma: 1}
	dcMode         = intraMode{luma: 2, chroma: 0}
)

// flatMacroblock is an Intra 16x16 macroblock of one color.
type flatMacroblock struct {
	color      color.YCbCr
	mode       intraMode
	predicted  color.YCbCr // what mode predicts for every sample
	besidePCM  bool        // the left or top neighbor is I_PCM
	typeOffset int
}

// codeWord is a variable-length code.
type codeWord struct{ value, bitCount int }

// coefficientTokens holds coeff_token (table 9-5) for no coefficient, for one of
// magnitude 1, and for one of greater magnitude.
type coefficientTokens [3]codeWord

var (
	lumaTokens          = coefficientTokens{{1, 1}, {0b01, 2}, {0b000101, 6}}     // nC = 0
	lumaTokensBesidePCM = coefficientTokens{{0b000011, 6}, {0b000001, 6}, {0, 6}} // nC >= 8
	chromaTokens        = coefficientTokens{{0b01, 2}, {1, 1}, {0b000111, 6}}     // nC = -1
)

func writeFlatMacroblock(w *nal.Writer, block *flatMacroblock) {
	hasChroma := block.color.Cb != block.predicted.Cb || block.color.Cr != block.predicted.Cr
	macroblockType := block.typeOffset + 1 + block.mode.luma
	if hasChroma {
		macroblockType += 4 // CodedBlockPatternChroma 1: DC only
	}
	w.WriteUnsigned(macroblockType)
	w.WriteUnsigned(block.mode.chroma)
	w.WriteSigned(0) // mb_qp_delta
	tokens := &lumaTokens
	if block.besidePCM {
		tokens = &lumaTokensBesidePCM
	}
	writeDCBlock(w, tokens, int(block.color.Y)-int(block.predicted.Y))
	if hasChroma {
		writeDCBlock(w, &chromaTokens, int(block.color.Cb)-int(block.predicted.Cb))
		writeDCBlock(w, &chromaTokens, int(block.color.Cr)-int(block.predicted.Cr))
	}
}

// writeDCBlock writes a CAVLC block whose first coefficient is level and whose others are 0.
func writeDCBlock(w *nal.Writer, tokens *coefficientTokens, level int) {
	magnitude := max(level, -level)
	token := tokens[min(magnitude, 2)]
	w.WriteBits(token.value, token.bitCount)
	sign := 0
	if level < 0 {
		sign = 1
	}
	switch levelCode := 2*(magnitude-2) + sign; { // section 9.2.2.1 with suffixLength 0
	case magnitude == 0:
		return
	case magnitude == 1:
		w.WriteBits(sign, 1)
	case levelCode < 14:
		w.WriteBits(1, levelCode+1)
	case levelCode < 30:
		w.WriteBits(1<<4|(levelCode-14), 15+4)
	default:
		w.WriteBits(1<<12|(levelCode-30), 16+12)
	}
	w.WriteBits(1, 1) // total_zeros 0
}
