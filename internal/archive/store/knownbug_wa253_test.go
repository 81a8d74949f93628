//go:build knownbugs

package store

import (
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugWA253RestartEndsTheRetriesOfAReadError(t *testing.T) {
	s := openRetryingStore(t, archivetest.NewDisk())
	s.saveFrames(1, 100, "a")
	s.disk.SetUnreadable(firstSegmentPath, 0, 1)
	if s.readAllFrames() == nil {
		t.Fatal("the read has succeeded")
	}
	s.ageReadErrors(time.Hour)
	testenv.RequireNoError(t, s.Reclaim(t.Context()))
	s.disk.SetUnreadable(firstSegmentPath)
	s = s.restart()
	testenv.RequireNoError(t, s.Reclaim(t.Context()))
	var failures []string
	if s.hasLostFrames() {
		failures = append(failures, "readable frames are lost until a scrub")
	}
	knownbug.Bug{ID: "WA253", Symptom: `until a scrub$`}.ExpectFailures(t, failures)
}
