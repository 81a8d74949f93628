package replay

import (
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// scriptedMatch is epoch 1 of a live match, with the frames of regularFrames(10), and the answers of its nodes.
type scriptedMatch struct {
	cluster.MatchRecord
	replicas []nodeapi.Replica
}

func newScriptedMatch() *scriptedMatch {
	m := &scriptedMatch{}
	m.Match, m.State, m.Epoch, m.Archives = "m", protocol.MatchLive, 1, []string{"a", "b", "c"}
	m.openLedger("1")
	return m
}

// openLedger opens a closing ledger if process is empty.
func (m *scriptedMatch) openLedger(process string) {
	var members []cluster.Member
	for _, node := range m.Archives {
		members = append(members, cluster.Member{Node: node, Process: process, Disk: "disk"})
	}
	m.Ledgers = m.Ledgers.Append(1, 0, members)
}

func (m *scriptedMatch) addAnswer(node, process string, bounds ...uint32) {
	epoch := record.EpochSummary{Epoch: 1, Descriptor: &record.Descriptor{}, Frames: newRanges(bounds...)}
	epoch.LastTimestamp = protocol.ToMicroseconds(regularFrames(10).getTimestamp(protocol.FrameID{Epoch: 1, Sequence: epoch.Frames.GetLast()}))
	m.replicas = append(m.replicas, nodeapi.Replica{
		Node: node, Process: process, Disk: "disk", Summary: record.Summary{Ledgers: m.Ledgers, Epochs: []record.EpochSummary{epoch}},
	})
}

func (m *scriptedMatch) finishMatch(decided cluster.DecidedEpoch) {
	m.openLedger("")
	m.State, decided.Epoch = protocol.MatchEnded, 1
	m.ApplyDecision(cluster.Decision{Through: m.Ledgers.GetLast().LedgerID, Floor: cluster.FinalFloor, Epochs: []cluster.DecidedEpoch{decided}})
}

func (m *scriptedMatch) buildPlan(t *testing.T) *plan {
	found := nodeapi.Recording{Match: m.MatchRecord, Replicas: m.replicas}
	found.Decision, found.Err = nodeapi.ReadDecision(&found.Match, found.Replicas)
	p := &plan{match: &found.Match, contents: newContents(&found), sources: m.replicas, answerCount: len(m.replicas), lastEpoch: 1}
	testenv.RequireNoError(t, p.planEpochs())
	return p
}

func TestListingHasOnlyDecidedFramesAndThoseOfTwoUnfencedVoters(t *testing.T) {
	for name, test := range map[string]struct {
		configure func(m *scriptedMatch)
		expected  string
	}{
		"one voter is ahead": {func(m *scriptedMatch) {
			m.addAnswer("a", "1", 1, 95)
			m.addAnswer("b", "1", 1, 25)
			m.addAnswer("c", "1", 1, 15)
		}, "1-10 11-20"},
		"a restarted process has the second copy": {func(m *scriptedMatch) {
			m.addAnswer("a", "1", 1, 95)
			m.addAnswer("b", "1", 1, 25)
			m.addAnswer("c", "2", 1, 95)
		}, "1-10 11-20 unavailable"},
		"the ledger is fenced": {func(m *scriptedMatch) {
			m.openLedger("")
			m.addAnswer("a", "1", 1, 45)
			m.addAnswer("b", "1", 1, 45)
		}, "unavailable"},
		"one voter has frames of a gap": {func(m *scriptedMatch) {
			m.addAnswer("a", "1", 1, 65)
			m.addAnswer("b", "1", 1, 15, 41, 65)
			m.addAnswer("c", "1", 1, 15, 41, 65)
		}, "1-10 backfilling"},
		"repair has copied frames below the floor": {func(m *scriptedMatch) {
			m.Ledgers.Floor = protocol.FrameID{Epoch: 1, Sequence: 40}
			m.openLedger("1")
			m.ApplyDecision(cluster.Decision{
				Through: m.Ledgers.Open[0].LedgerID, Floor: m.Ledgers.Floor, Epochs: []cluster.DecidedEpoch{{Epoch: 1, Frames: newRanges(1, 15)}},
			})
			m.addAnswer("a", "1", 1, 65)
			m.addAnswer("b", "1", 1, 65)
		}, "1-10 11-15 41-50 51-60"},
		"the only answer has more than the decision": {func(m *scriptedMatch) {
			m.finishMatch(cluster.DecidedEpoch{Frames: newRanges(1, 15, 31, 35)})
			m.addAnswer("a", "2", 1, 45)
		}, "1-10 11-15 31-35 complete"},
		"the only answer has less than the decision": {func(m *scriptedMatch) {
			m.finishMatch(cluster.DecidedEpoch{Frames: newRanges(1, 35)})
			m.addAnswer("a", "1", 1, 15, 31, 35)
		}, "1-10 unavailable"},
		"no node has decided frames": {func(m *scriptedMatch) {
			m.finishMatch(cluster.DecidedEpoch{Frames: newRanges(1, 25)})
			for _, node := range m.Archives {
				m.addAnswer(node, "2", 1, 10, 21, 25)
			}
		}, "1-10 lost11-20 21-25 complete"},
		"some lost frames have returned": {func(m *scriptedMatch) {
			m.finishMatch(cluster.DecidedEpoch{Frames: newRanges(1, 10), HasLostTail: true})
			m.addAnswer("a", "2", 1, 15)
		}, "1-10 11-15 lost16-16 complete"},
	} {
		m := newScriptedMatch()
		test.configure(m)
		if actual := formatIndex(newListing(m.buildPlan(t), regularFrames(10)).index); actual != test.expected {
			t.Errorf("%s: the index is %q; expected %q", name, actual, test.expected)
		}
	}
}

func TestLossErrorSaysWhetherTheFramesWereSaved(t *testing.T) {
	for expected, decided := range map[string]cluster.DecidedEpoch{
		"the end of epoch 1 is unproven: frames after frame 10": {Frames: newRanges(1, 10), HasLostTail: true},
		"the gap at frame 11 of epoch 1 is unproven":            {Frames: newRanges(1, 10), Lost: newRanges(11, 20)},
		"has lost saved frames":                                 {Frames: newRanges(1, 20)},
	} {
		m := newScriptedMatch()
		m.finishMatch(decided)
		for _, node := range m.Archives {
			m.addAnswer(node, "2", 1, 10)
		}
		err := m.buildPlan(t).checkLoss(protocol.FrameID{})
		testenv.RequireCode(t, err, protocol.CodeDataLoss)
		testenv.RequireErrorContains(t, err, expected)
	}
}
