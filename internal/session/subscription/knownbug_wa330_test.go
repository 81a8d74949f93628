//go:build knownbugs

package subscription

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The viewer reconnects after every node has released the match, so its relay has the End but no frame.
func TestKnownBugWA330ViewerThatReturnsLongAfterTheEndLacksTheFinalEvents(t *testing.T) {
	f := startWatching(t)
	f.session.config.Events = true
	f.first.Reset()
	f.Advance(20 * time.Millisecond)
	finalRepeat := protocol.FrameID{Epoch: 1, Sequence: 100}
	f.FindOpen("b").Accept(protocol.StateHealthy).Send(&protocol.End{Last: finalRepeat})
	var failures []string
	if len(f.finishErrors) == 1 && f.finishErrors[0] == nil && f.session.cursor.Event != finalRepeat {
		failures = append(failures, "the session ended without the final events")
	}
	knownbug.Bug{ID: "WA330", Symptom: "^the session ended without the final events$"}.ExpectFailures(t, failures)
}
