package simulation

import (
	"slices"
	"testing"
	"time"
)

// stallProcess stops target for percent of the time until end, in stalls of up to maxStall.
func (w *world) stallProcess(target *process, percent int, maxStall, end time.Duration) {
	for at := w.now; at < end; at += w.drawDuration(0, maxStall*time.Duration(100-percent)/time.Duration(percent)) {
		w.scheduleEvent(at, nil, func() { target.paused = true })
		at += w.drawDuration(0, maxStall)
		w.scheduleEvent(at, nil, target.resumeProcess)
	}
}

// runStallingHost stalls the node that chooseTarget returns. No node learns that from a coordinator.
func runStallingHost(seed uint64, chooseTarget func(*world) string, logf func(string, ...any)) *world {
	const duration = 6 * time.Second
	w := newWorld(seed)
	w.hasIsolatedFaults, w.weakViewerCount, w.logf = false, 0, logf
	w.startCluster()
	w.runUntil(warmupPeriod + time.Second)
	target, percent, maxStall := chooseTarget(w), 30+w.random.IntN(51), w.drawDuration(100*time.Millisecond, 500*time.Millisecond)
	w.logEvent("FAULT: %s loses %d%% in stalls of up to %v", target, percent, maxStall)
	w.faults = append(w.faults, faultInterval{w.now, w.now + duration})
	w.stallProcess(w.processes[target], percent, maxStall, w.now+duration)
	w.runUntil(w.now + duration + finalPeriod)
	for _, v := range w.viewers {
		v.checkCompleteness(0)
	}
	return w
}

func TestStallingHostCostsNoFrame(t *testing.T) {
	for name, chooseTarget := range map[string]func(*world) string{
		"origin": func(w *world) string { return w.encoders[w.getAssignment().Epoch].activeOrigin },
		"relay":  func(w *world) string { return w.viewers[0].session.Status().Endpoint.Node },
	} {
		t.Run(name, func(t *testing.T) {
			if *singleSeed >= 0 {
				t.Log(runStallingHost(uint64(*singleSeed), chooseTarget, t.Logf).violations)
				return
			}
			runSeeds(1+getSeedCount()/200, func(seed uint64) {
				if w := runStallingHost(seed, chooseTarget, nil); len(w.violations) > 0 {
					t.Errorf("seed %d: %v", seed, w.violations)
				}
			})
		})
	}
}

// runMoveDuringRelayFault makes the encoder change origin while a viewer has yet to notice that its relay has stopped.
// Most relays do not have the match, so some must start it from two origins, which each have a part of the last 2 s.
func runMoveDuringRelayFault(seed uint64, logf func(string, ...any)) *world {
	w := newWorld(seed)
	w.hasIsolatedFaults, w.viewerCount, w.weakViewerCount, w.logf = false, 2, 0, logf
	w.relayIDs, w.falseDeathProbability = listNodeIDs("relay", 12), 0
	w.startCluster()
	w.runUntil(warmupPeriod + w.drawDuration(0, 2*time.Second))
	w.faults = append(w.faults, faultInterval{w.now, w.now + finalPeriod})
	v := w.viewers[slices.IndexFunc(w.viewers, func(v *viewer) bool { return !v.isMarginal })]
	w.processes[v.relayID].paused = true
	w.runUntil(w.now + w.drawDuration(0, 400*time.Millisecond))
	origin := w.origins[w.encoders[w.getAssignment().Epoch].activeOrigin]
	origin.runAction(origin.match.Drain)
	w.runUntil(w.now + finalPeriod)
	v.checkCompleteness(0)
	return w
}

func TestChangeOfOriginDuringARelayFailoverCostsNoFrame(t *testing.T) {
	if *singleSeed >= 0 {
		t.Log(runMoveDuringRelayFault(uint64(*singleSeed), t.Logf).violations)
		return
	}
	runSeeds(20+getSeedCount()/20, func(seed uint64) {
		if w := runMoveDuringRelayFault(seed, nil); len(w.violations) > 0 {
			t.Errorf("seed %d: %v", seed, w.violations)
		}
	})
}
