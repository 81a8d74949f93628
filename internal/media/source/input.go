package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media"
	"tuvalo.example/spectator/internal/media/codec"
	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

const (
	// probeTimeout exceeds the time in which the pacer recognizes a live source whose bursts last up to a second.
	probeTimeout = windowCount*time.Second + windowDuration
	// An input that pauses after at most maxEarlyStartBacklog of video starts before it is classified. If it
	// is live, its first frame would otherwise expire. With more video, that frame is too old already.
	maxEarlyStartBacklog = protocol.MaxFrameAge - 2*windowDuration
	noDeadline           = time.Duration(math.MaxInt64)
)

// InputError is a failure of the input and not of the publisher.
type InputError struct {
	Name string
	Err  error
}

func (e *InputError) Error() string { return e.Name + ": " + e.Err.Error() }

func (e *InputError) Unwrap() error { return e.Err }

// ErrConfigChanged is the cause of the InputError before a keyframe with another codec, color space,
// protocol.Display or audio format, or a greater reorder depth. The Source can then be copied to a new publisher.
var ErrConfigChanged = errors.New("the format of the video or the audio changed")

// ErrPipeClosed is the cause of the InputError at the end of an input that is not a regular file.
// The program that wrote it may have finished or crashed, and nothing in the data tells which.
// If it stopped within a frame, the error is also a container.ErrTruncated.
var ErrPipeClosed = errors.New("the pipe was closed")

// inputSource reads ahead in a goroutine, so that the pacer sees when each frame arrives.
type inputSource struct {
	name        string
	closeInput  func()
	openedAt    time.Time
	onWarning   func(message string)
	limiter     media.RateLimiter // keeps a backlog within the origin's limits
	stopReading context.CancelFunc
	// arrived and taken signal changes by the reading and by the sending goroutine.
	arrived, taken chan struct{}
	burstWarning   sync.Once
	// The sending goroutine owns these.
	epochStart, previousEpochStart media.Frame
	isChangePostponed              bool
	filter                         trackFilter
	warnings                       []string

	mutex sync.Mutex
	queue frameQueue
	pacer pacer
	// isFlushing disables the pacer, and the next burstCount pictures also bypass the limiter.
	isFlushing bool
	burstCount int
	readErr    error // follows the queue; its cause is io.EOF or ErrPipeClosed at the end of the input
}

// InputOptions configures OpenFile.
type InputOptions struct {
	// FrameRate replaces the input's timestamps unless it is 0.
	FrameRate  float64
	OmitsAudio bool
	// HasThirdLayer declares that the input was encoded as L1T3.
	HasThirdLayer bool
	// EndsAtEOF is true if the end of a pipe is the intended end of the input.
	EndsAtEOF bool
	OnWarning func(message string)
}

// OpenFile returns a Source that reads path, or standard input if path is "-". It reads far enough to
// tell a live source from a recording, and fails if that part cannot be published. ctx bounds only this call.
func OpenFile(ctx context.Context, path string, options InputOptions) (Source, error) {
	if path == "-" {
		return openInput(ctx, "standard input", os.Stdin, options)
	}
	var file *os.File
	openFile := func() (err error) { // a named pipe blocks it until there is a writer
		file, err = os.Open(path)
		return err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case err := <-wait.StartCall(openFile):
		if err != nil {
			return nil, err
		}
	}
	return openInput(ctx, path, file, options)
}

// getEndError returns the cause of the InputError at the end of input.
func getEndError(input io.Reader) error {
	if file, isFile := input.(*os.File); isFile {
		info, err := file.Stat()
		if err != nil || !info.Mode().IsRegular() {
			return ErrPipeClosed
		}
	}
	return io.EOF
}

func openInput(ctx context.Context, name string, input io.ReadCloser, options InputOptions) (Source, error) {
	s := &inputSource{
		name: name, queue: frameQueue{maxByteCount: maxQueuedBytes},
		closeInput: func() { _ = input.Close() }, // it was only read
		onWarning:  func(message string) { options.OnWarning(name + ": " + message) },
	}
	return s.start(ctx, func(readOptions media.ReadOptions) error {
		endErr := getEndError(input)
		readOptions.FrameRate, readOptions.OmitsAudio, readOptions.HasThirdLayer = options.FrameRate, options.OmitsAudio, options.HasThirdLayer
		readOptions.MayBeCut = errors.Is(endErr, ErrPipeClosed) && !options.EndsAtEOF
		err := media.ReadFrames(input, readOptions)
		if errors.Is(err, container.ErrTruncated) && errors.Is(endErr, ErrPipeClosed) {
			err = fmt.Errorf("%w, because %w", err, endErr)
		}
		return cmp.Or(err, endErr)
	})
}

// Stream is an input whose packets a protocol delivers. It ends as a pipe does.
type Stream struct {
	Demux container.Demuxer
	// Stop makes Demux return soon.
	Stop func()
	// MaxQueuedBytes bounds the frames that are read ahead.
	MaxQueuedBytes int
	OnWarning      func(message string)
}

