//go:build knownbugs

package knownbugs

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugBP59FailoverAtTheEndOfAStillPictureCostsFrames(t *testing.T) {
	RunIsolated(t, func() {
		bug := knownbug.Bug{ID: "BP59", Symptom: `^violation fast_frame_loss$`, IsTimingDependent: true}
		bug.ExpectFailures(t, RunScenario(t, "testdata/bp59.yaml"))
	})
}
