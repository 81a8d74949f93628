package media

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

const (
	defaultFrameRate = 30
	// sliceHeaderPrefixSize covers the slice header fields that are read.
	sliceHeaderPrefixSize = 24
	// boundarySize is a three-byte start code, a NAL header and one more byte: enough
	// to tell whether a unit starts an access unit.
	boundarySize = 5
	// maxParameterSetSize bounds the stored sets. Real ones have under 1 kB.
	maxParameterSetSize = 8192
)

var shortStartCode = []byte(nal.StartCode[1:])

// h264Demuxer reads an Annex B stream. The format has no lengths, so a frame is
// complete only when the first bytes of the next arrive, and truncation within
// slice data is not detectable.
type h264Demuxer struct {
	scanner    *bufio.Scanner
	scanOffset int  // where splitAccessUnit continues
	foundSlice bool // a slice precedes scanOffset

	sequenceSets [maxSPSID + 1]parameterSet
	pictureSets  [maxPPSID + 1]parameterSet
	active       sequenceInfo

	frameRate float64 // overrides the SPS if not 0
	seconds   float64 // the next frame's timestamp
}

// parameterSet is the latest SPS or PPS with one ID.
type parameterSet struct {
	unit []byte
	info sequenceInfo // for a PPS only id, that of its SPS
	// delivered is true once a base frame of the current GOP contains unit.
	delivered bool
}

func newH264Demuxer(input io.Reader, frameRate float64) *h264Demuxer {
	d := &h264Demuxer{scanner: bufio.NewScanner(input), frameRate: frameRate}
	d.scanner.Buffer(nil, protocol.MaxFrameSize+1+boundarySize)
	d.scanner.Split(d.splitAccessUnit)
	return d
}

func (d *h264Demuxer) getConfig() protocol.StreamConfig { return d.active.config }

func getUnitType(unit []byte) byte { return unit[0] & 0x1f }

func isSlice(unit []byte) bool {
	return nal.TypeSlice <= getUnitType(unit) && getUnitType(unit) <= nal.TypeIDRSlice
}

// startsAccessUnit applies H.264 section 7.4.1.2.3 to a unit that follows a slice.
// Slices must be in raster order.
func startsAccessUnit(unit []byte) bool {
	if isSlice(unit) {
		return unit[1]&0x80 != 0 // first_mb_in_slice is 0
	}
	return nal.TypeSEI <= getUnitType(unit) && getUnitType(unit) <= nal.TypeDelimiter
}

// splitAccessUnit is a bufio.SplitFunc that scans each byte once.
func (d *h264Demuxer) splitAccessUnit(data []byte, atEOF bool) (advance int, token []byte, err error) {
	for {
		index := bytes.Index(data[d.scanOffset:], shortStartCode)
		offset := d.scanOffset + index
		if index < 0 || offset+boundarySize > len(data) {
			break
		}
		unit := data[offset+len(shortStartCode):]
		if d.foundSlice && startsAccessUnit(unit) {
			token = bytes.TrimSuffix(data[:offset], []byte{0})
			break
		}
		d.scanOffset, d.foundSlice = offset+len(shortStartCode), d.foundSlice || isSlice(unit)
	}
	if token == nil && atEOF && len(data) > 0 && d.scanner.Err() == nil {
		token = data
	}
	if token == nil {
		d.scanOffset = max(d.scanOffset, len(data)-boundarySize)
	} else {
		d.scanOffset, d.foundSlice = 0, false
	}
	return len(token), token, nil
}

func (d *h264Demuxer) readFrame() (Frame, error) {
	if !d.scanner.Scan() {
		if errors.Is(d.scanner.Err(), bufio.ErrTooLong) {
			return Frame{}, errFrameTooLarge
		}
		return Frame{}, cmp.Or(d.scanner.Err(), io.EOF)
	}
	content := d.scanner.Bytes()
	var units [][]byte
	for unit := range bytes.SplitSeq(content, shortStartCode) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	picture, err := d.parseAccessUnit(units)
	if err != nil {
		return Frame{}, err
	}
	insertOffset := 0
	if getUnitType(units[0]) == nal.TypeDelimiter { // must stay first
		insertOffset = bytes.Index(content, shortStartCode) + len(shortStartCode) + len(units[0])
	}
	payload := slices.Concat(content[:insertOffset], picture.missingSets, content[insertOffset:])
	if len(payload) > protocol.MaxFrameSize {
		return Frame{}, errFrameTooLarge
	}
	frame := Frame{Kind: picture.kind, Timestamp: convertSeconds(d.seconds), Payload: payload}
	d.seconds += 1 / cmp.Or(d.frameRate, d.active.frameRate, defaultFrameRate)
	return frame, nil
}

