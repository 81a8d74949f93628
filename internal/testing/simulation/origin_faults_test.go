package simulation

import (
	"fmt"
	"testing"
	"time"
)

// runActiveOriginFaults fails the active origin about every period, for half of it.
// The standby is healthy when each fault begins.
func runActiveOriginFaults(seed uint64, period time.Duration, logf func(string, ...any)) *world {
	const faultCount = 8
	w := newWorld(seed)
	w.hasIsolatedFaults, w.viewerCount, w.weakViewerCount, w.logf = true, 2, 0, logf
	w.startCluster()
	w.runUntil(warmupPeriod)
	for range faultCount {
		duration := w.drawDuration(period*6/7, period*8/7)
		w.faults = append(w.faults, faultInterval{w.now, w.now + duration/2})
		target := w.processes[w.encoders[w.getAssignment().Epoch].activeOrigin]
		action, undo := w.injectFault(target, w.now+duration/2)
		w.logEvent("FAULT: %s %s for %v", action, target.id, duration/2)
		w.scheduleEvent(w.now+duration/2, nil, undo)
		w.runUntil(w.now + duration)
	}
	w.runUntil(w.now + finalPeriod)
	for _, v := range w.viewers {
		v.checkCompleteness(0)
	}
	return w
}

func TestRepeatedOriginFaultsCostNoFrame(t *testing.T) {
	for _, period := range []time.Duration{2500 * time.Millisecond, 7 * time.Second} {
		t.Run(fmt.Sprint("every ", period), func(t *testing.T) {
			t.Parallel()
			if *singleSeed >= 0 {
				t.Log(runActiveOriginFaults(uint64(*singleSeed), period, t.Logf).violations)
				return
			}
			runSeeds(1+getSeedCount()/25, func(seed uint64) {
				w := runActiveOriginFaults(seed, period, nil)
				if len(w.violations) > 0 {
					t.Errorf("seed %d: %v", seed, w.violations)
				}
			})
		})
	}
}
