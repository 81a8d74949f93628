package simulation

import (
	"cmp"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
	"tuvalo.example/spectator/protocol"
)

// relayFaultCase fails the first relayCount relays of a fast viewer's ticket at once, which are
// those of its connection and its standby, between minDelay and maxDelay after its first frame.
type relayFaultCase struct {
	relayCount                 int
	minRoundTrip, maxRoundTrip time.Duration
	minDelay, maxDelay         time.Duration
	joinsInOneConnection       bool
	// rateRatio is that of the link to the stream. With 0, it is 1.5, 4 or 20.
	rateRatio   float64
	lossPercent float64
	// stillDuration, if not 0, is how long the picture stays still after the first frame.
	stillDuration time.Duration
	// failProcess is nil for a pause.
	failProcess func(*process)
	// limitsFreeze applies maxFreeze to a case that would otherwise be exempt from it.
	limitsFreeze bool
}

func (c relayFaultCase) runWorld(seed uint64, logf func(string, ...any)) *world {
	// The scenario two_relay_pauses limits the freeze of viewers within maxNearRoundTrip.
	const firstFrameTimeout, maxNearRoundTrip = 10 * time.Second, 60 * time.Millisecond
	w := newWorld(seed)
	w.viewerCount, w.relayIDs, w.logf = 0, listNodeIDs("relay", 5), logf
	w.bitrateKbps, w.gopLength, w.maxNodeDelay = 2500, 2*frameRate, time.Millisecond
	w.startCluster()
	if c.stillDuration > 0 {
		w.motionAt = time.Hour
		for _, id := range w.relayIDs { // every relay's estimate of the stream's rate is that of the still picture
			r := w.relays[id]
			r.runAction(func() { r.admitSubscriber(&protocol.Subscribe{Route: formatRoute(w.getAssignment())}) })
		}
	}
	w.runUntil(w.drawDuration(2*time.Second, 4*time.Second))

	roundTrip := w.drawDuration(c.minRoundTrip, c.maxRoundTrip)
	rateKbps := cmp.Or(c.rateRatio, drawItem(w.random, 1.5, 4, 20)) * float64(w.bitrateKbps)
	// This enables the freeze limit. A retransmission or a new measurement of a distant link may exceed it without costing a frame.
	isUndelayed := c.lossPercent == 0 && c.stillDuration == 0 && roundTrip <= maxRoundTrip
	w.hasIsolatedFaults = c.limitsFreeze || c.relayCount == 1 && isUndelayed || roundTrip <= maxNearRoundTrip
	access := tcplink.Config{Seed: w.random.Uint64(), LossPercent: c.lossPercent}
	access.Profile = link.NewConstant(rateKbps, roundTrip, 100*time.Millisecond+2*roundTrip)
	v := &viewer{isFast: true, joinsInOneConnection: c.joinsInOneConnection}
	w.connectViewer(v, 0, subscription.Config{Timing: subscription.ViewerTiming, Seed: w.random.Uint64()}, access)
	for end := w.now + firstFrameTimeout; len(v.received) == 0 && w.now < end; {
		w.runUntil(w.events[0].at)
	}

	w.motionAt = min(w.motionAt, w.now+c.stillDuration)
	w.runUntil(w.now + w.drawDuration(c.minDelay, c.maxDelay))
	w.faults = append(w.faults, faultInterval{w.now, w.now + finalPeriod})
	for _, id := range v.candidateIDs[:c.relayCount] {
		w.logEvent("FAULT: %s", id)
		if w.processes[id].paused = c.failProcess == nil; c.failProcess != nil {
			c.failProcess(w.processes[id])
		}
	}
	w.runUntil(w.now + finalPeriod + time.Second)
	v.checkCompleteness(0)
	return w
}

func (c relayFaultCase) checkSeeds(t *testing.T, count int) {
	t.Parallel()
	if *singleSeed >= 0 {
		t.Log(c.runWorld(uint64(*singleSeed), t.Logf).violations)
		return
	}
	runSeeds(count, func(seed uint64) {
		if w := c.runWorld(seed, nil); len(w.violations) > 0 {
			t.Errorf("seed %d: %v", seed, w.violations)
		}
	})
}

func TestRelayPausesCostNoFrame(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]relayFaultCase{
		"near joiner":    {relayCount: 1, minRoundTrip: 10 * millisecond, maxRoundTrip: 120 * millisecond, maxDelay: 700 * millisecond},
		"distant joiner": {relayCount: 1, minRoundTrip: 120 * millisecond, maxRoundTrip: maxRoundTrip, maxDelay: 2 * time.Second},
		"one connection": {relayCount: 1, minRoundTrip: 10 * millisecond, maxRoundTrip: maxRoundTrip, maxDelay: time.Second, joinsInOneConnection: true},
		"two relays": {
			relayCount: 2, minRoundTrip: 10 * millisecond, maxRoundTrip: 120 * millisecond, minDelay: 4 * time.Second, maxDelay: 6 * time.Second,
		},
	} {
		t.Run(name, func(t *testing.T) { test.checkSeeds(t, getSeedCount()/5) })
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