// accessUnit accumulates what the units of one frame imply.
type accessUnit struct {
	kind protocol.FrameKind
	// missingSets holds the parameter sets that the frame needs and that a viewer who
	// joined at the latest keyframe lacks.
	missingSets []byte
}

func (a *accessUnit) markAsBase() { a.kind = min(a.kind, protocol.T0) }

func (d *h264Demuxer) parseAccessUnit(units [][]byte) (*accessUnit, error) {
	picture := &accessUnit{kind: protocol.T1}
	if slices.ContainsFunc(units, func(unit []byte) bool { return getUnitType(unit) == nal.TypeIDRSlice }) {
		picture.kind = protocol.Keyframe
		for _, sets := range [][]parameterSet{d.sequenceSets[:], d.pictureSets[:]} {
			for id := range sets {
				sets[id].delivered = false
			}
		}
	}
	for _, unit := range units {
		if err := d.parseUnit(picture, unit); err != nil {
			return nil, err
		}
	}
	if !slices.ContainsFunc(units, isSlice) {
		return nil, errors.New("input is truncated: the last H.264 access unit has no slice")
	}
	return picture, nil
}

func (d *h264Demuxer) parseUnit(picture *accessUnit, unit []byte) error {
	if unit[0]&0x80 != 0 {
		return fmt.Errorf("H.264 stream is corrupt: NAL header %#x has forbidden_zero_bit set", unit[0])
	}
	unitType := getUnitType(unit)
	if (unitType == nal.TypeSPS || unitType == nal.TypePPS) && len(unit) > maxParameterSetSize {
		return fmt.Errorf("H.264 parameter set has %d bytes; the limit is %d", len(unit), maxParameterSetSize)
	}
	switch unitType {
	case nal.TypeSPS:
		info, err := parseSPS(unit)
		if err != nil {
			return err
		}
		d.sequenceSets[info.id].storeUnit(picture, unit, info)
	case nal.TypePPS:
		fields := nal.NewReader(unit)
		id, sequenceID := fields.ReadUnsigned(maxPPSID), fields.ReadUnsigned(maxSPSID)
		if fields.HasFailed() {
			return errors.New("H.264 PPS is truncated or corrupt")
		}
		d.pictureSets[id].storeUnit(picture, unit, sequenceInfo{id: sequenceID})
	case nal.TypeSlice, nal.TypeIDRSlice:
		return d.parseSlice(picture, unit)
	case 2, 3, 4, 20, 21:
		return fmt.Errorf("%w: H.264 NAL unit type %d (data partitioning, SVC or MVC)", ErrUnsupported, unitType)
	}
	return nil
}

// storeUnit makes picture a base frame unless viewers already have unit, because
// later frames may depend on it.
func (s *parameterSet) storeUnit(picture *accessUnit, unit []byte, info sequenceInfo) {
	if !s.delivered || !bytes.Equal(s.unit, unit) {
		*s = parameterSet{unit: bytes.Clone(unit), info: info, delivered: true}
		picture.markAsBase()
	}
}

func (d *h264Demuxer) parseSlice(picture *accessUnit, unit []byte) error {
	const maxSliceType, sliceTypeCount, sliceTypeB, referenceMask = 9, 5, 1, 0x60
	fields := nal.NewReader(unit[:min(len(unit), sliceHeaderPrefixSize)])
	fields.SkipCodes(1) // first_mb_in_slice
	sliceType := fields.ReadUnsigned(maxSliceType) % sliceTypeCount
	pictureSet := &d.pictureSets[fields.ReadUnsigned(maxPPSID)]
	sequenceSet := &d.sequenceSets[pictureSet.info.id]
	switch {
	case fields.HasFailed():
		return errors.New("H.264 slice header is truncated or corrupt")
	case sliceType == sliceTypeB:
		return fmt.Errorf("%w: the H.264 stream has B-frames; encode it without them (ffmpeg -bf 0)", ErrUnsupported)
	case pictureSet.unit == nil || sequenceSet.unit == nil:
		return errors.New("H.264 slice precedes its SPS or PPS; the stream must start with both and a keyframe")
	}
	d.active = sequenceSet.info
	if unit[0]&referenceMask != 0 {
		picture.markAsBase()
	}
	if !pictureSet.delivered || !sequenceSet.delivered {
		for _, set := range []*parameterSet{sequenceSet, pictureSet} {
			picture.missingSets = append(append(picture.missingSets, nal.StartCode...), set.unit...)
			set.delivered = true
		}
		picture.markAsBase()
	}
	return nil
}
