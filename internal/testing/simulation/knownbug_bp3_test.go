//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP3TwoRelayPausesCostDistantJoinersFrames(t *testing.T) {
	test := relayFaultCase{relayCount: 2, minRoundTrip: 200 * time.Millisecond, maxRoundTrip: maxRoundTrip, maxDelay: time.Second}
	expectFrameLoss(t, "BP3", func(seed uint64) *world { return test.runWorld(seed, nil) })
}
