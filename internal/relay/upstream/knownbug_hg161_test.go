//go:build knownbugs

package upstream

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// The origins of the old epoch answer, but have no encoder. No coordinator answers the relay's lookups.
func TestKnownBugHG161CutRelayOfASilentMatchStaysHealthy(t *testing.T) {
	f, lookupCount := newFixture(t), 0
	f.FindOpen("active").Accept(protocol.StateHealthy)
	f.FindOpen("standby").Accept(protocol.StateHealthy)
	for range 30 {
		if f.answerPings(time.Second); f.upstream.Maintain(f.Now, nil) {
			lookupCount++
		}
	}
	var failures []string
	if state := f.states[len(f.states)-1]; state == protocol.StateHealthy && lookupCount > 0 {
		failures = append(failures, fmt.Sprintf("the relay is healthy after 30 s without a frame and %d failed lookups", lookupCount))
	}
	knownbug.Bug{ID: "HG161", Symptom: "^the relay is healthy after 30 s"}.ExpectFailures(t, failures)
}
