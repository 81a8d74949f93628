//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP78FailoverBeyond450MsCostsFrames(t *testing.T) {
	test := relayFaultCase{relayCount: 1, minRoundTrip: 450 * time.Millisecond, maxRoundTrip: 500 * time.Millisecond, maxDelay: time.Second}
	expectFrameLoss(t, "BP78", func(seed uint64) *world { return test.runWorld(seed, nil) })
}
