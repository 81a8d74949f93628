//go:build knownbugs

package checker

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugT9EncoderFaultExcusesLossAfterItsEnd(t *testing.T) {
	run := newTestRun(encodeEpoch(1, 0, testFrameCount))
	run.addFault(scenario.ActionPause, "", 8, 9).MatchGroup = "ranked"
	run.dropFrames(fastViewer, 250, 300) // 10 s to 12 s
	var failures []string
	if Judge(run.collectEvidence(t)).Violations[FastFrameLoss] == 0 {
		failures = append(failures, "the loss of a GOP that began 1 s after the fault's end is excused")
	}
	knownbug.Bug{ID: "T9", Symptom: "is excused"}.ExpectFailures(t, failures)
}
