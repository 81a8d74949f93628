//go:build knownbugs

package source

import (
	"fmt"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

// Trailing zero bytes replace the video's adaptation fields, so that only the next picture shows where one ends.
func TestKnownBugLD105PauseAfterAPictureWithoutAKnownEndLosesPictures(t *testing.T) {
	const packetSize, videoPID, adaptationFlag = 188, 0x100, 0x20
	content := encodeTransportPause(t)
	for packet := range slices.Chunk(content, packetSize) {
		const maxUnstuffedSize = 7 // the flags and a PCR
		isVideo := int(packet[1]&0x1f)<<8|int(packet[2]) == videoPID
		if isFirstOfMany := packet[1]&0x40 != 0 && packet[4] <= maxUnstuffedSize; isVideo && packet[3]&adaptationFlag != 0 && !isFirstOfMany {
			clear(packet[4+copy(packet[4:], packet[5+packet[4]:]):])
			packet[3] &^= adaptationFlag
		}
	}
	var failures []string
	if missingCount := countMissingPictures(t, content); missingCount != 0 {
		failures = append(failures, fmt.Sprintf("%d pictures are missing", missingCount))
	}
	knownbug.Bug{ID: "LD105", Symptom: `^\d\d? pictures are missing`}.ExpectFailures(t, failures)
}
