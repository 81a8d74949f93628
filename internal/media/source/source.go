// Package source feeds a publisher in real time from the synthetic encoder, a
// file, a pipe or a network stream.
package source

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/internal/node/wait"
	"tuvalo.example/spectator/protocol"
)

// catchUpSpeed is the fastest that the synthetic encoder runs after a stall, relative to
// real time. An unlimited burst would exceed the origin's rate limits.
const catchUpSpeed = 2

// signalDeliveryDelay is how far a sender's exit may overtake the signal that was sent to their whole pipeline.
const signalDeliveryDelay = 250 * time.Millisecond

// Source produces a stream's frames for CopyFrames.
type Source interface {
	// GetOptions returns the stream's configuration and its encoder callbacks.
	GetOptions() client.PublishOptions
	// PostponeConfigChange may follow ErrConfigChanged. It lets the same publisher continue until the
	// next keyframe, and returns false if that is impossible, because the codec or the reorder depth has changed.
	PostponeConfigChange() bool
	Close()

	startEpoch(grant protocol.Grant)
	// waitForFrame returns the next frame when it is due, or io.EOF at the end of the source or at endTimestamp.
	waitForFrame(ctx context.Context, endTimestamp time.Duration) (client.EncodedFrame, error)
}

// Publisher is the part of client.Publisher that CopyFrames uses.
type Publisher interface {
	Grant() protocol.Grant
	WriteFrame(frame client.EncodedFrame) (protocol.FrameHeader, error)
}

// CopyFrames writes each frame when it is due and then passes it to onFrame. It
// returns nil at the end of a file, when ctx ends, or, if duration is not 0,
// at the first timestamp that reaches duration. At the end of a pipe it returns ErrPipeClosed.
func CopyFrames(
	ctx context.Context, publisher Publisher, source Source, duration time.Duration, onFrame func(*protocol.Frame),
) error {
	source.startEpoch(publisher.Grant())
	for {
		frame, err := source.waitForFrame(ctx, cmp.Or(duration, noDeadline))
		if errors.Is(err, ErrPipeClosed) {
			_ = wait.Sleep(ctx, signalDeliveryDelay) // the first case below handles a signal
		}
		switch {
		case errors.Is(err, io.EOF), err != nil && ctx.Err() != nil: // a signal may also truncate the input
			return nil
		case err != nil:
			return err
		}
		header, err := publisher.WriteFrame(frame)
		if err != nil {
			return err
		}
		onFrame(&protocol.Frame{FrameHeader: header, Payload: frame.Payload})
	}
}

type syntheticSource struct {
	encoder   *synthetic.Encoder
	startTime time.Time
	previous  client.EncodedFrame
}

// NewSynthetic returns an endless Source that obeys keyframe and bitrate commands.
// The capture time in its tags is the time since the Unix epoch.
func NewSynthetic(config synthetic.Config) (Source, error) {
	encoder, err := synthetic.NewEncoder(config)
	if err != nil {
		return nil, err
	}
	return &syntheticSource{encoder: encoder}, nil
}

func (s *syntheticSource) GetOptions() client.PublishOptions {
	return client.PublishOptions{
		Config: s.encoder.StreamConfig(), OnKeyframeRequest: s.encoder.RequestKeyframe, OnBitrate: s.encoder.SetBitrate,
	}
}

func (s *syntheticSource) PostponeConfigChange() bool { return false }

func (s *syntheticSource) Close() {}

func (s *syntheticSource) startEpoch(grant protocol.Grant) {
	s.encoder.StartEpoch(grant.Epoch, grant.TimestampBase.Duration())
	s.startTime = time.Now()
}

func (s *syntheticSource) waitForFrame(ctx context.Context, endTimestamp time.Duration) (client.EncodedFrame, error) {
	timestamp := s.encoder.GetNextFrameTime()
	if timestamp >= endTimestamp {
		return client.EncodedFrame{}, io.EOF
	}
	earliestTime := s.previous.CapturedAt.Add((timestamp - s.previous.Timestamp) / catchUpSpeed)
	select {
	case <-ctx.Done():
		return client.EncodedFrame{}, ctx.Err()
	case <-time.After(max(time.Until(s.startTime.Add(timestamp)), time.Until(earliestTime))):
	}
	now := time.Now()
	frame := s.encoder.Encode(time.Duration(now.UnixNano()))
	s.previous = client.EncodedFrame{Kind: frame.Kind, Timestamp: timestamp, CapturedAt: now, Payload: frame.Payload}
	return s.previous, nil
}
