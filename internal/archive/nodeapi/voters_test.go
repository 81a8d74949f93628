package nodeapi

import (
	"math/rand/v2"
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

func TestOneOfTwoVotersProvesAFencedLedger(t *testing.T) {
	const first, closing = "a1 b1 c", "a b c"
	for name, test := range map[string]struct {
		ledgers  []string
		answers  []answer
		expected string
	}{
		"a voter and a restarted node": {[]string{first, closing}, []answer{holds("a2", "1-5"), holds("b1", "1-5")}, "[{1 5}] recovered"},
		"two restarted nodes":          {[]string{first, closing}, []answer{holds("a2", "1-5"), holds("b2", "1-5")}, "unavailable"},
		"a voter alone":                {[]string{first, closing}, []answer{holds("b1", "1-5")}, "unavailable"},
		"no known successor":           {[]string{first}, []answer{holds("a2", "1-5"), holds("b1", "1-5")}, "unavailable"},
	} {
		match := newMatch(test.ledgers...)
		if actual := formatDecision(ReadDecision(match, listReplicas(match, test.answers))); actual != test.expected {
			t.Errorf("%s: decision = %s, expected %s", name, actual, test.expected)
		}
	}
}

// Random pairs of voters save some frames in each ledger, and single nodes hold others. Whichever nodes then restart or are
// down, a proposal fails or has every saved frame. If all voters answer, it succeeds.
func TestProposalHasEverySavedFrame(t *testing.T) {
	ledgerMembers, successCount := []string{"a1 b1 c1", "a1 b1 c", "a b1 c1"}, 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		match := newMatch(ledgerMembers[random.IntN(3)], ledgerMembers[random.IntN(3)], "a b c")
		all := listReplicas(match, []answer{holds("a1", ""), holds("b1", ""), holds("c1", "")})
		var saved record.RangeSet
		for sequence := range cluster.NewRangeSet(1, 8).All() {
			ledger, voteCount, frame := match.Ledgers.Open[random.IntN(2)], 0, record.Range{First: sequence, Last: sequence}
			for index := range all {
				if held := &all[index].Summary.Epochs[0]; ledger.IsVoter(all[index].Node, "1") && random.IntN(2) == 0 {
					held.Frames, held.LastTimestamp, voteCount = held.Frames.Add(frame), protocol.Microseconds(sequence), voteCount+1
				}
			}
			if voteCount >= Quorum {
				saved = saved.Add(frame)
			}
		}
		var replicas []Replica
		hasAllVoters := true
		for _, replica := range all {
			fault := random.IntN(6)
			if hasAllVoters = hasAllVoters && fault > 1; fault == 1 {
				replica.Process = "2"
			}
			if fault != 0 {
				replicas = append(replicas, replica)
			}
		}
		decision, err := ProposeDecision(match, replicas)
		epoch := decision.GetEpoch(1)
		switch {
		case err != nil && hasAllVoters:
			t.Errorf("seed %d: all voters answer, but the proposal has the error %v", seed, err)
		case err != nil:
		case len(saved.Subtract(epoch.Frames)) > 0 || epoch.HasLoss() || epoch.LastTimestamp < protocol.Microseconds(epoch.Frames.GetLast()):
			t.Errorf("seed %d: the proposal is %+v; the saved frames are %v", seed, epoch, saved)
		default:
			successCount++
		}
	}
	if successCount < 1000 {
		t.Errorf("%d proposals have succeeded, expected at least 1000", successCount)
	}
}
