package simulation

import (
	"math"
	"sync/atomic"
	"testing"
	"time"
)

// The cases are at the limits that docs/guarantees.md states for distant viewers. Those without limitsFreeze
// can exceed maxFreeze by 0.1 s, which knownbug_bp78_test.go shows.
func TestDistantViewersLoseNoFrameInAFailover(t *testing.T) {
	const millisecond, second = time.Millisecond, time.Second
	for name, test := range map[string]relayFaultCase{
		"a joiner at 350 ms": {
			relayCount: 1, minRoundTrip: maxRoundTrip, maxRoundTrip: 350 * millisecond, maxDelay: second, limitsFreeze: true,
		},
		// This is beyond the limit, and later seeds fail. TestJoinersAt400MsRarelyLoseFramesInAFailover bounds their share.
		"a joiner at 400 ms": {
			relayCount: 1, minRoundTrip: 350 * millisecond, maxRoundTrip: 400 * millisecond, maxDelay: second, limitsFreeze: true,
		},
		"a viewer at 400 ms": {
			relayCount: 1, minRoundTrip: 350 * millisecond, maxRoundTrip: 400 * millisecond, minDelay: second, maxDelay: 5 * second,
			limitsFreeze: true,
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

// These joiners are beyond the limit of docs/guarantees.md. About 1 of 500 loses frames, because its standby's window is still small (BP78).
func TestJoinersAt400MsRarelyLoseFramesInAFailover(t *testing.T) {
	const maxLossRatio = 0.005
	t.Parallel()
	test := relayFaultCase{relayCount: 1, minRoundTrip: 350 * time.Millisecond, maxRoundTrip: 400 * time.Millisecond, maxDelay: time.Second, limitsFreeze: true}
	count := getSeedCount() / 8
	var lossCount atomic.Int64
	runSeeds(count, func(seed uint64) {
		violations := test.runWorld(seed, nil).violations
		if violations[violationFastFrameLoss] != "" {
			lossCount.Add(1)
			delete(violations, violationFastFrameLoss)
			delete(violations, violationFreeze)
		}
		if len(violations) > 0 {
			t.Errorf("seed %d: %v", seed, violations)
		}
	})
	if maxCount := int64(math.Ceil(maxLossRatio * float64(count))); lossCount.Load() > maxCount {
		t.Errorf("%d of %d seeds lose frames; expected at most %d", lossCount.Load(), count, maxCount)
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
