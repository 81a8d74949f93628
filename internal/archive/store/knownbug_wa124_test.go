//go:build knownbugs

package store

import (
	"fmt"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// Frames 1 to 10 of match a were never saved. Its manifest has no FrameCount, as in release 3c65ee8.
func TestKnownBugWA124CompactionMakesAGapOfAnEarlierBackupALoss(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 10, "other")
	s = s.restart()
	s.deleteMatch("other")
	s.saveFrames(11, 15, "a")
	manifest := record.Manifest{EndedAt: time.Now(), LastFrame: protocol.FrameID{Epoch: 1, Sequence: 15}}
	manifest.Archives = []string{"self"}
	testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest("a", manifest)))
	s = s.rebuildIndex()
	testenv.RequireNoError(t, s.MarkTrustInitialized())
	var failures []string
	if trust := testenv.Must(s.GetTrust("a", cluster.ReplicaSet{}))(t); trust != record.TrustVote {
		failures = append(failures, fmt.Sprintf("the complete copy has trust %d", trust))
	}
	knownbug.Bug{ID: "WA124", Symptom: "has trust 0$"}.ExpectFailures(t, failures)
}
