//go:build knownbugs

package archive

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Frame 12 is a T1 frame, which no other frame references.
func TestKnownBugWA100IndexOmitsDecodableFramesAfterAGap(t *testing.T) {
	c := startWithoutRepair(t, 11)
	c.storeFrames(13, 30, nodeIDs...)
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 30})
	c.requireReplay("m", "map[1:[{1 11} {13 30}]] [{1 12 12}] complete")
	recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
	var listedCount uint32
	for _, segment := range testenv.Must(recording.GetIndex(t.Context(), ""))(t).Segments {
		listedCount += segment.Last - segment.First + 1
	}
	var failures []string
	if listedCount < 29 {
		failures = append(failures, fmt.Sprintf("the index lists %d of the replay's 29 frames", listedCount))
	}
	knownbug.Bug{ID: "WA100", Symptom: "lists 21 of"}.ExpectFailures(t, failures)
}
