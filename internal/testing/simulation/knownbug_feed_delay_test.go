//go:build knownbugs

package simulation

import (
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

const (
	// feedDelayDivisor makes a slowing origin deliver at four fifths of the stream's rate.
	feedDelayDivisor = 5
	feedDelayStep    = 10 * time.Millisecond
)

// startSteadyWorld returns a world without faults, in which six fast viewers have joined.
func startSteadyWorld(seed uint64) *world {
	w := newWorld(seed)
	w.hasIsolatedFaults, w.weakViewerCount, w.falseDeathProbability = false, 0, 0
	w.bitrateKbps, w.gopLength, w.maxNodeDelay = 2500, 2*frameRate, time.Millisecond
	w.startCluster()
	w.runUntil(2 * warmupPeriod)
	return w
}

// runWithFeedDelay runs for feedDelayStep, in which each message from one of originIDs to a relay waits for delay.
// The connections of encoders have their own loop, and get no delay.
func (w *world) runWithFeedDelay(delay time.Duration, originIDs ...string) {
	path := tcplink.New(tcplink.Config{Profile: link.NewConstant(pathRateKbps, 2*delay, pathQueue)})
	for _, id := range originIDs {
		for _, s := range w.processes[id].sockets {
			if s.peer.owner.role == roleRelay && s.onMessage != nil {
				s.path = path
			}
		}
	}
	w.scheduleEvent(w.now+feedDelayStep, nil, func() {}) // only an event advances the time
	w.runUntil(w.now + feedDelayStep)
}
