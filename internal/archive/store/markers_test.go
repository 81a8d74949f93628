package store

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/archivetest"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestRecordsOfManyEpochsTakeBoundedSpaceUntilTheirDeletion(t *testing.T) {
	t.Parallel()
	s := openStore(t, archivetest.NewDisk())
	match := cluster.MatchRecord{State: protocol.MatchLive}
	match.Match, match.Archives = "a", []string{"self"}
	for epoch := uint32(1); epoch <= 300; epoch++ { // the versions have 2 MB
		decision := match.Decision
		decision.Through = cluster.LedgerID{Epoch: epoch, Number: epoch}
		decision.Epochs = append(decision.Epochs, cluster.DecidedEpoch{Epoch: epoch, Frames: cluster.NewRangeSet(1, 3), Digest: 1 << 63})
		match.Epoch, match.RecordVersion = epoch, uint64(epoch)
		match.ApplyDecision(decision)
		testenv.RequireNoError(t, s.Merge(t.Context(), record.NewMatch(&match), record.NewEpoch("a", epoch, &record.Descriptor{})))
	}
	requireStoredBytes := func(limit int64) {
		t.Helper()
		for range 3 { // a compaction makes a further version obsolete
			testenv.RequireNoError(t, s.awaitCheckpoint(t.Context()))
			testenv.RequireNoError(t, s.Reclaim(t.Context()))
		}
		if stored := s.GetUsage().Stored; stored > limit {
			t.Errorf("%d bytes are stored; expected at most %d", stored, limit)
		}
	}
	expected := testenv.Must(s.GetSummary("a"))(t)
	requireStoredBytes(500_000)
	s = s.rebuildIndex()
	requireEqual(t, "summary", testenv.Must(s.GetSummary("a"))(t), expected)
	s.deleteMatch("a")
	requireStoredBytes(1000)
}
