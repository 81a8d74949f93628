//go:build knownbugs

package source

import (
	"fmt"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/message"

	"tuvalo.example/spectator/internal/media/container"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
	"tuvalo.example/spectator/internal/testing/rtmptest"
)

func TestKnownBugBP111BFramesAtOneFramePerSecondLosePictures(t *testing.T) {
	content := mediatest.RunFFmpeg(t, nil, "-f lavfi -i testsrc2=s=160x90:r=1:d=20 -f lavfi -i sine=d=20 "+
		"-pix_fmt yuv420p -threads 1 -c:v libx264 -preset veryfast -g 10 -c:a aac -f flv -")
	var tags []container.FLVTag
	for _, next := range rtmptest.SplitFLV(content) {
		if next.Type == message.TypeVideo || next.Type == message.TypeAudio {
			tags = append(tags, container.FLVTag{IsVideo: next.Type == message.TypeVideo, Milliseconds: int64(next.Timestamp), Body: next.Body})
		}
	}
	missingCount := 20
	for _, frame := range publishStream(t, tags, maxQueuedBytes, func(at time.Duration) time.Duration { return at }) {
		if frame.Kind.IsVideo() {
			missingCount--
		}
	}
	var failures []string
	if missingCount != 0 {
		failures = append(failures, fmt.Sprintf("%d pictures are missing", missingCount))
	}
	knownbug.Bug{ID: "BP111", Symptom: `^\d+ pictures are missing`}.ExpectFailures(t, failures)
}
