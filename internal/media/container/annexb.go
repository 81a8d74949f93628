package container

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/Eyevinn/mp4ff/avc"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/nal"
	"tuvalo.example/spectator/protocol"
)

// boundarySize is a three-byte start code, a NAL header and one more byte: enough
// to tell whether a unit starts an access unit.
const boundarySize = 5

var shortStartCode = []byte(nal.StartCode[1:])

// readAnnexB takes any input without a signature. The format has no lengths, so a frame is complete only
// when the first bytes of the next arrive, and truncation within slice data is not detectable.
func readAnnexB(input stream, handle packetHandler) error {
	prefix, _ := input.Peek(signatureSize)
	unknownErr := fmt.Errorf("%w: unknown format that starts with %q; expected MP4, Matroska, WebM, MPEG-TS, FLV, IVF, "+
		"or H.264 Annex B with an SPS", codec.ErrUnsupported, prefix)
	var hasSPS bool
	var latest []byte
	err := splitAccessUnits(input, func(data []byte) error {
		// The first unit after a cut is incomplete.
		if incomplete, _, ok := bytes.Cut(data, shortStartCode); ok {
			data = data[len(bytes.TrimSuffix(incomplete, []byte{0})):]
		}
		hasSPS = hasSPS || len(avc.ExtractNalusOfTypeFromByteStream(avc.NALU_SPS, data, false)) > 0
		latest = data
		return handle(Packet{Track: Track{Codec: codec.H264}, Data: data})
	})
	if !hasSPS && (err == nil || errors.Is(err, ErrFrameTooLarge)) {
		return unknownErr
	}
	if err == nil && !slices.ContainsFunc(avc.ExtractNalusFromByteStream(latest), nal.IsSlice) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func splitAccessUnits(input io.Reader, handle func(data []byte) error) error {
	splitter := accessUnitSplitter{Scanner: bufio.NewScanner(input)}
	splitter.Buffer(nil, protocol.MaxFrameSize+1+boundarySize)
	splitter.Split(splitter.findAccessUnit)
	for splitter.Scan() {
		if err := handle(bytes.Clone(splitter.Bytes())); err != nil {
			return err
		}
	}
	if errors.Is(splitter.Err(), bufio.ErrTooLong) {
		return ErrFrameTooLarge
	}
	return splitter.Err()
}

type accessUnitSplitter struct {
	*bufio.Scanner
	scanOffset int  // where findAccessUnit continues
	foundSlice bool // a slice precedes scanOffset
}

// startsAccessUnit applies H.264 section 7.4.1.2.3 to a unit that follows a slice.
// Slices must be in raster order.
func startsAccessUnit(unit []byte) bool {
	if nal.IsSlice(unit) {
		return unit[1]&0x80 != 0 // first_mb_in_slice is 0
	}
	return nal.TypeSEI <= nal.GetType(unit) && nal.GetType(unit) <= nal.TypeDelimiter
}

// findAccessUnit is a bufio.SplitFunc that scans each byte once.
func (s *accessUnitSplitter) findAccessUnit(data []byte, atEOF bool) (advance int, token []byte, err error) {
	for {
		index := bytes.Index(data[s.scanOffset:], shortStartCode)
		offset := s.scanOffset + index
		if index < 0 || offset+boundarySize > len(data) {
			break
		}
		unit := data[offset+len(shortStartCode):]
		if s.foundSlice && startsAccessUnit(unit) {
			token = bytes.TrimSuffix(data[:offset], []byte{0})
			break
		}
		s.scanOffset, s.foundSlice = offset+len(shortStartCode), s.foundSlice || nal.IsSlice(unit)
	}
	if token == nil && atEOF && len(data) > 0 && s.Err() == nil {
		token = data
	}
	if token == nil {
		s.scanOffset = max(s.scanOffset, len(data)-boundarySize)
	} else {
		s.scanOffset, s.foundSlice = 0, false
	}
	return len(token), token, nil
}

func joinUnits(units [][]byte) (data []byte) {
	for _, unit := range units {
		data = append(append(data, nal.StartCode...), unit...)
	}
	return data
}

func joinParameterSets(record avc.DecConfRec) []byte {
	return joinUnits(slices.Concat(record.SPSnalus, record.PPSnalus))
}

// convertSample returns the packet for a sample of MP4, Matroska or FLV, whose H.264 units have length prefixes.
func convertSample(track Track, sample []byte, seconds float64) Packet {
	packet := Packet{Track: track, Data: sample, Seconds: seconds, HasTimestamp: true}
	if track.Codec == codec.H264 && len(sample) > 0 {
		units, err := avc.GetNalusFromSample(sample)
		packet.Data, packet.Damage = joinUnits(units), err
	}
	return packet
}
