//go:build knownbugs

package media

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
)

func TestKnownBugWA203MP4AfterStrayBytesIsIgnored(t *testing.T) {
	file := remuxToFile(t, mediatest.EncodePattern(t, 3, "-c:v libx264 -preset ultrafast -f flv"), "-c copy -f mp4")
	var failures []string
	frames, warnings, err := readAllFrames(bytes.NewReader(slices.Concat(file, []byte("stray bytes"), file)))
	if err == nil && warnings == "" && len(frames) != 6 {
		failures = append(failures, fmt.Sprintf("read %d of 6 frames", len(frames)))
	}
	knownbug.Bug{ID: "WA203", Symptom: "^read 3 of 6 frames$"}.ExpectFailures(t, failures)
}
