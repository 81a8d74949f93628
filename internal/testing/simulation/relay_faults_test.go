package simulation

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// relayFaultCase pauses the first relayCount relays of a fast viewer's ticket at once, which are
// those of its connection and its standby, between minDelay and maxDelay after its first frame.
type relayFaultCase struct {
	relayCount                 int
	minRoundTrip, maxRoundTrip time.Duration
	minDelay, maxDelay         time.Duration
	joinsInOneConnection       bool
}

func (c relayFaultCase) runWorld(seed uint64, logf func(string, ...any)) *world {
	// The scenario two_relay_pauses limits the freeze of viewers within maxNearRoundTrip.
	const firstFrameTimeout, maxNearRoundTrip = 10 * time.Second, 60 * time.Millisecond
	w := newWorld(seed)
	w.viewerCount, w.relayIDs, w.logf = 0, listNodeIDs("relay", 5), logf
	w.bitrateKbps, w.gopLength, w.maxNodeDelay = 2500, 2*frameRate, time.Millisecond
	w.startCluster()
	w.runUntil(w.drawDuration(2*time.Second, 4*time.Second))

	roundTrip := w.drawDuration(c.minRoundTrip, c.maxRoundTrip)
	rateKbps := drawItem(w.random, 1.5, 4, 20) * float64(w.bitrateKbps)
	w.hasIsolatedFaults = c.relayCount == 1 || roundTrip <= maxNearRoundTrip // enables the freeze limit
	access := tcplink.Config{Seed: w.random.Uint64()}
	access.Profile = link.NewConstant(rateKbps, roundTrip, 100*time.Millisecond+2*roundTrip)
	v := &viewer{isFast: true, joinsInOneConnection: c.joinsInOneConnection}
	w.connectViewer(v, 0, subscription.Config{Timing: subscription.ViewerTiming, Seed: w.random.Uint64()}, access)
	for end := w.now + firstFrameTimeout; len(v.received) == 0 && w.now < end; {
		w.runUntil(w.events[0].at)
	}

	w.runUntil(w.now + w.drawDuration(c.minDelay, c.maxDelay))
	w.faults = append(w.faults, faultInterval{w.now, w.now + finalPeriod})
	for _, id := range v.candidateIDs[:c.relayCount] {
		w.logEvent("FAULT: pause %s", id)
		w.processes[id].paused = true
	}
	w.runUntil(w.now + finalPeriod + time.Second)
	v.checkCompleteness(0)
	return w
}

func TestRelayPausesCostNoFrame(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]relayFaultCase{
		"near joiner":    {1, 10 * millisecond, 120 * millisecond, 0, 700 * millisecond, false},
		"distant joiner": {1, 120 * millisecond, maxRoundTrip, 0, 2 * time.Second, false},
		"one connection": {1, 10 * millisecond, maxRoundTrip, 0, time.Second, true},
		"two relays":     {2, 10 * millisecond, 120 * millisecond, 4 * time.Second, 6 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if *singleSeed >= 0 {
				t.Log(test.runWorld(uint64(*singleSeed), t.Logf).violations)
				return
			}
			runSeeds(getSeedCount()/5, func(seed uint64) {
				w := test.runWorld(seed, nil)
				if len(w.violations) > 0 {
					t.Errorf("seed %d: %v", seed, w.violations)
				}
			})
		})
	}
}

// The other relays fall back to the origins, which feed fewer relays than this tree has.
func TestRestartedRootsOfAWideTreeGetTheirFeeds(t *testing.T) {
	const relayCount = 26
	checkWorlds(t, 4+getSeedCount()/200, func(w *world) {
		w.viewerCount, w.relayIDs, w.relayFanout, w.bitrateKbps = 0, listNodeIDs("relay", relayCount), topology.DefaultFanout, 250
		w.gopLength, w.hasIsolatedFaults, w.limitsOriginFeeds, w.falseDeathProbability = frameRate, false, true, 0
		w.reportsDeaths = true
		w.defect = defectSingleCandidate // each viewer shows whether its own relay has frames
		w.startCluster()
		for range relayCount {
			w.addFastViewer()
		}
		w.runUntil(warmupPeriod)
		restartAt := w.now + w.drawDuration(time.Second, maxFaultDuration)
		for range 2 { // the roots, and the relays that succeed them
			observer := w.relays[w.relayIDs[0]]
			observer.drawView()
			for _, id := range w.relayIDs {
				if root := w.processes[id]; len(topology.FindSources(observer.view, w.match, id, topology.Position{}).Parents) == 0 {
					root.killProcess()
					w.scheduleEvent(restartAt, nil, func() { w.restartNode(root) })
				}
			}
		}
		w.reportsDeaths = w.random.IntN(2) == 0 // a restart can precede the coordinators' timeout
		w.runUntil(w.now + 2*recoveryPeriod)
		for _, v := range w.viewers {
			v.requirePicture(0, "the recovery period")
		}
	})
}
