package simulation

import (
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
