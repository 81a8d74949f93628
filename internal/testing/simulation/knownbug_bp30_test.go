//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

// Real TCP shows the symptom with 1% loss. The model of TCP needs 2%.
func TestKnownBugBP30PacketLossCostsDistantViewersFrames(t *testing.T) {
	const relayCount, lossPercent = 3, 2
	expectFrameLoss(t, "BP30", func(seed uint64) *world {
		w, v := startDistantViewer(seed, relayCount, lossPercent)
		w.runUntil(40 * time.Second)
		v.checkCompleteness(0)
		return w
	})
}
