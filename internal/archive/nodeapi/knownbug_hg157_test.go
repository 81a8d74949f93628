//go:build knownbugs

package nodeapi

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/testing/knownbug"
	"tuvalo.example/spectator/protocol"
)

func TestKnownBugHG157FinishedLegacyMatchWithAGapNeedsItsThirdNode(t *testing.T) {
	match := newMatch()
	match.AddLegacyLedger()
	match.State, match.LastSequence, match.Ledgers = protocol.MatchEnded, 9, match.Ledgers.Append(1, 7, listMembers("a b c"))
	isTrusted := func(replica *Replica, _ *record.EpochSummary) { replica.HasLegacyVotes = true }
	options := []answerOption{withManifest, withEnd(9), isTrusted}
	var failures []string
	if _, err := ProposeDecision(match, listReplicas(match, []answer{holds("a1", "1-3 7-9", options...), holds("b1", "1-3 7-9", options...)})); err != nil {
		failures = append(failures, err.Error())
	}
	knownbug.Bug{ID: "HG157", Symptom: `^the answer of c is needed for ledger 1$`}.ExpectFailures(t, failures)
}
