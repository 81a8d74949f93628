//go:build knownbugs

package scheduler

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The relay subscribes during a still picture. If the match then ends without the publisher's repeats, its viewers never get the event.
func TestKnownBugWA330ChildRelayLacksTheEvictedEvents(t *testing.T) {
	f := newFixture(Options{Events: true, Audio: true, Relay: true})
	f.appendFrames("K", 0)
	f.appendKeyedEvents("score")
	f.evictEvents()
	var failures []string
	if send, ok := f.Next(f.now, f.ring.Snapshot()); ok && send.Frame.Kind != protocol.EventFrame {
		failures = append(failures, "the relay's first frame follows the latest event")
	}
	knownbug.Bug{ID: "WA330", Symptom: "^the relay's first frame follows the latest event$"}.ExpectFailures(t, failures)
}
