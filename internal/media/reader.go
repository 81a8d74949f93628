// Package media reads encoded video from IVF and H.264 Annex B streams, derives
// each frame's temporal layer from its bitstream, and writes such files.
package media

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"tuvalo.example/spectator/protocol"
)

// ErrUnsupported marks input that may be valid video but cannot be published.
var ErrUnsupported = errors.New("unsupported input")

var errFrameTooLarge = fmt.Errorf("frame size exceeds the limit of %d bytes", protocol.MaxFrameSize)

// Frame is one encoded picture.
type Frame struct {
	// Kind is T1 only if no later picture depends on the frame.
	Kind protocol.FrameKind
	// Timestamp starts at 0 and strictly increases, in whole microseconds.
	Timestamp time.Duration
	// Payload belongs to the caller.
	Payload []byte
}

// demuxer splits one format into frames.
type demuxer interface {
	readFrame() (Frame, error)
	// getConfig describes the latest keyframe.
	getConfig() protocol.StreamConfig
}

// Reader reads frames from a file or a pipe, in bounded memory.
type Reader struct {
	demuxer    demuxer
	config     protocol.StreamConfig
	first      *Frame // read by NewReader and not yet returned
	frameCount int
	err        error
}

// NewReader identifies the format of input and reads its first frame, which must
// be a keyframe. frameRate sets the timestamps of H.264, which has none; 0 means
// the rate in its SPS, or else 30.
func NewReader(input io.Reader, frameRate float64) (*Reader, error) {
	if frameRate != 0 && !isValidFrameRate(frameRate) {
		return nil, fmt.Errorf("frame rate %v must be between 1 and %d", frameRate, protocol.MaxFrameRate)
	}
	demuxer, err := openDemuxer(bufio.NewReader(input), frameRate)
	if err != nil {
		return nil, err
	}
	first, err := demuxer.readFrame()
	switch {
	case errors.Is(err, io.EOF):
		return nil, errors.New("input contains no frames")
	case err != nil:
		return nil, fmt.Errorf("frame 1: %w", err)
	case first.Kind != protocol.Keyframe:
		return nil, errors.New("frame 1 is not a keyframe")
	}
	reader := &Reader{demuxer: demuxer, config: demuxer.getConfig(), first: &first}
	if err := reader.config.Validate(); err != nil {
		return nil, fmt.Errorf("frame 1: %w", err)
	}
	return reader, nil
}

// StreamConfig returns the codec and the size of the first frame.
func (r *Reader) StreamConfig() protocol.StreamConfig { return r.config }

// ReadFrame returns the next frame, or io.EOF after the last. Errors are final.
func (r *Reader) ReadFrame() (Frame, error) {
	if r.err != nil {
		return Frame{}, r.err
	}
	r.frameCount++
	if first := r.first; first != nil {
		r.first = nil
		return *first, nil
	}
	frame, err := r.demuxer.readFrame()
	if err != nil && !errors.Is(err, io.EOF) {
		err = fmt.Errorf("frame %d: %w", r.frameCount, err)
	}
	r.err = err
	return frame, err
}

// signatureSize covers every signature.
const signatureSize = 16

// unsupportedFormats lets the error name a format that users are likely to try.
var unsupportedFormats = []struct {
	offset          int
	signature, name string
}{
	{4, "ftyp", "an MP4 or QuickTime container"},
	{0, "\x1a\x45\xdf\xa3", "a WebM or Matroska container"},
	{0, "RIFF", "an AVI container"},
	{0, "FLV", "an FLV container"},
	{0, "OggS", "an Ogg container"},
	{0, "\x47\x40", "an MPEG transport stream"},
	{0, "\x00\x00\x01\xba", "an MPEG program stream"},
	{0, "\x00\x00\x00\x01\x40\x01", "H.265"},
	{0, "\x00\x00\x00\x01\x46\x01", "H.265"},
}

func openDemuxer(input *bufio.Reader, frameRate float64) (demuxer, error) {
	prefix, err := input.Peek(signatureSize)
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case len(prefix) == 0:
		return nil, errors.New("input is empty")
	case bytes.HasPrefix(prefix, []byte(ivfSignature)) && frameRate != 0:
		return nil, errors.New("a frame rate applies only to H.264; IVF has its own timestamps")
	case bytes.HasPrefix(prefix, []byte(ivfSignature)):
		return newIVFDemuxer(input)
	}
	const expected = "expected VP8 in IVF (ffmpeg -c:v libvpx -f ivf) or H.264 Annex B (ffmpeg -c:v libx264 -bf 0 -f h264)"
	for _, format := range unsupportedFormats {
		if bytes.HasPrefix(prefix[min(format.offset, len(prefix)):], []byte(format.signature)) {
			return nil, fmt.Errorf("%w: found %s; %s", ErrUnsupported, format.name, expected)
		}
	}
	if zeroCount := len(prefix) - len(bytes.TrimLeft(prefix, "\x00")); zeroCount >= 2 && bytes.HasPrefix(prefix[zeroCount:], []byte{1}) {
		return newH264Demuxer(input, frameRate), nil
	}
	return nil, fmt.Errorf("%w: unknown format that starts with %q; %s", ErrUnsupported, prefix, expected)
}

func isValidFrameRate(frameRate float64) bool {
	return 1 <= frameRate && frameRate <= protocol.MaxFrameRate
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
}
