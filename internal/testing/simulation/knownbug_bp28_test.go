//go:build knownbugs

package simulation

import (
	"testing"
	"time"
)

func TestKnownBugBP28RelayFailureAfterTheOtherRestartedCostsFrames(t *testing.T) {
	const outageDuration, recoveryDuration = 8 * time.Second, 4 * time.Second
	expectFrameLoss(t, "BP28", func(seed uint64) *world {
		w, v := startDistantViewer(seed, 2, 0)
		end := w.now + outageDuration + recoveryDuration + finalPeriod + time.Second
		w.faults = append(w.faults, faultInterval{w.now, end})
		firstRelayID := v.relayID
		w.processes[firstRelayID].killProcess()
		w.runUntil(w.now + outageDuration)
		w.startRelay(firstRelayID)
		w.runUntil(w.now + recoveryDuration)
		w.processes[v.relayID].paused = true
		w.runUntil(end)
		v.checkCompleteness(0)
		return w
	})
}
