//go:build knownbugs

package fanout

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The relay answers the second Ping in a later run than the first, which has seen the end.
func TestKnownBugBP138PausedViewerIsNotToldOfTheEnd(t *testing.T) {
	f := newFixture(t, Config{}, false)
	c := f.subscribe(Viewers, protocol.Subscribe{Paused: true})
	f.stream.End(protocol.End{Last: protocol.FrameID{Epoch: 1}})
	failures := []string{"the paused viewer got no End"}
	for range 2 {
		c.sendMessage(new(protocol.Ping))
		for isAnswered := false; !isAnswered; {
			switch c.readMessage().(type) {
			case *protocol.End:
				failures = nil
			case *protocol.Pong:
				isAnswered = true
			}
		}
	}
	knownbug.Bug{ID: "BP138", Symptom: "^the paused viewer got no End$"}.ExpectFailures(t, failures)
}
