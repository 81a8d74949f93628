//go:build knownbugs

package archive

import (
	"fmt"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugWA99ReturningNodeFillsAListedGapOfALiveEpoch(t *testing.T) {
	c := startWithoutRepair(t, 20)
	reveal := c.hideNode("a")
	c.storeFrames(21, 40, "a")
	c.storeFrames(61, 70+protocol.MaxResendFrameCount, nodeIDs...)
	getThirdSegment := func() uint32 {
		c.startRelay(64<<20, unlimitedCapacity{})
		recording := testenv.Must(c.client.OpenRecording(t.Context(), "m"))(t)
		return testenv.Must(recording.GetIndex(t.Context(), ""))(t).Segments[2].First
	}
	before := getThirdSegment()
	reveal()
	c.hideNode("b")
	var failures []string
	if after := getThirdSegment(); after != before {
		failures = append(failures, fmt.Sprintf("the third segment starts at frame %d instead of %d", after, before))
	}
	knownbug.Bug{ID: "WA99", Symptom: "starts at frame 21 instead of 61"}.ExpectFailures(t, failures)
}
