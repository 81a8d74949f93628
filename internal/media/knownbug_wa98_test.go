//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA98StoppedClockShortensAnInputWithBursts(t *testing.T) {
	const frameCount, stopTime, stopDuration = 720, 5 * time.Second, 5 * time.Second
	var input []time.Duration
	for index := 1; index <= frameCount; index++ {
		arrivalTime := time.Duration(index/3) * 100 * time.Millisecond
		input = append(input, max(min(arrivalTime, stopTime), arrivalTime-stopDuration))
	}
	frames, _ := requireFrames(t, buildIVF(t, input...))
	var failures []string
	if duration := frames[frameCount].Timestamp; (duration - 24*time.Second).Abs() > time.Second {
		failures = append(failures, fmt.Sprintf("24s were recorded as %v", duration))
	}
	knownbug.Bug{ID: "WA98", Symptom: `^24s were recorded as 1[89]`}.ExpectFailures(t, failures)
}
