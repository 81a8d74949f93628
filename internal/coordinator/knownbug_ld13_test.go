//go:build knownbugs

package coordinator

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKnownBugLD13CoordinatorOnABlockSnapshotVotes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, replicatedSpec, Config{})
	f.startMatch(0, "a")
	f.requireMatchesEverywhere("a")
	f.stopNodes("coordinator-2", "coordinator-0")
	// Without this file, the copy's new ctime goes unnoticed, as if a block-level snapshot had preserved it.
	testenv.RequireNoError(t, os.Remove(filepath.Join(f.coordinators[0].DataDirectory, "history.json")))
	restoreDisk := f.backUpDisk(0)
	f.startNodes("coordinator-0")
	f.startMatch(0, "b")
	f.stopNodes("coordinator-0", "coordinator-1")
	restoreDisk()
	f.startNodes("coordinator-0", "coordinator-2")
	f.waitForQuorum(0, true)
	var failures []string
	if ids := f.listMatchIDs(0, "state=all"); !slices.Equal(ids, []string{"a", "b"}) {
		failures = append(failures, fmt.Sprint("the quorum has the matches ", ids))
	}
	knownbug.Bug{ID: "LD13", Symptom: `matches \[a\]$`}.ExpectFailures(t, failures)
}
