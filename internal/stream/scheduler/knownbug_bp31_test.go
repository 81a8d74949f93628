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

// The match and the link are those of the group medium in the scenario variable_keyframes.
func TestKnownBugBP31VeryLargeKeyframesCostFrames(t *testing.T) {
	const streamCount = 200
	var failures []string
	for seed := range uint64(streamCount) {
		stream := recordStream(streamOptions{seed: seed, duration: 40 * time.Second, keyframeInterval: 10 * time.Second, keyframeRatio: 40, sizeVariation: 0.6})
		viewer := conditions{seed: seed, link: link.NewConstant(7500, 40*millisecond, 100*millisecond)}
		result := simulateViewer(stream, viewer)
		testenv.RequireNoError(t, result.err)
		if missedCount := result.countMissed(stream, &viewer); missedCount > 0 {
			maxSize := 0
			for _, frame := range stream.frames {
				maxSize = max(maxSize, frame.Size)
			}
			failures = append(failures, fmt.Sprintf("seed %d: missed %d frames; has a frame of 1.7 MB: %t", seed, missedCount, maxSize >= 1_700_000))
		}
	}
	knownbug.Bug{ID: "BP31", Symptom: `has a frame of 1\.7 MB: true$`}.ExpectFailures(t, failures)
}
