//go:build knownbugs

package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugLD28RestoreDuringAnArchiveOutageReordersRetention(t *testing.T) {
	t.Parallel()
	d, encoder := startDeploymentWithOldMatch(t)
	backup := d.copyCoordinatorDisk()
	encoder.Close()
	d.waitForFirstRecord("ended")
	d.publishMiddleMatch()
	for _, a := range d.archives {
		d.cutPower(a)
	}
	d.restoreCoordinatorDisk(backup)
	d.waitForFirstRecord("ended")
	for _, a := range d.archives {
		d.startArchive(a)
	}
	d.waitForFullReplication()
	testenv.RequireNoError(t, d.publishMatch("new").Finish(t.Context()))
	var failures []string
	for _, match := range d.waitForFirstRecord("deleted") {
		if match.Match != "old" {
			failures = append(failures, "retention deleted "+match.Match)
		}
	}
	knownbug.Bug{ID: "LD28", Symptom: "^retention deleted middle$"}.ExpectFailures(t, failures)
}
