package nodeapi

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

func TestCopyNeedsAnEndOnlyIfAnEncoderHasEndedTheMatch(t *testing.T) {
	for last, expected := range map[protocol.FrameID]bool{{Epoch: 1, Sequence: 5}: true, {Epoch: 2}: false} {
		match, frames := newMatch("a1 b1 c1", "a b c"), cluster.NewRangeSet(1, 5)
		match.State, match.Epoch, match.LastSequence, match.RecordVersion = protocol.MatchEnded, last.Epoch, last.Sequence, 1
		match.ApplyDecision(cluster.Decision{
			Through: match.Ledgers.GetLast().LedgerID, Floor: cluster.FinalFloor, Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: frames}},
		})
		held := record.Summary{
			Record: match, Ledgers: match.Ledgers, Epochs: []record.EpochSummary{{Epoch: 1, Descriptor: &record.Descriptor{}, Frames: frames}},
		}
		if actual := DescribeCopy("a", match.Key(), &held, nil).IsPending; actual != expected {
			t.Errorf("IsPending = %t without an End at %v, expected %t", actual, last, expected)
		}
	}
}
