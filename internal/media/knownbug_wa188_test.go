//go:build knownbugs

package media

import (
	"bytes"
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/mediatest"
)

func TestKnownBugWA188InputThatEndsWithinAFramePublishesItsStart(t *testing.T) {
	const removedSize = 3 * 188 // whole MPEG-TS packets
	var failures []string
	for _, format := range []string{"mpegts", "h264"} {
		content := mediatest.EncodePattern(t, 3, "-c:v libx264 -preset ultrafast -g 1 -f "+format)
		whole, _ := requireFrames(t, content)
		frames, warnings, err := readAllFrames(bytes.NewBuffer(content[:len(content)-removedSize]))
		if last := len(whole) - 1; err == nil && warnings == "" && len(frames) > last && !bytes.Equal(frames[last].Payload, whole[last].Payload) {
			failures = append(failures, fmt.Sprintf("%s: the last frame has %d of %d bytes", format, len(frames[last].Payload), len(whole[last].Payload)))
		}
	}
	knownbug.Bug{ID: "WA188", Symptom: "the last frame has"}.ExpectFailures(t, failures)
}
