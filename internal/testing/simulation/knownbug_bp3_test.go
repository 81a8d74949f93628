//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP3TwoRelayPausesCostDistantViewersFrames(t *testing.T) {
	expectFrameLoss(t, "BP3", func(seed uint64) *world {
		return relayFaultCase{2, 200 * time.Millisecond, maxRoundTrip, 4 * time.Second, 6 * time.Second, false}.runWorld(seed, nil)
	})
}
