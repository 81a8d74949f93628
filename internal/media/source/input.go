package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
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
	// The queue must hold the startup burst of a live source.
	maxQueuedFrames = 1800
	maxQueuedBytes  = 64 << 20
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

// ErrConfigChanged is the cause of the InputError before a keyframe with another codec,
// color space or protocol.Display. The Source can then be copied to a new publisher.
var ErrConfigChanged = errors.New("the codec, the color space, the aspect ratio or the rotation changed")

// ErrPipeClosed is the cause of the InputError at the end of an input that is not a regular file.
// The program that wrote it may have finished or crashed, and nothing in the data tells which.
// If it stopped within a frame, the error is also a container.ErrTruncated.
var ErrPipeClosed = errors.New("the pipe was closed")

// inputSource reads ahead in a goroutine, so that the pacer sees when each frame arrives.
type inputSource struct {
	name        string
	input       io.ReadCloser
	openedAt    time.Time
	onWarning   func(message string)
	limiter     media.RateLimiter // keeps a backlog within the origin's limits
	stopReading context.CancelFunc
	// arrived and taken signal changes by the reading and by the sending goroutine.
	arrived, taken           chan struct{}
	burstWarning, lagWarning sync.Once
	// The sending goroutine owns these.
	epochStart, previousEpochStart media.Frame
	isChangePostponed              bool

	mutex       sync.Mutex
	queue       []media.Frame
	queuedBytes int
	pacer       pacer
	readErr     error // follows the queue; its cause is io.EOF or ErrPipeClosed at the end of the input
}