// StreamSource is the Source of a Stream. Its own methods are safe for concurrent use.
type StreamSource interface {
	Source
	// MeasureBacklog returns the time until the newest picture that has arrived is due.
	MeasureBacklog() time.Duration
	// Flush makes all frames due at once, and those that arrive later as fast as a match's limits allow.
	Flush()
}

// OpenStream is OpenFile for a Stream. It turns a panic in reading it into an error of this one stream.
func OpenStream(ctx context.Context, name string, stream Stream) (StreamSource, error) {
	s := &inputSource{
		name: name, queue: frameQueue{maxByteCount: stream.MaxQueuedBytes}, closeInput: stream.Stop, onWarning: stream.OnWarning,
	}
	return s.start(ctx, func(options media.ReadOptions) (err error) {
		defer func() {
			if cause := recover(); cause != nil {
				stream.OnWarning(fmt.Sprintf("panic: %v\n%s", cause, debug.Stack()))
				err = errors.New("the stream could not be parsed")
			}
		}()
		return cmp.Or(media.DemuxFrames(stream.Demux, options), ErrPipeClosed)
	})
}

// start runs readFrames, which returns the cause of readErr, and probes its first frames.
func (s *inputSource) start(ctx context.Context, readFrames func(media.ReadOptions) error) (StreamSource, error) {
	readCtx, stopReading := context.WithCancel(context.WithoutCancel(ctx))
	s.openedAt, s.stopReading, s.arrived, s.taken = time.Now(), stopReading, make(chan struct{}, 1), make(chan struct{}, 1)
	go func() {
		err := readFrames(media.ReadOptions{
			OnWarning: s.onWarning, OnFrame: func(frame media.Frame) error { return s.enqueueFrame(readCtx, frame) },
		})
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.readErr = &InputError{s.name, err}
		wait.Notify(s.arrived)
	}()
	if err := s.probeInput(ctx); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// waitUntil calls getDeadline with the mutex held, and again after each signal, until its result has passed.
func (s *inputSource) waitUntil(
	ctx context.Context, signal chan struct{}, getDeadline func(now time.Duration) time.Duration,
) error {
	for ctx.Err() == nil {
		s.mutex.Lock()
		now := time.Since(s.openedAt)
		deadline := getDeadline(now)
		s.mutex.Unlock()
		if deadline <= now {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-signal:
		case <-time.After(deadline - now):
		}
	}
	return ctx.Err()
}

// enqueueFrame returns when the queue has space for another frame.
func (s *inputSource) enqueueFrame(ctx context.Context, frame media.Frame) error {
	s.mutex.Lock()
	s.queue.addFrame(frame)
	if frame.IsDiscontinuous {
		s.pacer.observeDiscontinuity(time.Since(s.openedAt), frame.Timestamp)
	}
	s.pacer.observeArrival(time.Since(s.openedAt), frame.Timestamp)
	s.mutex.Unlock()
	wait.Notify(s.arrived)
	return s.waitUntil(ctx, s.taken, func(now time.Duration) time.Duration {
		if !s.queue.isFull() {
			return now
		}
		s.pacer.observeFullQueue(now, s.queue.getOldest().Timestamp)
		wait.Notify(s.arrived) // the schedule may have moved
		return noDeadline
	})
}

func (s *inputSource) probeInput(ctx context.Context) error {
	var inputErr error
	deadline := noDeadline
	var frameCount int
	var arrivalTime time.Duration // of the latest frame
	err := s.waitUntil(ctx, s.arrived, func(now time.Duration) time.Duration {
		if s.queue.isEmpty() || errors.Is(s.readErr, codec.ErrUnsupported) {
			inputErr = s.readErr // any other error is returned after the frames before it
		} else {
			s.epochStart = s.queue.describeKeyframe()
			deadline = min(deadline, now+probeTimeout)
		}
		if s.readErr != nil || s.queue.isFull() || s.pacer.isLive {
			return now
		}
		if len(s.queue.video) > frameCount {
			frameCount, arrivalTime = len(s.queue.video), now
		}
		if frameCount > 0 && s.queue.video[frameCount-1].Timestamp <= maxEarlyStartBacklog {
			return min(deadline, arrivalTime+windowDuration)
		}
		return deadline
	})
	return cmp.Or(err, inputErr)
}

func (s *inputSource) GetOptions() client.PublishOptions {
	return client.PublishOptions{Config: s.epochStart.Config}
}

func (s *inputSource) MeasureBacklog() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.queue.video) == 0 {
		return 0
	}
	return s.queue.video[len(s.queue.video)-1].Timestamp + s.pacer.sendOffset - time.Since(s.openedAt)
}

func (s *inputSource) Flush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isFlushing { // an origin admits a burst of one whole queue
		s.isFlushing, s.burstCount = true, len(s.queue.video)
		wait.Notify(s.arrived)
	}
}

