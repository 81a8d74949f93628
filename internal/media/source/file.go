package source

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/protocol"
)

const (
	// probeFrameCount bounds the frames read from a regular file before publishing.
	probeFrameCount = 600
	// slowJoinInterval is the keyframe interval above which joins wait noticeably. The
	// margin admits 60 frames at 29.97 frames per second.
	slowJoinInterval = protocol.MaxFrameAge + 100*time.Millisecond
)

type fileSource struct {
	name      string
	file      *os.File
	stopRead  context.CancelFunc
	reader    *media.Reader
	config    protocol.StreamConfig
	onWarning func(message string) // nil after the warning

	frame             media.Frame
	keyframeTimestamp time.Duration
}

// OpenFile returns a Source that reads path, or standard input if path is "-".
// frameRate is that of media.NewReader. The end of ctx interrupts any read.
// onWarning is called once if keyframes are so rare that joins are slow.
func OpenFile(ctx context.Context, path string, frameRate float64, onWarning func(message string)) (Source, error) {
	s := &fileSource{name: "standard input", file: os.Stdin, onWarning: onWarning}
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		s.name, s.file = path, file
	}
	ctx, s.stopRead = context.WithCancel(ctx)
	if err := s.openReader(ctx, frameRate); err != nil {
		s.Close()
		return nil, fmt.Errorf("%s: %w", s.name, err)
	}
	return s, nil
}

func (s *fileSource) openReader(ctx context.Context, frameRate float64) error {
	keyframeInterval, err := probeFile(s.file, frameRate)
	if errors.Is(err, media.ErrUnsupported) {
		return err // Any other error recurs later, after the frames before it are published.
	}
	// A read of standard input cannot be interrupted, but a read of io.Pipe can.
	pipeReader, pipeWriter := io.Pipe()
	context.AfterFunc(ctx, func() { pipeWriter.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(pipeWriter, s.file)
		pipeWriter.CloseWithError(err)
	}()
	if s.reader, err = media.NewReader(pipeReader, frameRate); err != nil {
		return err
	}
	s.config = s.reader.StreamConfig()
	s.config.KeyframeIntervalMillis = int(keyframeInterval.Milliseconds())
	s.checkKeyframeInterval(keyframeInterval)
	return nil
}

// probeFile returns the duration of a seekable file's first GOP, or 0 if it is
// unknown. It does not change the file offset.
func probeFile(file *os.File, frameRate float64) (time.Duration, error) {
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	reader, err := media.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset), frameRate)
	if err != nil {
		return 0, err
	}
	for range probeFrameCount {
		frame, err := reader.ReadFrame()
		if err != nil {
			return 0, err
		}
		if frame.Kind == protocol.Keyframe && frame.Timestamp > 0 {
			return frame.Timestamp, nil
		}
	}
	return 0, nil
}

func (s *fileSource) checkKeyframeInterval(interval time.Duration) {
	if interval > slowJoinInterval && s.onWarning != nil {
		s.onWarning(fmt.Sprintf("%s has a keyframe interval (GOP) of at least %v and cannot obey keyframe requests, so joins are slow: "+
			"a new viewer waits for the next keyframe. Encode one at least every %v (ffmpeg -g 60 at 30 fps)",
			s.name, interval.Truncate(100*time.Millisecond), protocol.MaxFrameAge))
		s.onWarning = nil
	}
}

func (s *fileSource) GetOptions() client.PublishOptions {
	return client.PublishOptions{Config: s.config}
}

func (s *fileSource) Close() {
	s.stopRead()
	if s.file != os.Stdin {
		_ = s.file.Close() // the file was only read
	}
}

func (s *fileSource) startEpoch(protocol.Grant) {}

func (s *fileSource) prepareFrame() (timestamp time.Duration, err error) {
	if s.frame, err = s.reader.ReadFrame(); err != nil {
		return 0, fmt.Errorf("%s: %w", s.name, err)
	}
	s.checkKeyframeInterval(s.frame.Timestamp - s.keyframeTimestamp)
	if s.frame.Kind == protocol.Keyframe {
		s.keyframeTimestamp = s.frame.Timestamp
	}
	return s.frame.Timestamp, nil
}

func (s *fileSource) takeFrame() (protocol.FrameKind, []byte) { return s.frame.Kind, s.frame.Payload }
