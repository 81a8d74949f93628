package simulation

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// irregularStreams have no periodic keyframe within a run, whatever they declare.
var irregularStreams = map[string]streamShape{
	"undeclared GOP":           {declaredGOPMillis: new(0)},
	"declared GOP is not kept": {declaredGOPMillis: new(2000)},
	"encode delay 600 ms":      {encodeDelay: 600 * time.Millisecond},
	"encode delay 1 s, jitter": {encodeDelay: time.Second, encodeJitter: 300 * time.Millisecond, declaredGOPMillis: new(0)},
	"encode delay 1.5 s":       {encodeDelay: 1500 * time.Millisecond},
	"still picture":            {stillInterval: time.Second / frameRate, declaredGOPMillis: new(0)},
	"still picture at 1 fps":   {stillInterval: time.Second},
}

// maxPictureWait exceeds the longest wait for a requested keyframe, which is that of an exhausted budget.
const maxPictureWait = 12 * time.Second

// runIrregularStreams calls run with a started world for each stream and seed.
func runIrregularStreams(t *testing.T, run func(*world)) {
	for name, shape := range irregularStreams {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkWorlds(t, 1+getSeedCount()/1000, func(w *world) {
				w.streamShape, w.gopLength = shape, 3600*frameRate
				w.viewerCount, w.weakViewerCount, w.hasIsolatedFaults = 0, 1, false
				w.faults = []faultInterval{{0, time.Hour}}
				w.startCluster()
				run(w)
			})
		})
	}
}

// checkWorlds calls run with a new world for each seed below count, and reports its violations.
func checkWorlds(t *testing.T, count int, run func(*world)) {
	runSeed := func(seed uint64, logf func(string, ...any)) {
		w := newWorld(seed)
		w.logf = logf
		if run(w); len(w.violations) > 0 {
			t.Errorf("seed %d: %v", seed, w.violations)
		}
	}
	if *singleSeed >= 0 {
		runSeed(uint64(*singleSeed), t.Logf)
	} else {
		runSeeds(count, func(seed uint64) { runSeed(seed, nil) })
	}
}

// addFastViewer connects a viewer whose link is fast after initialSteps.
func (w *world) addFastViewer(initialSteps ...link.Step) *viewer {
	v, access := &viewer{isFast: true}, tcplink.Config{Seed: w.random.Uint64()}
	access.Profile = link.NewConstant(20*float64(w.bitrateKbps), w.drawDuration(10*time.Millisecond, 40*time.Millisecond), 200*time.Millisecond)
	access.Profile.Steps[0].Duration = time.Hour
	access.Profile.Steps = append(initialSteps, access.Profile.Steps...)
	w.connectViewer(v, len(w.viewers), subscription.Config{Timing: subscription.ViewerTiming, Seed: w.random.Uint64()}, access)
	return v
}

// requirePicture runs for timeout, at the end of which v must be presenting frames.
func (v *viewer) requirePicture(timeout time.Duration, event string) {
	w := v.world
	if w.runUntil(w.now + timeout); v.presentedAt < w.now-time.Second-w.stillInterval {
		w.reportViolation(violationFreeze, "%s has no picture %v after %s; its last frame came at %v", v.id, timeout, event, v.presentedAt)
	}
}

func TestJoinersOfIrregularStreamsGetAKeyframe(t *testing.T) {
	const joinerCount = 11 // more than the keyframe budget's burst
	runIrregularStreams(t, func(w *world) {
		for range w.relayIDs[1:] { // the last relay sees no keyframe before its joiner
			w.scheduleEvent(2*time.Second, nil, w.addFastViewer().killProcess)
		}
		w.runUntil(time.Second)
		w.encoders[1].forceKeyframe = true // a scene cut makes the first GOP short
		w.runUntil(6 * time.Second)
		w.viewers = w.viewers[:w.random.IntN(2)*len(w.viewers)] // the first joiner uses the first or the last relay
		for index := range joinerCount {
			v := w.addFastViewer()
			v.requirePicture(maxPictureWait, fmt.Sprint("join ", index))
			v.killProcess()
		}
	})
}

func TestIrregularStreamsContinueAfterAPublisherStall(t *testing.T) {
	runIrregularStreams(t, func(w *world) {
		v := w.addFastViewer()
		v.requirePicture(maxPictureWait, "its join")
		for _, p := range w.processes {
			p.paused = p.role == roleEncoder // the competitor stays paused
		}
		w.runUntil(w.now + w.drawDuration(1200*time.Millisecond, 3*time.Second))
		w.encoders[1].resumeProcess()
		v.requirePicture(maxPictureWait, "the publisher's stall")
	})
}

func TestViewerThatWasSlowRecoversWithoutPeriodicKeyframes(t *testing.T) {
	const slowPeriod = 15 * time.Second
	checkWorlds(t, 2+getSeedCount()/400, func(w *world) {
		w.declaredGOPMillis, w.gopLength = new(0), 3600*frameRate
		w.viewerCount, w.weakViewerCount, w.hasIsolatedFaults = 0, 1, false
		w.startCluster()
		v := w.addFastViewer(link.Step{Duration: slowPeriod, RateKbps: 0.3 * float64(w.bitrateKbps)})
		w.runUntil(slowPeriod)
		v.requirePicture(maxPictureWait, "its link recovered")
	})
}