func (s *inputSource) Close() {
	s.stopReading()
	s.closeInput()
}

func (s *inputSource) startEpoch(protocol.Grant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isChangePostponed {
		s.pacer.startEpoch(time.Since(s.openedAt), s.epochStart.Timestamp)
	}
}

func (s *inputSource) waitForFrame(ctx context.Context, endTimestamp time.Duration) (client.EncodedFrame, error) {
	var frame client.EncodedFrame
	var inputErr error
	var isInBurst bool
	err := s.waitUntil(ctx, s.arrived, func(now time.Duration) time.Duration {
		s.skipFrames()
		if s.queue.isEmpty() {
			if inputErr = s.readErr; inputErr == nil {
				return noDeadline
			}
			return now
		}
		switch oldest := s.queue.getOldest(); {
		case oldest.Timestamp >= endTimestamp:
			inputErr = io.EOF
		case oldest.Kind == protocol.Keyframe && !s.isChangePostponed &&
			!canDecoderFollow(s.epochStart.Config, s.queue.describeKeyframe().Config):
			s.previousEpochStart, s.epochStart = s.epochStart, s.queue.describeKeyframe()
			inputErr = &InputError{s.name, ErrConfigChanged}
		case s.isFlushing:
			frame = s.dequeueFrame(now)
			if isInBurst = frame.Kind.IsVideo() && s.burstCount > 0; isInBurst {
				s.burstCount--
			}
		default:
			sendTime, captureTime := s.pacer.scheduleFrame(now, oldest.Timestamp)
			if sendTime > now {
				return sendTime
			}
			frame = s.dequeueFrame(captureTime)
		}
		return now
	})
	err = cmp.Or(err, inputErr)
	if err == nil && frame.Kind.IsVideo() && !isInBurst { // the origin admits a whole queue of audio at once
		time.Sleep(s.limiter.ReserveFrame(time.Since(s.openedAt), len(frame.Payload)))
	}
	return frame, err
}

// skipFrames removes the oldest frames while they cannot be sent. The mutex is held.
func (s *inputSource) skipFrames() {
	for !s.queue.isEmpty() {
		warning := s.filter.findSkipReason(s.queue.getOldest(), &s.epochStart)
		if warning == "" {
			return
		}
		s.warnOnce(warning)
		s.queue.removeOldest()
		wait.Notify(s.taken)
	}
}

// warnOnce belongs to the sending goroutine.
func (s *inputSource) warnOnce(message string) {
	if !slices.Contains(s.warnings, message) {
		s.warnings = append(s.warnings, message)
		s.onWarning(message)
	}
}

// canDecoderFollow is true for a new size, profile or level, which a decoder takes from the bitstream.
func canDecoderFollow(announced, current protocol.StreamConfig) bool {
	return canCarryFrames(announced, current) && current.ColorSpace == announced.ColorSpace &&
		current.Display == announced.Display && current.Audio == announced.Audio
}

// canCarryFrames reports whether an epoch with the announced configuration can have the current frames at all.
func canCarryFrames(announced, current protocol.StreamConfig) bool {
	return codec.FindName(announced.Codec) == codec.FindName(current.Codec) && current.ReorderDepth <= announced.ReorderDepth
}

func (s *inputSource) PostponeConfigChange() bool {
	if s.isChangePostponed = canCarryFrames(s.previousEpochStart.Config, s.epochStart.Config); s.isChangePostponed {
		s.epochStart = s.previousEpochStart
	}
	return s.isChangePostponed
}

func (s *inputSource) dequeueFrame(captureTime time.Duration) client.EncodedFrame {
	frame := s.queue.removeOldest()
	s.filter.highestTimestamp = max(s.filter.highestTimestamp, frame.Timestamp)
	s.isChangePostponed = s.isChangePostponed && !frame.Kind.IsVideo()
	wait.Notify(s.taken)
	if s.pacer.burstDuration > maxCountedWait {
		s.burstWarning.Do(func() {
			s.onWarning(fmt.Sprintf("frames arrive in bursts of %v, which delays viewers as much "+
				"although their frame age counts only %v; "+
				"use a container without segments (ffmpeg -f flv or -f ivf)",
				s.pacer.burstDuration.Round(100*time.Millisecond), maxCountedWait))
		})
	}
	if s.pacer.measureLag() > protocol.MaxFrameAge {
		s.warnOnce("the input has fallen over 2s behind real time, so viewers see slow motion, " +
			"and a live source may discard frames; give its encoder more CPU time, or a smaller picture")
	}
	return client.EncodedFrame{
		Kind: frame.Kind, Timestamp: frame.Timestamp - s.epochStart.Timestamp,
		PresentationOffset: frame.PresentationOffset, CapturedAt: s.openedAt.Add(captureTime), Payload: frame.Payload,
	}
}
