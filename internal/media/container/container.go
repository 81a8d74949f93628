// Package container extracts one video and one audio track of MP4, Matroska, WebM, MPEG-TS,
// FLV, IVF and H.264 Annex B input. It reads a pipe no further than the next packet needs.
package container

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/timeline"
	"tuvalo.example/spectator/protocol"
)

const (
	remuxAdvice    = "repackage it (ffmpeg -i FILE -c copy -f matroska -)"
	encodeAdvice   = "encode H.264, VP8, VP9 or AV1 (ffmpeg -i FILE -c:v libx264 -g 60 -c:a aac -f flv -)"
	reencodeAdvice = "encode it again (ffmpeg -i FILE -c:v libx264 -g 60 -c:a aac -f flv -)"

	// maxElementSize is that of the largest FLV tag. It also bounds a Matroska block.
	maxElementSize = 16 << 20
)

var errEncrypted = fmt.Errorf("%w: the track is encrypted; publish a decrypted copy", codec.ErrUnsupported)

// ErrEditStart is why frames are skipped if one that IsOmitted precedes them in their GOP.
var ErrEditStart = errors.New("the MP4 edit list removes the keyframe before them; to publish them, " + reencodeAdvice)

// ErrFrameTooLarge reports a frame above protocol.MaxFrameSize.
var ErrFrameTooLarge = fmt.Errorf("%w: frame size exceeds the limit of %d bytes; "+
	"limit the bitrate (ffmpeg -maxrate 16M -bufsize 16M)", codec.ErrUnsupported, protocol.MaxFrameSize)

// Packet is the input of a codec.Parser, or an audio packet. Headers that a container stores apart from
// the frames are a packet too.
type Packet struct {
	Track
	// Audio is set in the packets of the audio track, which have no Track.
	Audio *codec.AudioFormat
	// Data belongs to the receiver, and may be empty.
	Data []byte
	// Input has the frame's presentation time, which may repeat or jump.
	timeline.Input
	// IsOmitted is true for a frame that an edit list removes from the presentation.
	IsOmitted bool
	// IsEndUnproven is true for a last frame that only the end of the input has completed.
	IsEndUnproven bool
	// Damage is set if part of the track is missing or unreadable here. The packet
	// then has no Track, unless it stands for one frame or header.
	Damage error
}

func newTimestamp(seconds float64, timeBase int) timeline.Input {
	return timeline.Input{Seconds: seconds, HasTimestamp: true, TimeBase: timeBase}
}

// packetHandler stops a demuxer by returning an error.
type packetHandler = func(Packet) error

// Options configures ReadPackets.
type Options struct {
	// OmitsAudio ignores all audio, without a warning.
	OmitsAudio bool
	// OnWarning may get a message repeatedly.
	OnWarning func(message string)
}

// stream is the input of a demuxer.
type stream struct {
	*bufio.Reader
	Options
	unbuffered io.Reader
	isFile     bool
}

type demuxer func(input stream, handle packetHandler) error

// signatureSize covers every signature.
const signatureSize = 8

var formats = []struct {
	offset    int
	signature string
	demux     demuxer
}{
	{0, ivfSignature, readIVF},
	{0, "\x1a\x45\xdf\xa3", readMatroska},
	{0, flvSignature, readFLV},
	{4, "ftyp", readMP4},
	{4, "moov", readMP4},
	{4, "mdat", readMP4},
	{4, "wide", readMP4},
	{4, "free", readMP4},
	{4, "skip", readMP4},
	{4, "styp", readMP4},
	{4, "moof", readMP4},
	{0, "RIFF", refuseFormat("an AVI container", remuxAdvice)},
	{0, "OggS", refuseFormat("an Ogg container", remuxAdvice)},
	{0, "nut/", refuseFormat("a NUT container", remuxAdvice)},
	{0, "\x30\x26\xb2\x75", refuseFormat("an ASF container", remuxAdvice)},
	{0, "\x06\x0e\x2b\x34", refuseFormat("an MXF container", remuxAdvice)},
	{0, "\x00\x00\x01\xba", refuseFormat("an MPEG program stream", remuxAdvice)},
	{0, "\x12\x00\x0a", refuseFormat("AV1 without a container", remuxAdvice)},
	{0, "\x00\x00\x00\x01\x40\x01", refuseFormat("H.265", encodeAdvice)},
	{0, "\x00\x00\x00\x01\x46\x01", refuseFormat("H.265", encodeAdvice)},
	{0, "\x00\x00\x01\xb3", refuseFormat("MPEG-2 video", encodeAdvice)},
	{0, "YUV4MPEG", refuseFormat("uncompressed video", encodeAdvice)},
}

func refuseFormat(name, advice string) demuxer {
	return func(stream, packetHandler) error {
		return fmt.Errorf("%w: found %s; %s", codec.ErrUnsupported, name, advice)
	}
}

func newCodecError(description string) error {
	return fmt.Errorf("%w: found %s; %s", codec.ErrUnsupported, description, encodeAdvice)
}

// ErrTruncated means that the input ends within a frame or another element of its container.
var ErrTruncated = errors.New("input is truncated")

// Demuxer is ReadPackets for an input that it has already.
type Demuxer = func(options Options, handle func(Packet) error) error

// ReadPackets identifies the format of input and passes each packet to handle. It returns
// nil at the end of input, and any error of handle unchanged.
func ReadPackets(input io.Reader, options Options, handle func(Packet) error) error {
	buffered := stream{bufio.NewReaderSize(input, 2*maxSyncOffset), options, input, canSeek(input)}
	prefix, err := buffered.Peek(signatureSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case len(prefix) == 0:
		return errors.New("input is empty")
	}
	err = selectDemuxer(buffered, prefix)(buffered, handle)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrTruncated
	}
	return err
}

func selectDemuxer(input stream, prefix []byte) demuxer {
	for _, format := range formats {
		if bytes.HasPrefix(prefix[min(format.offset, len(prefix)):], []byte(format.signature)) {
			return format.demux
		}
	}
	// These two have no file header, so a pipe may start at any byte.
	if findTransportStride(input) != 0 {
		return readTransportStream
	}
	return readAnnexB
}

// readFrameData reads size bytes, and refuses a size that no frame may have before it allocates them.
func readFrameData(input io.Reader, size uint32) ([]byte, error) {
	if size > protocol.MaxFrameSize {
		return nil, ErrFrameTooLarge
	}
	data := make([]byte, size)
	_, err := io.ReadFull(input, data)
	return data, err
}

// readUint decodes a big-endian field of up to 8 bytes.
func readUint(field []byte) (value int) {
	for _, part := range field {
		value = value<<8 | int(part)
	}
	return value
}

// withElementBuffer returns a stream that can peek at a whole element and the next one's header. A
// demuxer can then check an element before it consumes it, and search within one that is damaged.
func (s stream) withElementBuffer() stream {
	s.Reader = bufio.NewReaderSize(s.Reader, maxElementSize+64)
	return s
}

// canSeek is false for a pipe.
func canSeek(input io.Reader) bool {
	seeker, isSeeker := input.(io.Seeker)
	if !isSeeker {
		return false
	}
	_, err := seeker.Seek(0, io.SeekCurrent)
	return err == nil
}

// canPeek reports whether a Peek of size bytes would not wait for a live source. Damage to the end
// of a frame often shows only in what follows it, but looking there must not delay a live frame.
func (s stream) canPeek(size int) bool { return s.isFile || s.Buffered() >= size }

// isAtEnd waits for the next byte or the end of the input.
func (s stream) isAtEnd() bool {
	_, err := s.Peek(1)
	return errors.Is(err, io.EOF)
}
