//go:build knownbugs

package archive

import (
	"bytes"
	"testing"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Node a has the first version of frame 2, and the two others have confirmed the second.
func TestKnownBugLD8OneNodeReplaysAnUnconfirmedVersionOfAFrame(t *testing.T) {
	c := startWithoutRepair(t, 1)
	unconfirmed := record.Record{Type: record.TypeFrame, Match: "m", Frame: archivetest.NewFrame("m", 1, 2)}
	unconfirmed.Payload[0]++
	testenv.RequireNoError(t, c.nodes["a"].store.Merge(t.Context(), unconfirmed))
	c.storeFrames(2, 2, "b", "c")
	c.storeEnd(protocol.FrameID{Epoch: 1, Sequence: 2})
	c.hideNode("b")
	c.hideNode("c")
	reader := testenv.Must(c.client.Replay(t.Context(), "m", client.ReplayOptions{}))(t)
	defer reader.Close()
	var failures []string
	for range 2 {
		if frame := testenv.Must(reader.ReadFrame())(t); bytes.Equal(frame.Payload, unconfirmed.Payload) {
			failures = append(failures, "the replay has the unconfirmed frame")
		}
	}
	knownbug.Bug{ID: "LD8", Symptom: "has the unconfirmed frame"}.ExpectFailures(t, failures)
}
