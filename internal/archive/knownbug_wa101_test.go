//go:build knownbugs

package archive

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// The frames are 2 s apart. Firefox takes the rest of such a pause for a hole.
func TestKnownBugWA101GrowingMovieHasAHoleAtEachPause(t *testing.T) {
	c := startWithKeyframes(t)
	file := c.requireMovieFrames(c.getMatch("m"), "recording.mp4", 3)
	const startOffset, durationOffset = 4, 12 // after the box's type
	secondStart := binary.BigEndian.Uint32(bytes.Split(file, []byte("tfdt"))[2][startOffset:])
	firstDuration := binary.BigEndian.Uint32(bytes.Split(file, []byte("trun"))[1][durationOffset:])
	var failures []string
	if firstDuration != secondStart {
		failures = append(failures, fmt.Sprintf("the first frame ends at %d, and the second starts at %d", firstDuration, secondStart))
	}
	knownbug.Bug{ID: "WA101", Symptom: "ends at 33333, and the second starts at 2000000$"}.ExpectFailures(t, failures)
}