// InputOptions configures OpenFile.
type InputOptions struct {
	// FrameRate replaces the input's timestamps unless it is 0.
	FrameRate float64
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
	readCtx, stopReading := context.WithCancel(context.WithoutCancel(ctx))
	s := &inputSource{
		name: name, input: input, openedAt: time.Now(),
		onWarning:   func(message string) { options.OnWarning(name + ": " + message) },
		stopReading: stopReading, arrived: make(chan struct{}, 1), taken: make(chan struct{}, 1),
	}
	go func() {
		endErr := getEndError(input)
		err := media.ReadFrames(input, media.ReadOptions{
			FrameRate: options.FrameRate, OnWarning: s.onWarning,
			MayBeCut: errors.Is(endErr, ErrPipeClosed) && !options.EndsAtEOF,
			OnFrame:  func(frame media.Frame) error { return s.enqueueFrame(readCtx, frame) },
		})
		if errors.Is(err, container.ErrTruncated) && errors.Is(endErr, ErrPipeClosed) {
			err = fmt.Errorf("%w, because %w", err, endErr)
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.readErr = &InputError{name, cmp.Or(err, endErr)}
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

func (s *inputSource) isQueueFull() bool {
	return len(s.queue) >= maxQueuedFrames || s.queuedBytes >= maxQueuedBytes
}

// enqueueFrame returns when the queue has room for another frame.
func (s *inputSource) enqueueFrame(ctx context.Context, frame media.Frame) error {
	s.mutex.Lock()
	s.queue, s.queuedBytes = append(s.queue, frame), s.queuedBytes+len(frame.Payload)
	if frame.IsDiscontinuous {
		s.pacer.observeDiscontinuity(time.Since(s.openedAt), frame.Timestamp)
	}
	s.pacer.observeArrival(time.Since(s.openedAt), frame.Timestamp)
	s.mutex.Unlock()
	wait.Notify(s.arrived)
	return s.waitUntil(ctx, s.taken, func(now time.Duration) time.Duration {
		if !s.isQueueFull() {
			return now
		}
		s.pacer.observeFullQueue(now, s.queue[0].Timestamp)
		return noDeadline
	})
}

func (s *inputSource) probeInput(ctx context.Context) error {
	var inputErr error
	deadline := noDeadline
	var frameCount int
	var arrivalTime time.Duration // of the latest frame
	err := s.waitUntil(ctx, s.arrived, func(now time.Duration) time.Duration {
		if len(s.queue) == 0 || errors.Is(s.readErr, codec.ErrUnsupported) {
			inputErr = s.readErr // any other error is returned after the frames before it
		} else {
			s.selectEpochStart()
			deadline = min(deadline, now+probeTimeout)
		}
		if s.readErr != nil || s.isQueueFull() || s.pacer.isLive {
			return now
		}
		if len(s.queue) > frameCount {
			frameCount, arrivalTime = len(s.queue), now
		}
		if frameCount > 0 && s.queue[frameCount-1].Timestamp <= maxEarlyStartBacklog {
			return min(deadline, arrivalTime+windowDuration)
		}
		return deadline
	})
	return cmp.Or(err, inputErr)
}

// selectEpochStart starts the next epoch at the oldest queued frame, which is a keyframe. The mutex is held.
func (s *inputSource) selectEpochStart() {
	first, later := s.queue[0], s.queue[1:]
	isKeyframe := func(frame media.Frame) bool { return frame.Kind == protocol.Keyframe }
	if index := slices.IndexFunc(later, isKeyframe); index >= 0 {
		first.Config.KeyframeIntervalMillis = int(min(later[index].Timestamp-first.Timestamp, time.Hour).Milliseconds())
	}
	s.epochStart = first
}

func (s *inputSource) GetOptions() client.PublishOptions {
	return client.PublishOptions{Config: s.epochStart.Config}
}

func (s *inputSource) Close() {
	s.stopReading()
	_ = s.input.Close() // it was only read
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
	err := s.waitUntil(ctx, s.arrived, func(now time.Duration) time.Duration {
		switch {
		case len(s.queue) == 0 && s.readErr == nil:
			return noDeadline
		case len(s.queue) == 0:
			inputErr = s.readErr
		case s.queue[0].Timestamp >= endTimestamp:
			inputErr = io.EOF
		case s.queue[0].Kind == protocol.Keyframe && !s.isChangePostponed && !canDecoderFollow(s.epochStart.Config, s.queue[0].Config):
			s.previousEpochStart = s.epochStart
			s.selectEpochStart()
			inputErr = &InputError{s.name, ErrConfigChanged}
		default:
			sendTime, captureTime := s.pacer.scheduleFrame(now, s.queue[0].Timestamp)
			if sendTime > now {
				return sendTime
			}
			frame, s.isChangePostponed = s.dequeueFrame(captureTime), false
		}
		return now
	})
	err = cmp.Or(err, inputErr)
	if err != nil {
		return frame, err
	}
	time.Sleep(s.limiter.ReserveFrame(time.Since(s.openedAt), len(frame.Payload)))
	return frame, nil
}

// canDecoderFollow is true for a new size, profile or level, which a decoder takes from the bitstream.
func canDecoderFollow(announced, current protocol.StreamConfig) bool {
	return hasSameCodec(announced, current) && current.ColorSpace == announced.ColorSpace &&
		current.Display == announced.Display
}

func hasSameCodec(a, b protocol.StreamConfig) bool {
	return codec.FindName(a.Codec) == codec.FindName(b.Codec)
}

func (s *inputSource) PostponeConfigChange() bool {
	if s.isChangePostponed = hasSameCodec(s.previousEpochStart.Config, s.epochStart.Config); s.isChangePostponed {
		s.epochStart = s.previousEpochStart
	}
	return s.isChangePostponed
}

func (s *inputSource) dequeueFrame(captureTime time.Duration) client.EncodedFrame {
	frame := s.queue[0]
	s.queue[0] = media.Frame{}
	s.queue, s.queuedBytes = s.queue[1:], s.queuedBytes-len(frame.Payload)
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
		s.lagWarning.Do(func() {
			s.onWarning(fmt.Sprintf("the input has fallen over %v behind real time, so viewers see slow motion, "+
				"and a live source may discard frames; give its encoder more CPU time, or a smaller picture",
				protocol.MaxFrameAge))
		})
	}
	return client.EncodedFrame{
		Kind: frame.Kind, Timestamp: frame.Timestamp - s.epochStart.Timestamp,
		CapturedAt: s.openedAt.Add(captureTime), Payload: frame.Payload,
	}
}
