//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA80StoppedClockShortensALowFrameRate(t *testing.T) {
	const interval, frameCount = 200 * time.Millisecond, 90
	var input []time.Duration
	var timestamp time.Duration
	for index := range frameCount {
		if index < 30 || index >= 55 {
			timestamp += interval
		}
		input = append(input, timestamp)
	}
	frames, _ := requireFrames(t, buildIVF(t, input...))
	var failures []string
	if duration := frames[frameCount].Timestamp; (duration - frameCount*interval).Abs() > time.Second {
		failures = append(failures, fmt.Sprintf("18s were recorded as %v", duration))
	}
	knownbug.Bug{ID: "WA80", Symptom: `^18s were recorded as 15`}.ExpectFailures(t, failures)
}
