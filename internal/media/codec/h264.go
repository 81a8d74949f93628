package codec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/Eyevinn/mp4ff/bits"
	"github.com/Eyevinn/mp4ff/sei"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

const (
	maxSPSID, maxPPSID            = 31, 255
	maxOrderBits, baselineProfile = 16, 66
	// maxParameterSetSize bounds the stored sets. Real ones have under 1 kB.
	maxParameterSetSize = 8192
)

// ErrUnknownParameterSet is the error of a delta frame. It is normal before a stream's first keyframe.
var ErrUnknownParameterSet = errors.New("H.264 slice precedes its SPS or PPS")

var errSeparateSlices = fmt.Errorf("%w: the slices of one H.264 picture are sent as separate frames; "+
	"send each picture as one message or sample, or encode one slice per picture", ErrUnsupported)

// pictureIdentity has fields that are equal in the slices of one picture, by section 7.4.1.2.4.
type pictureIdentity struct {
	nalHeader   byte
	frameNumber uint
	order       int
}

type h264Parser struct {
	sequenceSets   [maxSPSID + 1]parameterSet
	pictureSets    [maxPPSID + 1]parameterSet
	frameNumber    uint // frame_num of the latest reference slice
	referenceOrder int  // its picture order count
	latestPicture  pictureIdentity
}

// parameterSet is the latest SPS or PPS with one ID.
type parameterSet struct {
	unit       []byte
	sps        *avc.SPS // of an SPS
	sequenceID uint     // of a PPS
	// isDelivered is true once a base frame of the current GOP contains unit.
	isDelivered bool
}

// accessUnit accumulates what the units of one frame imply.
type accessUnit struct {
	Frame
	hasSlice, hasFirstMacroblock bool
	identity                     pictureIdentity
	// isLowPriority is true for a reference with nal_ref_idc 1, in a stream that permits its loss.
	isLowPriority bool
	// missingSets holds the parameter sets that the frame needs and that a viewer who
	// joined at the latest keyframe lacks.
	missingSets []byte
}

func (a *accessUnit) markAsBase() { a.Kind = min(a.Kind, protocol.T0) }

func (p *h264Parser) ParseFrame(packet []byte) (Frame, error) {
	units := slices.DeleteFunc(avc.ExtractNalusFromByteStream(packet), func(unit []byte) bool { return len(unit) == 0 })
	if isFiller := func(unit []byte) bool { return nal.GetType(unit) == nal.TypeFiller }; slices.ContainsFunc(units, isFiller) {
		units = slices.DeleteFunc(units, isFiller)
		packet = nal.JoinUnits(units)
	}
	firstSlice := slices.IndexFunc(units, nal.IsSlice)
	if moveSEIAfterSPS(units[:max(firstSlice, 0)]) {
		packet = nal.JoinUnits(units)
	}
	picture := &accessUnit{Frame: Frame{Kind: protocol.T1}, hasSlice: firstSlice >= 0}
	if picture.hasSlice && nal.GetType(units[firstSlice]) == nal.TypeIDRSlice {
		picture.Kind = protocol.Keyframe
		for _, sets := range [][]parameterSet{p.sequenceSets[:], p.pictureSets[:]} {
			for id := range sets {
				sets[id].isDelivered = false
			}
		}
	}
	for _, unit := range units {
		if err := p.parseUnit(picture, unit); err != nil {
			return Frame{}, err
		}
	}
	if picture.hasSlice {
		isContinuation := picture.identity == p.latestPicture
		if p.latestPicture = picture.identity; !picture.hasFirstMacroblock && isContinuation {
			return Frame{}, errSeparateSlices
		} else if !picture.hasFirstMacroblock {
			return Frame{}, errors.New("H.264 frame lacks its first slice")
		}
	}
	if picture.isLowPriority && picture.Kind == protocol.T1 {
		picture.Kind, picture.SparesBaseLayer = protocol.T0, true
	}
	if picture.hasSlice {
		picture.Payload = insertParameterSets(packet, units[:firstSlice], picture.missingSets)
	}
	return picture.Frame, nil
}

