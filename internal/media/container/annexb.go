package container

import (
	"bytes"
	"cmp"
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
	unknownErr := fmt.Errorf("%w: unknown format that starts with %q; "+
		"expected MP4, Matroska, WebM, MPEG-TS, FLV, IVF, or H.264 Annex B with an SPS", codec.ErrUnsupported, prefix)
	var hasSPS, isAtEnd bool
	handleUnit := func(data []byte, _ int) error {
		if data == nil {
			return nil
		}
		hasSPS = hasSPS || len(avc.ExtractNalusOfTypeFromByteStream(avc.NALU_SPS, data, false)) > 0
		return handle(Packet{Track: Track{Codec: codec.H264}, Data: data, IsEndUnproven: isAtEnd})
	}
	var splitter accessUnitSplitter
	var err error
	for buffer := make([]byte, input.Size()); err == nil; {
		count, readErr := input.Read(buffer)
		err = cmp.Or(splitter.write(buffer[:count], handleUnit), readErr)
	}
	if errors.Is(err, io.EOF) {
		last := splitter.flush()
		hasSlice := slices.ContainsFunc(avc.ExtractNalusFromByteStream(last), nal.IsSlice)
		isAtEnd = hasSlice
		err = handleUnit(last, 0)
		if err == nil && hasSPS && !hasSlice {
			return io.ErrUnexpectedEOF
		}
	}
	if !hasSPS && (err == nil || errors.Is(err, ErrFrameTooLarge)) {
		return unknownErr
	}
	return err
}

// accessUnitSplitter divides an H.264 byte stream that may start anywhere. It scans each byte once.
// The zero value is ready to use.
type accessUnitSplitter struct {
	data       []byte
	position   int // of data in the stream
	scanOffset int
	// isAligned is true if data starts an access unit, and foundSlice if that has a slice before scanOffset.
	isAligned, foundSlice bool
}

// startsAccessUnit applies H.264 section 7.4.1.2.3 to a unit of at least two bytes that follows a slice.
// Slices must be in raster order.
func startsAccessUnit(unit []byte) bool {
	if nal.IsSlice(unit) {
		return unit[1]&0x80 != 0 // first_mb_in_slice is 0
	}
	return nal.TypeSEI <= nal.GetType(unit) && nal.GetType(unit) <= nal.TypeDelimiter
}

// findFirstUnit returns what follows the start code with which data begins, or nil.
func findFirstUnit(data []byte) []byte {
	zeros, unit, found := bytes.Cut(data, shortStartCode)
	if !found || len(bytes.Trim(zeros, "\x00")) > 0 {
		return nil
	}
	return unit
}

func (s *accessUnitSplitter) getEndPosition() int { return s.position + len(s.data) }

// write calls handle at the start of each access unit, with its position and with a copy of the
// previous one. That is nil at the first, because the bytes before it are incomplete.
func (s *accessUnitSplitter) write(data []byte, handle func(previous []byte, position int) error) error {
	s.data = append(s.data, data...)
	for {
		index := bytes.Index(s.data[s.scanOffset:], shortStartCode)
		offset := s.scanOffset + index
		if index < 0 || offset+boundarySize > len(s.data) {
			break
		}
		unit := s.data[offset+len(shortStartCode):]
		if (s.foundSlice || !s.isAligned) && startsAccessUnit(unit) {
			position, previous := s.position+offset, bytes.TrimSuffix(s.data[:offset], []byte{0})
			if err := handle(s.takeBytes(len(previous)), position); err != nil {
				return err
			}
			offset, s.isAligned = position-s.position, true
		}
		s.scanOffset, s.foundSlice = offset+len(shortStartCode), s.foundSlice || nal.IsSlice(unit)
	}
	s.scanOffset = max(s.scanOffset, len(s.data)-boundarySize)
	if len(s.data) > protocol.MaxFrameSize+1+boundarySize {
		return ErrFrameTooLarge
	}
	return nil
}

// flush returns the last access unit, or nil. The stream may then continue anywhere.
func (s *accessUnitSplitter) flush() []byte { return s.takeBytes(len(s.data)) }

func (s *accessUnitSplitter) takeBytes(count int) (accessUnit []byte) {
	if s.isAligned {
		accessUnit = bytes.Clone(s.data[:count])
	}
	*s = accessUnitSplitter{data: s.data[count:], position: s.position + count}
	return accessUnit
}
