//go:build knownbugs

package media

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugWA96LongBurstsAfterAStillStartAreStretched(t *testing.T) {
	const stillCount, frameRate, motionSeconds = 7, 60, 13
	var input []time.Duration
	for second := 1; second <= stillCount; second++ {
		input = append(input, time.Duration(second)*time.Second)
	}
	for index := range frameRate * motionSeconds {
		input = append(input, time.Duration(stillCount+1+index/frameRate)*time.Second)
	}
	frames := readLiveFrames(t, input, func(index int) time.Duration { return input[index] })
	var failures []string
	if lead := frames[len(input)].Timestamp - input[len(input)-1]; lead > 2*time.Second {
		failures = append(failures, fmt.Sprint("the last frame leads the input by ", lead))
	}
	knownbug.Bug{ID: "WA96", Symptom: "leads the input"}.ExpectFailures(t, failures)
}
