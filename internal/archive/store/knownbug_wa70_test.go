//go:build knownbugs

package store

import (
	"errors"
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

func TestKnownBugWA70RebuiltIndexTrustsAnEarlierManifestDespiteAnAbsentSegment(t *testing.T) {
	s := openStore(t, archivetest.NewDisk())
	s.saveFrames(1, 3, "a")
	s = s.restart()
	s.saveFrames(11, 15, "a")
	match := cluster.MatchRecord{State: protocol.MatchEnded, EndedAt: time.Now()}
	match.Match, match.Archives = "a", []string{"self"}
	manifest := record.DescribeMatch(&match, new(testenv.Must(s.GetSummary("a"))(t)))
	manifest.FrameCount = 0 // as 3c65ee8 writes it
	testenv.RequireNoError(t, s.Merge(t.Context(), record.NewManifest("a", manifest)))
	testenv.RequireNoError(t, s.disk.RemoveAll(firstSegmentPath))
	s = s.rebuildIndex()
	testenv.RequireNoError(t, errors.Join(s.InitializeTrust(&match), s.MarkTrustInitialized()))
	var failures []string
	if trust := testenv.Must(s.GetTrust("a", match.ReplicaSet))(t); trust != record.TrustNone {
		failures = append(failures, fmt.Sprint("the copy without frames 1 to 3 has trust ", trust))
	}
	knownbug.Bug{ID: "WA70", Symptom: fmt.Sprint("has trust ", record.TrustVote, "$")}.ExpectFailures(t, failures)
}
