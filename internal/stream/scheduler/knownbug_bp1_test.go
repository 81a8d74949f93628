//go:build knownbugs

package scheduler

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP1MotionAfterAStillPictureCostsFrames(t *testing.T) {
	const stillDuration, period, viewerCount = 5 * time.Second, 7300 * millisecond, 20
	options := streamOptions{seed: 1, duration: time.Minute, bitrateKbps: 4000, keyframeRatio: 4}
	listFailures := func() (failures []string) {
		stream := recordStream(options)
		for seed := range uint64(viewerCount) {
			viewer := conditions{seed: seed, link: link.NewConstant(100_000, millisecond, time.Second), jitter: 30 * millisecond}
			if result := simulateViewer(stream, viewer); result.err != nil {
				failures = append(failures, result.err.Error())
			} else if missedCount := result.countMissed(stream, &viewer); missedCount > len(stream.frames)/30 {
				failures = append(failures, fmt.Sprintf("viewer %d missed %d of %d frames", seed, missedCount, len(stream.frames)))
			}
		}
		return failures
	}
	if failures := listFailures(); len(failures) > 0 {
		t.Errorf("without still pictures: %q", failures)
	}
	for start := period - stillDuration; start < options.duration; start += period {
		options.stills = append(options.stills, interval{start, start + stillDuration})
	}
	knownbug.Bug{ID: "BP1", Symptom: `^viewer \d+ missed `}.ExpectFailures(t, listFailures())
}
