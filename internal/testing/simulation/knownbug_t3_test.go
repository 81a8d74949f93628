//go:build knownbugs

package simulation

import (
	"maps"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugT3FaultExcusesSecondsOfLossOnADistantLink(t *testing.T) {
	t.Parallel()
	const lossDuration = 4 * time.Second
	w := relayFaultCase{0, maxRoundTrip + 10*time.Millisecond, maxRoundTrip + 20*time.Millisecond, 0, time.Second}.runWorld(1, nil)
	v, faultStart := w.viewers[0], w.now
	v.recordFault(w.processes[v.relayID])
	w.runUntil(faultStart + lossDuration + 2*protocol.MaxFrameAge)
	if v.checkCompleteness(faultStart); len(w.violations) > 0 {
		t.Fatalf("violations without a loss: %v", w.violations)
	}
	maps.DeleteFunc(v.received, func(id protocol.FrameID, _ bool) bool {
		captureTime := w.getEncodedFrame(id).CaptureTime
		return captureTime >= faultStart && captureTime < faultStart+lossDuration
	})
	var failures []string
	if v.checkCompleteness(faultStart); len(w.violations) == 0 {
		failures = append(failures, "the loss of all frames for 4 s is excused")
	}
	knownbug.Bug{ID: "T3", Symptom: "is excused"}.ExpectFailures(t, failures)
}