// moveSEIAfterSPS reports whether it has reordered leadingUnits. ffmpeg converts MP4 and FLV to Annex B with the
// SEI first, and Chromium's decoder fails on a buffering period, which CBR streams have, before its SPS.
func moveSEIAfterSPS(leadingUnits [][]byte) (isReordered bool) {
	isSEI := func(unit []byte) bool { return nal.GetType(unit) == nal.TypeSEI }
	isSPS := func(unit []byte) bool { return nal.GetType(unit) == nal.TypeSPS }
	firstSEI := slices.IndexFunc(leadingUnits, isSEI)
	if firstSEI < 0 || !slices.ContainsFunc(leadingUnits[firstSEI:], isSPS) {
		return false
	}
	messages := slices.DeleteFunc(slices.Clone(leadingUnits), func(unit []byte) bool { return !isSEI(unit) })
	copy(leadingUnits[len(slices.DeleteFunc(leadingUnits, isSEI)):], messages)
	return true
}

// insertParameterSets puts sets after the delimiter and the parameter sets among leadingUnits.
func insertParameterSets(packet []byte, leadingUnits [][]byte, sets []byte) []byte {
	insertOffset, offset := 0, 0
	for _, unit := range leadingUnits {
		framed := append([]byte(nal.StartCode[1:]), unit...)
		offset += bytes.Index(packet[offset:], framed) + len(framed)
		if nal.TypeSPS <= nal.GetType(unit) && nal.GetType(unit) <= nal.TypeDelimiter {
			insertOffset = offset
		}
	}
	return slices.Concat(packet[:insertOffset], sets, packet[insertOffset:])
}

func (p *h264Parser) parseUnit(picture *accessUnit, unit []byte) error {
	if unit[0]&0x80 != 0 {
		return fmt.Errorf("H.264 NAL header %#x has forbidden_zero_bit set", unit[0])
	}
	unitType := nal.GetType(unit)
	if (unitType == nal.TypeSPS || unitType == nal.TypePPS) && len(unit) > maxParameterSetSize {
		return fmt.Errorf("H.264 parameter set has %d bytes; the limit is %d", len(unit), maxParameterSetSize)
	}
	switch unitType {
	case nal.TypeSPS:
		// A truncated VUI, which some cameras write, yields an error and the fields before it.
		sps, err := avc.ParseSPSNALUnit(unit, true)
		if sps == nil || err != nil && sps.VUI == nil || sps.ParameterID > maxSPSID {
			return errors.New("H.264 SPS is truncated or corrupt")
		}
		p.sequenceSets[sps.ParameterID].replace(picture, parameterSet{unit: unit, sps: sps})
	case nal.TypePPS:
		fields := bits.NewEBSPReaderFromSlice(unit[1:])
		id, sequenceID := fields.ReadExpGolomb(), fields.ReadExpGolomb()
		if fields.AccError() != nil || id > maxPPSID || sequenceID > maxSPSID {
			return errors.New("H.264 PPS is truncated or corrupt")
		}
		p.pictureSets[id].replace(picture, parameterSet{unit: unit, sequenceID: sequenceID})
	case nal.TypeSEI:
		messages, _ := sei.ExtractSEIData(bytes.NewReader(unit[1:])) // decoders ignore a corrupt one too
		for _, message := range messages {
			picture.IsRecoveryPoint = picture.IsRecoveryPoint || message.Type() == sei.SEIRecoveryPointType
		}
	case nal.TypeSlice, nal.TypeIDRSlice:
		if bytes.Contains(bytes.TrimRight(unit, "\x00"), []byte{0, 0, 0}) { // emulation prevention excludes it
			return errors.New("H.264 slice is corrupt: part of it is overwritten with zeros")
		}
		return p.parseSlice(picture, unit)
	case 2, 3, 4:
		return fmt.Errorf("%w: the H.264 stream has data partitions; "+
			"encode it in another profile than Extended", ErrUnsupported)
	}
	return nil
}

// replace makes picture a base frame unless viewers already have set, because later
// frames may depend on it.
func (s *parameterSet) replace(picture *accessUnit, set parameterSet) {
	if !s.isDelivered || !bytes.Equal(s.unit, set.unit) {
		*s, s.isDelivered = set, picture.hasSlice
		picture.markAsBase()
	}
}

