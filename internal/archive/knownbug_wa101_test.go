//go:build knownbugs

package archive

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The frames are 2 s apart. The first download ends within a pause, and a second one appends to it.
func TestKnownBugWA101ResumedMovieHasAHoleAtItsResumeOffset(t *testing.T) {
	c := startWithKeyframes(t)
	file := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
	c.storeKeyframes(4, 4, nodeIDs...)
	times, _ := listFragmentTimes(append(file, c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 4)[len(file):]...))
	var failures []string
	if end := times[2][0] + times[2][1]; end != times[3][0] {
		failures = append(failures, fmt.Sprintf("the third frame ends at %d, and the fourth starts at %d", end, times[3][0]))
	}
	knownbug.Bug{ID: "WA101", Symptom: "ends at 4033333, and the fourth starts at 6000000$"}.ExpectFailures(t, failures)
}
