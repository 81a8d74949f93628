//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA93TwoWrongTimestampsLengthenARecording(t *testing.T) {
	var input []time.Duration
	for index := 1; index <= 6*30; index++ {
		input = append(input, 100*time.Second+time.Duration(index)*time.Second/30)
	}
	input[6] -= 30 * time.Second
	input[8] -= 20 * time.Second
	frames, _ := requireFrames(t, buildIVF(t, input...))
	var failures []string
	if duration := frames[len(input)].Timestamp - frames[1].Timestamp; duration > 7*time.Second {
		failures = append(failures, fmt.Sprintf("6s were recorded as %v", duration))
	}
	knownbug.Bug{ID: "WA93", Symptom: `^6s were recorded as 3[56]`}.ExpectFailures(t, failures)
}
