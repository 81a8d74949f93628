//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
)

func TestKnownBugT11RestoredCoordinatorDeletesALaterMatchBeforeAnInterruptedOne(t *testing.T) {
	t.Parallel()
	d, encoder := startDeploymentWithOldMatch(t)
	backup := d.copyCoordinatorDisk()
	encoder.Close()
	d.waitForFirstRecord("ended")
	d.publishMiddleMatch()
	d.restoreCoordinatorDisk(backup)
	knownbug.Bug{ID: "T11", Symptom: "^retention deleted middle$"}.ExpectFailures(t, d.listWrongDeletions())
}
