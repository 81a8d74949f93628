//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA93ThreeLateTimestampsLengthenARecording(t *testing.T) {
	input := listRegularTimestamps(6*30, time.Second/30)
	for index := 6; index < 9; index++ {
		input[index] += 30 * time.Second
	}
	frames, _ := requireFrames(t, buildIVF(t, input...))
	var failures []string
	if duration := frames[len(input)].Timestamp - frames[1].Timestamp; duration > 7*time.Second {
		failures = append(failures, fmt.Sprintf("6s were recorded as %v", duration))
	}
	knownbug.Bug{ID: "WA93", Symptom: `^6s were recorded as 3[56]`}.ExpectFailures(t, failures)
}
