package simulation

import (
	"testing"
	"time"
)

// The cases are at the limits that docs/guarantees.md states for distant viewers. Those without limitsFreeze freeze for up to 1.6 s.
func TestDistantViewersLoseNoFrameInAFailover(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	for name, test := range map[string]relayFaultCase{
		"a joiner at 400 ms": {
			relayCount: 1, minRoundTrip: 350 * millisecond, maxRoundTrip: 400 * millisecond, maxDelay: second, limitsFreeze: true,
		},
		"two relays pause": {
			relayCount: 2, minRoundTrip: 120 * millisecond, maxRoundTrip: maxRoundTrip, minDelay: 7 * second, maxDelay: 9 * second,
		},
		"two relays crash": {
			relayCount: 2, minRoundTrip: 120 * millisecond, maxRoundTrip: maxRoundTrip, minDelay: 7 * second, maxDelay: 9 * second,
			failProcess: (*process).killProcess, limitsFreeze: true,
		},
		"the end of a still picture": {
			relayCount: 1, minRoundTrip: 250 * millisecond, maxRoundTrip: maxRoundTrip,
			stillDuration: 4 * second, minDelay: 2500 * millisecond, maxDelay: 4500 * millisecond,
		},
		"packet loss": {
			relayCount: 1, minRoundTrip: 160 * millisecond, maxRoundTrip: 200 * millisecond, lossPercent: 1,
			rateRatio: 4, minDelay: 4 * second, maxDelay: 6 * second, limitsFreeze: true,
		},
	} {
		t.Run(name, func(t *testing.T) { test.checkSeeds(t, getSeedCount()/50) })
	}
}

func TestPacketLossAloneCostsDistantViewersNoFrame(t *testing.T) {
	const relayCount, lossPercent = 3, 1
	t.Parallel()
	runSeeds(max(getSeedCount()/100, 1), func(seed uint64) {
		w, v := startDistantViewer(seed, relayCount, lossPercent)
		w.runUntil(40 * time.Second)
		if v.checkCompleteness(0); len(w.violations) > 0 {
			t.Errorf("seed %d: %v", seed, w.violations)
		}
	})
}
