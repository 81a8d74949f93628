//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP30PacketLossInADistantFailoverCostsFrames(t *testing.T) {
	test := relayFaultCase{
		relayCount: 1, minRoundTrip: 280 * time.Millisecond, maxRoundTrip: maxRoundTrip, rateRatio: 1.5, lossPercent: 2,
		minDelay: 4 * time.Second, maxDelay: 6 * time.Second,
	}
	expectFrameLoss(t, "BP30", func(seed uint64) *world { return test.runWorld(seed, nil) })
}
