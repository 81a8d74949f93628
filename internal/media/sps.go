package media

import (
	"errors"
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

const (
	maxSPSID, maxPPSID = 31, 255
	macroblockSize     = 16
	// Values of chroma_format_idc.
	chroma420, chroma444 = 1, 3
)

// highProfiles are the values of profile_idc whose SPS gives a chroma format.
var highProfiles = []int{44, 83, 86, 100, 110, 118, 122, 128, 134, 135, 138, 139, 244}

// sequenceInfo is what publishing needs from an SPS.
type sequenceInfo struct {
	id        int
	config    protocol.StreamConfig
	frameRate float64 // 0 if the SPS gives no usable rate
}

// parseSPS follows H.264 section 7.3.2.1.1.
func parseSPS(unit []byte) (sequenceInfo, error) {
	fields := nal.NewReader(unit)
	profileAndLevel := fields.ReadBits(24)
	info := sequenceInfo{id: fields.ReadUnsigned(maxSPSID)}
	chromaFormat := chroma420
	if slices.Contains(highProfiles, profileAndLevel>>16) {
		chromaFormat = readChromaFormat(fields)
	}
	fields.SkipCodes(1) // log2_max_frame_num_minus4
	skipPictureOrder(fields)
	fields.SkipCodes(1) // max_num_ref_frames
	fields.ReadFlag()   // gaps_in_frame_num_value_allowed_flag
	readNumber := func() int { return fields.ReadUnsigned(nal.MaxUnsigned) }
	width, height := (readNumber()+1)*macroblockSize, (readNumber()+1)*macroblockSize
	if progressive := fields.ReadFlag(); !progressive && !fields.HasFailed() {
		return sequenceInfo{}, fmt.Errorf("%w: the H.264 stream is interlaced", ErrUnsupported)
	}
	fields.ReadFlag()      // direct_8x8_inference_flag
	if fields.ReadFlag() { // frame_cropping_flag; offsets count chroma samples
		left, right, top, bottom := readNumber(), readNumber(), readNumber(), readNumber()
		width -= (left + right) * [...]int{1, 2, 2, 1}[chromaFormat]
		height -= (top + bottom) * [...]int{1, 2, 1, 1}[chromaFormat]
	}
	if fields.ReadFlag() { // vui_parameters_present_flag
		info.frameRate = readFrameRate(fields)
	}
	if fields.HasFailed() {
		return sequenceInfo{}, errors.New("H.264 SPS is truncated or corrupt")
	}
	info.config = protocol.StreamConfig{Codec: fmt.Sprintf("avc1.%06x", profileAndLevel), Width: width, Height: height}
	return info, nil
}

// readChromaFormat also skips the bit depths and scaling matrices that follow.
func readChromaFormat(fields *nal.Reader) int {
	chromaFormat := fields.ReadUnsigned(chroma444)
	listSizes := []int{16, 16, 16, 16, 16, 16, 64, 64}
	if chromaFormat == chroma444 {
		fields.ReadFlag() // whether color planes are separate
		listSizes = append(listSizes, 64, 64, 64, 64)
	}
	fields.SkipCodes(2)     // bit depths
	fields.ReadFlag()       // qpprime_y_zero_transform_bypass_flag
	if !fields.ReadFlag() { // seq_scaling_matrix_present_flag
		return chromaFormat
	}
	for _, size := range listSizes {
		present := fields.ReadFlag()
		for index, scale := 0, 8; present && index < size && scale != 0; index++ {
			scale = (scale + fields.ReadSigned()) & 0xff
		}
	}
	return chromaFormat
}

func skipPictureOrder(fields *nal.Reader) {
	const maxOrderType, maxCycleLength = 2, 255
	switch fields.ReadUnsigned(maxOrderType) {
	case 0:
		fields.SkipCodes(1) // log2_max_pic_order_cnt_lsb_minus4
	case 1:
		fields.ReadFlag()   // delta_pic_order_always_zero_flag
		fields.SkipCodes(2) // offsets for non-reference pictures and bottom fields
		fields.SkipCodes(fields.ReadUnsigned(maxCycleLength))
	}
}

// readFrameRate reads the VUI (section E.1.1) as far as its timing fields.
func readFrameRate(fields *nal.Reader) float64 {
	const extendedAspectRatio = 255
	if fields.ReadFlag() && fields.ReadBits(8) == extendedAspectRatio {
		fields.ReadBits(32)
	}
	if fields.ReadFlag() { // overscan_info_present_flag
		fields.ReadFlag()
	}
	if fields.ReadFlag() && fields.ReadBits(5)&1 == 1 { // video signal type, with a color description
		fields.ReadBits(24)
	}
	if fields.ReadFlag() { // chroma_loc_info_present_flag
		fields.SkipCodes(2)
	}
	if !fields.ReadFlag() { // timing_info_present_flag
		return 0
	}
	unitsPerTick, timeScale := fields.ReadBits(32), fields.ReadBits(32)
	if frameRate := float64(timeScale) / float64(2*unitsPerTick); isValidFrameRate(frameRate) {
		return frameRate
	}
	return 0
}
