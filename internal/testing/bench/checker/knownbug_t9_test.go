//go:build knownbugs

package checker

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugT9SlowUplinkExcusesADeliverableKeyframe(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	// The uplink is a little slow from 10 s to 12 s, and then has six times the bitrate.
	run.scenarioEdits = []string{"bitrate_kbps: 800", "bitrate_kbps: 800, uplink: phone"}
	run.dropFrames(fastViewer, 250, 350) // 10 s to 14 s
	var failures []string
	if Judge(run.collectEvidence(t)).Violations[FastFrameLoss] == 0 {
		failures = append(failures, "the loss of a GOP that began when the uplink was fast again is excused")
	}
	knownbug.Bug{ID: "T9", Symptom: "is excused"}.ExpectFailures(t, failures)
}
