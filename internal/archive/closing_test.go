package archive

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

func TestNodeReportsOnlyTheCopiesThatFollowAClosingLedger(t *testing.T) {
	a := startCluster(t, Config{}).nodes["a"]
	match := cluster.MatchRecord{State: protocol.MatchLive}
	match.Match, match.Epoch = "m", 1
	for index, process := range []string{"1", ""} {
		match.RecordVersion++
		match.Ledgers = match.Ledgers.Append(1, 0, []cluster.Member{{Node: "a", Process: process}})
		testenv.RequireNoError(t, a.store.MergeMatches(t.Context(), []cluster.MatchRecord{match}))
		frame := record.NewMarker(record.TypeFrame, "m", protocol.FrameID{Epoch: 1, Sequence: uint32(index + 1)})
		testenv.RequireNoError(t, a.store.Merge(t.Context(), frame))
		if actual, expected := testenv.Must(a.store.GetReplica("m"))(t).HasLateCopies, process == ""; actual != expected {
			t.Errorf("HasLateCopies = %v after ledger %d, expected %v", actual, index+1, expected)
		}
	}
}
