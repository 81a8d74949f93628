//go:build knownbugs

package scheduler

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugBP48StillPicturesPreventRecovery(t *testing.T) {
	const checkedFrameCount = 900
	options := streamOptions{seed: 1, duration: 70 * time.Second, bitrateKbps: 4000, keyframeRatio: 4, keyframeInterval: 2 * time.Second}
	for start := 2300 * millisecond; start < options.duration; start += 7300 * millisecond {
		options.stills = append(options.stills, interval{start, start + 5*time.Second})
	}
	stream := recordStream(options)
	var failures []string
	for _, rateKbps := range []float64{60, 100, 200, 400} {
		for _, jitter := range []time.Duration{0, millisecond, 10 * millisecond, 30 * millisecond} {
			steps := []link.Step{{Duration: 4 * time.Second, RateKbps: rateKbps}, {Duration: time.Hour, RateKbps: 1_000_000}}
			viewer := conditions{link: link.Profile{RTT: millisecond, Queue: time.Second, Steps: steps}, jitter: jitter}
			result := simulateViewer(stream, viewer)
			testenv.RequireNoError(t, result.err)
			missedCount := checkedFrameCount
			for _, frame := range result.receipts {
				if int(frame.Sequence) > len(stream.frames)-checkedFrameCount {
					missedCount--
				}
			}
			if missedCount > 0 {
				failures = append(failures, fmt.Sprintf("missed %d frames after %v kbit/s with a jitter of %v", missedCount, rateKbps, jitter))
			}
		}
	}
	knownbug.Bug{ID: "BP48", Symptom: `^missed \d+ frames`}.ExpectFailures(t, failures)
}
