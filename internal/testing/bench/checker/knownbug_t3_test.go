//go:build knownbugs

package checker

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugT3OneLostPacketExcusesALateFrameOfAnyAge(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	receipt := run.delayFrame(weakViewer, 101)
	receipt.PacketLostAt, receipt.ArrivedAt = receipt.CapturedAt, receipt.CapturedAt+5*time.Second // before the link slows
	var failures []string
	if Judge(run.collectEvidence(t)).Violations[Late] == 0 {
		failures = append(failures, "a receipt at an age of 5 s is excused")
	}
	knownbug.Bug{ID: "T3", Symptom: "is excused"}.ExpectFailures(t, failures)
}
