//go:build knownbugs

package fanout

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

// A viewer without a standby fails over through the same queue as a new one, which takes two key exchanges.
func TestKnownBugBP132ViewerOfACrowdHasNoStandbyWhileHandshakesAreTooSlowForAFailover(t *testing.T) {
	const handshakeDelay = protocol.MaxFrameAge / 2
	var failures []string
	if delay := drawStandbyDelay(handshakeDelay, 20*time.Millisecond); delay > handshakeDelay {
		failures = append(failures, fmt.Sprintf("no standby for %v while handshakes wait for %v", delay, handshakeDelay))
	}
	knownbug.Bug{ID: "BP132", Symptom: "^no standby for"}.ExpectFailures(t, failures)
}
