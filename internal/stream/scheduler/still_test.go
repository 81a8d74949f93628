package scheduler

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestMotionAfterAStillPictureCostsNoFrame(t *testing.T) {
	const viewerCount = 20
	t.Parallel()
	for _, test := range []struct {
		name                                                        string
		firstStart, stillDuration, motionDuration, keyframeInterval time.Duration
	}{
		{"alternating", 2300 * millisecond, 5 * time.Second, 2300 * millisecond, 2 * time.Second},
		{"still from the start", 0, 5 * time.Second, 2300 * millisecond, 2 * time.Second},
		{"long still", 3 * time.Second, 40100 * millisecond, time.Minute, 2 * time.Second},
		{"brief motion in a long GOP", 100 * millisecond, 2900 * millisecond, 100 * millisecond, time.Minute},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			options := streamOptions{seed: 1, duration: time.Minute, bitrateKbps: 4000, keyframeRatio: 4, keyframeInterval: test.keyframeInterval}
			for start := test.firstStart; start < options.duration; start += test.stillDuration + test.motionDuration {
				options.stills = append(options.stills, interval{start, start + test.stillDuration})
			}
			stream := recordStream(options)
			for seed := range uint64(viewerCount) {
				viewer := conditions{seed: seed, link: link.NewConstant(100_000, millisecond, time.Second), jitter: 30 * millisecond}
				result := simulateViewer(stream, viewer)
				testenv.RequireNoError(t, result.err)
				if missedCount := result.countMissed(stream, &viewer); missedCount > 0 {
					t.Errorf("viewer %d missed %d of %d frames", seed, missedCount, len(stream.frames))
					printTrace(stream, viewer, test.name)
				}
			}
		})
	}
}
