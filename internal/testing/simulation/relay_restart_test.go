package simulation

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/session/subscription"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/tcplink"
)

// The viewer's second relay pauses soon after the first has restarted, so the viewer needs a standby there.
func TestRelayFailureAfterTheOtherRestartedCostsNoFrame(t *testing.T) {
	// announcementDelay covers the restarted relay's heartbeat and the next snapshot.
	const announcementDelay, recoveryDuration = time.Second, 4 * time.Second
	for _, outageDuration := range []time.Duration{8 * time.Second, 30 * time.Second} {
		runSeeds(40, func(seed uint64) {
			w, v := startDistantViewer(seed, 2, 0)
			end := w.now + outageDuration + recoveryDuration + finalPeriod + time.Second
			w.faults = append(w.faults, faultInterval{w.now, end})
			firstRelayID := v.relayID
			w.processes[firstRelayID].killProcess()
			w.runUntil(w.now + outageDuration)
			w.startRelay(firstRelayID)
			w.runUntil(w.now + announcementDelay)
			w.relays[v.relayID].stream.engine.AnnouncePeer()
			w.runUntil(w.now + recoveryDuration - announcementDelay)
			w.processes[v.relayID].paused = true
			w.runUntil(end)
			if v.checkCompleteness(0); len(w.violations) > 0 {
				t.Errorf("outage of %v, seed %d: %v", outageDuration, seed, w.violations)
			}
		})
	}
}

// startDistantViewer runs a world until its only viewer, which has a round trip of maxRoundTrip
// and 1.5 times the match's bitrate, has been connected for at least 6 s.
func startDistantViewer(seed uint64, relayCount int, lossPercent float64) (*world, *viewer) {
	w, v := newWorld(seed), &viewer{isFast: true}
	w.viewerCount, w.relayIDs, w.hasIsolatedFaults, w.falseDeathProbability = 0, listNodeIDs("relay", relayCount), false, 0
	w.bitrateKbps, w.gopLength, w.maxNodeDelay = 2500, 2*frameRate, time.Millisecond
	w.startCluster()
	w.runUntil(3 * time.Second)
	profile := link.NewConstant(1.5*float64(w.bitrateKbps), maxRoundTrip, 100*time.Millisecond+2*maxRoundTrip)
	config := subscription.Config{Timing: subscription.ViewerTiming, Seed: seed}
	w.connectViewer(v, 0, config, tcplink.Config{Seed: seed, LossPercent: lossPercent, Profile: profile})
	w.runUntil(w.drawDuration(9*time.Second, 11*time.Second))
	return w, v
}
