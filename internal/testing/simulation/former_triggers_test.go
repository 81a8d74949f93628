package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// These schedules lost frames often in release 0.5.0, and rarely do now. The expected failures of the same bugs use
// harsher ones, and have no upper bound. journal/decisions/changed-tests.md has the counts.
func TestFormerTriggersOfKnownBugsRarelyCostFrames(t *testing.T) {
	testenv.RequireLongTests(t)
	const millisecond, second, formerSeedCount = time.Millisecond, time.Second, 100
	twoRelays := relayFaultCase{relayCount: 2, minRoundTrip: 200 * millisecond, maxRoundTrip: maxRoundTrip, minDelay: 4 * second, maxDelay: 6 * second}
	distantJoiner := relayFaultCase{relayCount: 1, minRoundTrip: 350 * millisecond, maxRoundTrip: 400 * millisecond, maxDelay: second}
	for name, test := range map[string]struct {
		maxLossCount int64
		runSeed      func(seed uint64) *world
	}{
		"BP3":  {7, func(seed uint64) *world { return twoRelays.runWorld(seed, nil) }},
		"BP78": {5, func(seed uint64) *world { return distantJoiner.runWorld(seed, nil) }},
		"BP29": {8, func(seed uint64) *world {
			w := siteLossCase{failProcess: func(p *process) { p.paused = true }}.runWorld(seed, nil)
			for _, v := range w.viewers {
				v.checkCompleteness(w.faults[0].start - 2*second)
			}
			return w
		}},
		"BP30": {11, func(seed uint64) *world {
			const relayCount, lossPercent = 3, 2
			w, v := startDistantViewer(seed, relayCount, lossPercent)
			w.runUntil(40 * second)
			v.checkCompleteness(0)
			return w
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lossCount atomic.Int64
			runSeeds(formerSeedCount, func(seed uint64) {
				violations := test.runSeed(seed).violations
				if _, hasLoss := violations[violationFastFrameLoss]; hasLoss {
					lossCount.Add(1)
				}
				if delete(violations, violationFastFrameLoss); len(violations) > 0 {
					t.Errorf("seed %d: %v", seed, violations)
				}
			})
			t.Logf("%d of %d seeds lose frames", lossCount.Load(), formerSeedCount)
			if lossCount.Load() > test.maxLossCount {
				t.Errorf("expected at most %d", test.maxLossCount)
			}
		})
	}
}

// TestFaultSchedules runs none of these seeds. They showed BP79 in release 0.5.0.
func TestFailoverCostsAJoinerOnANarrowLinkNoFrame(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9234, 10136, 11144, 12036, 19974} {
		if w := runWorld(seed, defectNone, nil); len(w.violations) > 0 {
			t.Errorf("seed %d: %v", seed, w.violations)
		}
	}
}
