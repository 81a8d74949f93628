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

func TestKnownBugBP78FailoverAtAJoinersFirstFrameCostsFrames(t *testing.T) {
	const seedCount = 120
	test := relayFaultCase{
		relayCount: 1, minRoundTrip: 390 * time.Millisecond, maxRoundTrip: 400 * time.Millisecond, rateRatio: 1.5, maxDelay: 100 * time.Millisecond,
	}
	expectViolation(t, "BP78", violationFastFrameLoss, seedCount, func(seed uint64) *world { return test.runWorld(seed, nil) })
}

// The third relay lacks the match, and first dials the two paused relays as its parents. No frame is lost.
func TestKnownBugBP78TwoRelayPausesFreezeADistantViewerForTooLong(t *testing.T) {
	test := relayFaultCase{
		relayCount: 2, minRoundTrip: 285 * time.Millisecond, maxRoundTrip: maxRoundTrip, minDelay: 7 * time.Second, maxDelay: 9 * time.Second,
		limitsFreeze: true,
	}
	expectViolation(t, "BP78", violationFreeze, knownBugSeedCount, func(seed uint64) *world { return test.runWorld(seed, nil) })
}
