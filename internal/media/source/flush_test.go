package source

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestFlushSendsTheBacklogOfAStreamAtOnce(t *testing.T) {
	const frameCount, flushTime = 600, 2 * time.Second // the backlog exceeds the burst of media.RateLimiter
	content := mediatest.EncodePattern(t, frameCount, "-c:v libx264 -preset ultrafast -g 30 -f flv")
	synctest.Test(t, func(t *testing.T) {
		source := testenv.Must(OpenStream(t.Context(), "stream", Stream{
			Demux: func(options container.Options, handle func(container.Packet) error) error {
				return container.ReadPackets(bytes.NewReader(content), options, handle)
			},
			Stop: func() {}, MaxQueuedBytes: maxQueuedBytes, OnWarning: func(message string) { t.Error(message) },
		}))(t)
		defer source.Close()
		startTime := time.Now()
		time.AfterFunc(flushTime, func() {
			if backlog := source.MeasureBacklog().Round(time.Second); backlog != 18*time.Second {
				t.Errorf("the backlog is %v; expected 18s", backlog)
			}
			source.Flush()
		})
		var publisher recordingPublisher
		var lastWriteTime time.Duration
		err := CopyFrames(t.Context(), &publisher, source, 0, func(*protocol.Frame) { lastWriteTime = time.Since(startTime) })
		if !errors.Is(err, ErrPipeClosed) || len(publisher.frames) != frameCount || lastWriteTime != flushTime {
			t.Errorf("copied %d frames in %v with error %v; expected %d in %v", len(publisher.frames), lastWriteTime, err, frameCount, flushTime)
		}
	})
}
