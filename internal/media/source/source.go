// Package source feeds a publisher in real time from the synthetic encoder, a
// file or a pipe.
package source

import (
	"context"
	"errors"
	"io"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/media/synthetic"
	"tuvalo.example/spectator/protocol"
)

// catchUpSpeed is the fastest that frames are sent after a stall, relative to real
// time. An unlimited burst would exceed the origin's rate limits.
const catchUpSpeed = 2

// Source produces a stream's frames for CopyFrames.
type Source interface {
	// GetOptions returns the stream's configuration and its encoder callbacks.
	GetOptions() client.PublishOptions
	Close()

	startEpoch(grant protocol.Grant)
	// prepareFrame returns the next frame's timestamp, or io.EOF.
	prepareFrame() (time.Duration, error)
	// takeFrame returns the prepared frame when it is due.
	takeFrame() (protocol.FrameKind, []byte)
}

// Publisher is the part of client.Publisher that CopyFrames uses.
type Publisher interface {
	Grant() protocol.Grant
	WriteFrame(frame client.EncodedFrame) (protocol.FrameHeader, error)
}

// CopyFrames writes each frame at its timestamp and then passes it to onFrame. It
// returns nil at the end of the source, when ctx ends, or, if duration is not 0,
// at the first timestamp that reaches duration.
func CopyFrames(ctx context.Context, publisher Publisher, source Source, duration time.Duration, onFrame func(*protocol.Frame)) error {
	source.startEpoch(publisher.Grant())
	startTime := time.Now()
	previous := client.EncodedFrame{CapturedAt: startTime}
	for {
		timestamp, err := source.prepareFrame()
		switch {
		case errors.Is(err, io.EOF), err != nil && errors.Is(err, ctx.Err()), duration > 0 && timestamp >= duration:
			return nil
		case err != nil:
			return err
		}
		earliestTime := previous.CapturedAt.Add((timestamp - previous.Timestamp) / catchUpSpeed)
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(max(time.Until(startTime.Add(timestamp)), time.Until(earliestTime))):
		}
		frame := client.EncodedFrame{Timestamp: timestamp, CapturedAt: time.Now()}
		frame.Kind, frame.Payload = source.takeFrame()
		header, err := publisher.WriteFrame(frame)
		if err != nil {
			return err
		}
		onFrame(&protocol.Frame{FrameHeader: header, Payload: frame.Payload})
		previous = frame
	}
}

type syntheticSource struct {
	encoder    *synthetic.Encoder
	frameCount int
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
	return client.PublishOptions{Config: s.encoder.StreamConfig(), OnKeyframeRequest: s.encoder.RequestKeyframe, OnBitrate: s.encoder.SetBitrate}
}

func (s *syntheticSource) Close() {}

func (s *syntheticSource) startEpoch(grant protocol.Grant) {
	s.encoder.StartEpoch(grant.Epoch, grant.TimestampBase.Duration())
}

func (s *syntheticSource) prepareFrame() (time.Duration, error) {
	return synthetic.GetFrameTime(s.frameCount), nil
}

func (s *syntheticSource) takeFrame() (protocol.FrameKind, []byte) {
	s.frameCount++
	frame := s.encoder.Encode(time.Duration(time.Now().UnixNano()))
	return frame.Kind, frame.Payload
}
