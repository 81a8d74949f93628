package e2e

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/framepattern"
	"tuvalo.example/spectator/internal/testing/testcluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// writeTracks writes a GOP with audio, and returns its headers without capture times.
func writeTracks(t *testing.T, publisher *client.Publisher, hasBFrames bool) (headers []protocol.FrameHeader) {
	const frameInterval = 20 * time.Millisecond
	for index := range 13 {
		video := client.EncodedFrame{Timestamp: time.Duration(index) * frameInterval, Payload: make([]byte, 2000)}
		if index > 0 {
			pattern := framepattern.GetReorderedFrame(index)
			if video.Kind = pattern.Kind; hasBFrames {
				video.PresentationOffset = time.Duration(pattern.OffsetFrameCount) * frameInterval
			}
		}
		audio := client.EncodedFrame{Kind: protocol.Audio, Timestamp: video.Timestamp, Payload: []byte{0xf8}}
		for _, frame := range []client.EncodedFrame{video, audio} {
			header := testenv.Must(publisher.WriteFrame(frame))(t)
			header.CaptureTime = 0
			headers = append(headers, header)
		}
	}
	return headers
}

func readToEnd(ctx context.Context, viewer *client.Viewer) (headers []protocol.FrameHeader, config protocol.StreamConfig, err error) {
	for {
		frame, err := viewer.ReadFrame(ctx)
		if err != nil {
			slices.SortFunc(headers, func(a, b protocol.FrameHeader) int { return a.Compare(b.FrameID) })
			return headers, config, err
		}
		frame.CaptureTime = 0
		headers, config = append(headers, frame.FrameHeader), frame.Config
	}
}

func TestViewersGetOnlyWhatTheyDeclare(t *testing.T) {
	runInParallel(t, clusterCoreCount)
	c := testcluster.Start(t, localcluster.Spec{Archives: 3})
	audio := protocol.AudioConfig{Codec: "opus", SampleRate: 48_000, ChannelCount: 1}
	for match, test := range map[string]struct {
		reorderDepth int
		options      client.WatchOptions
	}{
		"both-tracks":  {framepattern.ReorderDepth, client.WatchOptions{Audio: true, AcceptsReordering: true}},
		"video-only":   {0, client.WatchOptions{}},
		"incompatible": {framepattern.ReorderDepth, client.WatchOptions{Audio: true}},
	} {
		t.Run(match, func(t *testing.T) {
			ctx := testcluster.NewContext(t)
			config := protocol.StreamConfig{Codec: "vp8", Width: 64, Height: 48, Audio: audio, ReorderDepth: test.reorderDepth}
			publisher := testenv.Must(c.Client.Publish(ctx, match, client.PublishOptions{Config: config}))(t)
			defer publisher.Close()
			viewer := testenv.Must(c.Client.Watch(ctx, match, test.options))(t)
			defer viewer.Close()
			waitOnRelay(t, viewer, "")
			expected := writeTracks(t, publisher, test.reorderDepth > 0)
			go func() { _ = publisher.Finish(ctx) }() // the viewer needs the end

			actual, actualConfig, err := readToEnd(ctx, viewer)
			if !test.options.Audio {
				expected = slices.DeleteFunc(expected, func(header protocol.FrameHeader) bool { return !header.Kind.IsVideo() })
			}
			if test.reorderDepth > 0 && !test.options.AcceptsReordering {
				testenv.RequireCode(t, err, protocol.CodeUnsupportedVersion)
				expected = nil
			} else if !errors.Is(err, io.EOF) || actualConfig.HasAudio() != test.options.Audio {
				t.Errorf("the viewer stopped with error %v and config %+v", err, actualConfig)
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("received %+v; expected %+v", actual, expected)
			}
		})
	}
}
