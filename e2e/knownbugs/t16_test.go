//go:build knownbugs

package knownbugs

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugT16FailoverAtTheEndOfAStillPictureCostsFrames(t *testing.T) {
	RunIsolated(t, func() {
		bug := knownbug.Bug{ID: "T16", Symptom: `^violation fast_frame_loss$`, IsTimingDependent: true}
		bug.ExpectFailures(t, RunScenario(t, "testdata/t16.yaml"))
	})
}