// parseSlice reads only the start of the header. avc.ParseSliceHeader needs a PPS that is
// valid to its last bit, which decoders do not.
func (p *h264Parser) parseSlice(picture *accessUnit, unit []byte) error {
	const sliceTypeCount, referenceMask = 5, 0x60
	fields := bits.NewEBSPReaderFromSlice(unit[1:])
	picture.hasFirstMacroblock = fields.ReadExpGolomb() == 0 || picture.hasFirstMacroblock
	sliceType, pictureID := avc.SliceType(fields.ReadExpGolomb()), fields.ReadExpGolomb()
	if fields.AccError() != nil || sliceType >= 2*sliceTypeCount || pictureID > maxPPSID {
		return errors.New("H.264 slice header is truncated or corrupt")
	}
	pictureSet := &p.pictureSets[pictureID]
	sequenceSet := &p.sequenceSets[pictureSet.sequenceID]
	if pictureSet.unit == nil || sequenceSet.unit == nil {
		if picture.Kind != protocol.Keyframe {
			return ErrUnknownParameterSet
		}
		return errors.New("H.264 keyframe precedes its SPS or PPS; " +
			"repeat them at each keyframe (ffmpeg -bsf:v dump_extra)")
	}
	sps := sequenceSet.sps
	if sps.SeparateColourPlaneFlag {
		fields.Read(2)
	}
	frameNumberBits, previousNumber := int(sps.Log2MaxFrameNumMinus4)+4, p.frameNumber
	frameNumber := fields.Read(frameNumberBits)
	if unit[0]&referenceMask != 0 {
		p.frameNumber = frameNumber
	}
	picture.IsBidirectional = picture.IsBidirectional || sliceType%sliceTypeCount == avc.SLICE_B
	switch {
	case picture.IsBidirectional && sps.PicOrderCntType == 1:
		return fmt.Errorf("%w: the H.264 stream has B-frames with pic_order_cnt_type 1; "+
			"encode it again (ffmpeg -c:v libx264)", ErrUnsupported)
	case !sps.FrameMbsOnlyFlag && fields.ReadFlag():
		return fmt.Errorf("%w: the H.264 stream has interlaced field pictures; "+
			"deinterlace it (ffmpeg -vf yadif)", ErrUnsupported)
	case !sps.GapsInFrameNumValueAllowedFlag && picture.Kind != protocol.Keyframe &&
		(frameNumber-previousNumber)%(1<<frameNumberBits) > 1:
		return fmt.Errorf("H.264 frame_num %d follows %d, so a reference frame is missing",
			frameNumber, previousNumber)
	}
	if picture.Kind == protocol.Keyframe {
		picture.Sequence, p.referenceOrder = describeSPS(sps), 0
		fields.ReadExpGolomb() // idr_pic_id
	}
	if sps.PicOrderCntType == 0 { // by section 8.2.1.1, the count is the nearest one with these low bits
		orderBits := int(min(sps.Log2MaxPicOrderCntLsbMinus4, maxOrderBits-4)) + 4
		unusedBits := strconv.IntSize - orderBits
		picture.Order = p.referenceOrder - (p.referenceOrder-int(fields.Read(orderBits)))<<unusedBits>>unusedBits
	}
	picture.identity = pictureIdentity{unit[0], frameNumber, picture.Order}
	if unit[0]&referenceMask != 0 {
		const lowPriority = 0x20
		p.referenceOrder = picture.Order
		if picture.isLowPriority = unit[0]&referenceMask == lowPriority && sps.GapsInFrameNumValueAllowedFlag; !picture.isLowPriority {
			picture.markAsBase()
		}
	}
	if !pictureSet.isDelivered || !sequenceSet.isDelivered {
		for _, set := range []*parameterSet{sequenceSet, pictureSet} {
			picture.missingSets = append(append(picture.missingSets, nal.StartCode...), set.unit...)
			set.isDelivered = true
		}
		picture.markAsBase()
	}
	return nil
}

func describeSPS(sps *avc.SPS) Sequence {
	codecString := strings.ToLower(avc.CodecString("avc1", sps))
	sequence := Sequence{Codec: codecString, Width: int(sps.Width), Height: int(sps.Height)}
	sequence.CanReorder = sps.PicOrderCntType == 0 && sps.Profile != baselineProfile
	sequence.IsDepthUnknown = sequence.CanReorder
	if vui := sps.VUI; vui != nil {
		if sequence.CanReorder && vui.BitstreamRestrictionFlag {
			sequence.ReorderDepth, sequence.IsDepthUnknown = int(min(vui.MaxNumReorderFrames, protocol.MaxReorderDepth)), false
		}
		sequence.IsAnamorphic = vui.SampleAspectRatioWidth != vui.SampleAspectRatioHeight
		sequence.Color.FullRange = vui.VideoFullRangeFlag
		if vui.ColourDescriptionFlag {
			sequence.Color = NewColor(int(vui.ColourPrimaries), int(vui.TransferCharacteristics),
				int(vui.MatrixCoefficients), vui.VideoFullRangeFlag)
		}
		if vui.NumUnitsInTick > 0 {
			sequence.FrameRate = float64(vui.TimeScale) / float64(2*vui.NumUnitsInTick)
		}
	}
	return sequence
}
