package nodeapi

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

func withManifest(replica *Replica, _ *record.EpochSummary) {
	replica.Summary.Manifest.Archives = []string{"a", "b", "c"}
}

func TestLegacyLedgerOfABackupLosesNothingOfAMatchThatBeganWithLedgers(t *testing.T) {
	saved := newMatch() // the backup command of a release without ledgers has dropped them
	saved.AddLegacyLedger()
	answers := []answer{holds("a1", "1-5"), holds("b1", "1-5"), holds("c1", "1-5")}
	for _, ledgers := range [][]string{{"a1 b1 c1"}, {"a1 b1 c1", "a b c"}} {
		match := new(cluster.MergeRecords(*newMatch(ledgers...), *saved))
		replicas := listReplicas(match, answers)
		if actual := formatDecision(ReadDecision(match, replicas)); actual != "[{1 5}]" {
			t.Errorf("%v: read %s, expected [{1 5}]", ledgers, actual)
		}
		decision, err := ProposeDecision(match, replicas)
		match.ApplyDecision(decision)
		if actual := formatDecision(ReadDecision(match, replicas)); err != nil || actual != "[{1 5}]" {
			t.Errorf("%v: read %s after a decision with the error %v, expected [{1 5}]", ledgers, actual, err)
		}
		answers[0].options = []answerOption{withManifest}
		match = new(cluster.MergeRecords(*newMatch(ledgers...), *saved))
		if actual := formatDecision(ReadDecision(match, listReplicas(match, answers))); actual != "[{1 5}] tail" {
			t.Errorf("%v: read %s although a node has legacy records, expected a lost tail", ledgers, actual)
		}
		answers[0].options = nil
	}
}
