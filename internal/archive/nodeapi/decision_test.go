package nodeapi

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// listMembers takes words such as "a1", the process 1 of the node a on its first disk, or "a" without a process.
func listMembers(words string) (members []cluster.Member) {
	for word := range strings.FieldsSeq(words) {
		members = append(members, cluster.Member{Node: word[:1], Process: word[1:], Disk: "first"})
	}
	return members
}

// newMatch returns a live match with one ledger of epoch 1 for each of memberLists.
func newMatch(memberLists ...string) *cluster.MatchRecord {
	match := &cluster.MatchRecord{State: protocol.MatchLive}
	match.Epoch, match.Archives = 1, []string{"a", "b", "c"}
	for _, words := range memberLists {
		match.Ledgers = match.Ledgers.Append(1, 7, listMembers(words))
	}
	return match
}

type answerOption func(*Replica, *record.EpochSummary)

func onNewDisk(replica *Replica, _ *record.EpochSummary) { replica.Disk = "second" }
func isStarting(replica *Replica, _ *record.EpochSummary) {
	replica.Process, replica.Disk, replica.IsStarting = "", "", true
}
func isRemoved(replica *Replica, _ *record.EpochSummary) {
	*replica = Replica{Node: replica.Node, IsRemoved: true}
}
func isUnfenced(replica *Replica, _ *record.EpochSummary) {
	replica.Summary.Ledgers.Open = replica.Summary.Ledgers.Open[:1]
}

func withEnd(sequence uint32) answerOption {
	return func(_ *Replica, epoch *record.EpochSummary) { epoch.Ended, epoch.EndSequence = true, sequence }
}

func withUnreadable(sequence uint32) answerOption {
	return func(_ *Replica, epoch *record.EpochSummary) {
		epoch.Undeniable = cluster.NewRangeSet(sequence, sequence)
	}
}

func withResumption(sequence uint32) answerOption {
	return func(replica *Replica, _ *record.EpochSummary) {
		replica.Resumed = Resumption{replica.Summary.Ledgers.GetLast().LedgerID, sequence}
	}
}

// answer is what the process in word holds of epoch 1. frames is a list such as "1-5 8-9".
type answer struct {
	word, frames string
	options      []answerOption
}

func holds(word, frames string, options ...answerOption) answer { return answer{word, frames, options} }

func listReplicas(match *cluster.MatchRecord, answers []answer) (replicas []Replica) {
	for _, given := range answers {
		replica := Replica{Node: given.word[:1], Process: given.word[1:], Disk: "first"}
		replica.Summary = record.Summary{Ledgers: match.Ledgers, Epochs: []record.EpochSummary{{Epoch: 1}}}
		epoch := &replica.Summary.Epochs[0]
		for word := range strings.FieldsSeq(given.frames) {
			var sequences record.Range
			_, _ = fmt.Sscanf(word, "%d-%d", &sequences.First, &sequences.Last)
			epoch.Frames = epoch.Frames.Add(sequences)
		}
		for _, apply := range given.options {
			apply(&replica, epoch)
		}
		replicas = append(replicas, replica)
	}
	return replicas
}

func formatDecision(decision cluster.Decision, err error) string {
	if err != nil {
		return "unavailable"
	}
	epoch := decision.GetEpoch(1)
	text := fmt.Sprint(epoch.Frames)
	if len(epoch.Lost) > 0 {
		text += fmt.Sprint(" lost ", epoch.Lost)
	}
	for _, flag := range []struct {
		name  string
		isSet bool
	}{{"tail", epoch.HasLostTail}, {"recovered", decision.IsRecovered}, {"final", decision.IsFinal()}} {
		if flag.isSet {
			text += " " + flag.name
		}
	}
	return text
}

func TestProposeDecision(t *testing.T) {
	const first, closing = "a1 b1 c1", "a b c"
	for name, test := range map[string]struct {
		ledgers  []string
		answers  []answer
		expected string
	}{
		"two voters": {[]string{first, closing}, []answer{holds("a1", "1-5"), holds("b1", "1-3 8-9")}, "[{1 5} {8 9}]"},
		"one voter and a restarted node": {
			[]string{first, closing}, []answer{holds("a1", "1-5"), holds("b2", "1-5")}, "unavailable",
		},
		"a voter that is not fenced": {
			[]string{first, closing}, []answer{holds("a1", "1-5"), holds("b1", "1-5", isUnfenced)}, "unavailable",
		},
		"all nodes restarted, one with a new disk": {
			[]string{first, closing}, []answer{holds("a2", "1-5"), holds("b2", "1-6"), holds("c2", "", onNewDisk)}, "[{1 6}] recovered",
		},
		"a node that has not compared its log end": {
			[]string{first, closing}, []answer{holds("a2", "1-5"), holds("b2", "1-5"), holds("c2", "", isStarting)}, "unavailable",
		},
		"a removed node": {
			[]string{first, closing}, []answer{holds("a2", "1-5"), holds("b2", "1-5"), holds("c", "", isRemoved)}, "[{1 5}] recovered",
		},
		"two new disks": {
			[]string{first, closing}, []answer{holds("a1", "1-3 6-7"), holds("b2", "", onNewDisk), holds("c2", "", onNewDisk)},
			"[{1 3} {6 7}] lost [{4 5}] tail recovered",
		},
		"a new disk of a node that never voted": {
			[]string{"a1 b1 c", closing}, []answer{holds("a1", "1-5"), holds("b2", "", onNewDisk), holds("c2", "", onNewDisk)},
			"[{1 5}] recovered",
		},
		"an End after every frame": {
			[]string{first, closing}, []answer{holds("a2", "1-5", withEnd(5))}, "[{1 5}] final",
		},
		"an End after a gap": {
			[]string{first, closing}, []answer{holds("a2", "1-2 4-5", withEnd(5)), holds("b1", "1-2")}, "unavailable",
		},
		"an End while a later ledger is open": {
			[]string{first, "a1 b1 c2"}, []answer{holds("a1", "1-5", withEnd(5)), holds("b1", "1-5")}, "[{1 5}]",
		},
		"a resumption without a gap": {
			[]string{first, "a2 b2 c1"}, []answer{holds("a2", "1-9", withResumption(8)), holds("b2", "1-4")}, "[{1 9}]",
		},
		"a resumption after a gap": {
			[]string{first, "a2 b2 c1"}, []answer{holds("a2", "1-6 8-9", withResumption(8)), holds("b2", "1-4")}, "unavailable",
		},
		"a resumption bounds a loss": {
			[]string{first, "a1 b2 c2"},
			[]answer{holds("a1", "1-3 8-9 12-13", withResumption(8)), holds("b2", "", onNewDisk), holds("c2", "", onNewDisk)},
			"[{1 3} {8 9} {12 13}] lost [{4 7}] recovered",
		},
		"an unreadable frame that the third node may hold": {
			[]string{first, closing}, []answer{holds("a1", "1-4", withUnreadable(5)), holds("b1", "1-4")}, "unavailable",
		},
		"an unreadable frame that no node holds": {
			[]string{first, closing}, []answer{holds("a1", "1-4", withUnreadable(5)), holds("b1", "1-4"), holds("c1", "1-4")},
			"[{1 4}] lost [{5 5}]",
		},
		"each ledger needs its own proof": {
			[]string{first, "a1 c1 d1", closing}, []answer{holds("a1", "1-5"), holds("b1", "1-3")}, "unavailable",
		},
	} {
		match := newMatch(test.ledgers...)
		if actual := formatDecision(ProposeDecision(match, listReplicas(match, test.answers))); actual != test.expected {
			t.Errorf("%s: decision = %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestReadDecisionOfOpenLedger(t *testing.T) {
	for name, test := range map[string]struct {
		answers  []answer
		expected string
	}{
		"two voters":             {[]answer{holds("a1", "1-5"), holds("b1", "1-6")}, "[{1 6}]"},
		"one voter":              {[]answer{holds("a1", "1-5")}, "unavailable"},
		"an End on one node":     {[]answer{holds("a1", "1-5", withEnd(5))}, "unavailable"},
		"an End on one of two":   {[]answer{holds("a1", "1-5", withEnd(5)), holds("b1", "1-5")}, "[{1 5}]"},
		"an End on two nodes":    {[]answer{holds("a2", "1-5", withEnd(5)), holds("b2", "1-5", withEnd(5))}, "[{1 5}]"},
		"an End on two voters":   {[]answer{holds("a1", "1-5", withEnd(5)), holds("b1", "1-5", withEnd(5))}, "[{1 5}] final"},
		"a frame on one voter":   {[]answer{holds("a1", "1-5", withEnd(5)), holds("b1", "1-2 4-5", withEnd(5))}, "[{1 5}]"},
		"an End after a gap":     {[]answer{holds("a1", "1-2 4-5", withEnd(5)), holds("b1", "4-5", withEnd(5))}, "[{1 2} {4 5}]"},
		"a resumption within it": {[]answer{holds("a1", "1-5", withResumption(3))}, "unavailable"},
	} {
		match := newMatch("a1 b1 c1")
		if actual := formatDecision(ReadDecision(match, listReplicas(match, test.answers))); actual != test.expected {
			t.Errorf("%s: decision = %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestFrameBelowDecidedFloorStaysExcluded(t *testing.T) {
	match := newMatch("a1 b1 c1")
	match.Ledgers.Floor = protocol.FrameID{Epoch: 1, Sequence: 7}
	match.Ledgers = match.Ledgers.Append(1, 7, listMembers("a1 b1 c1"))
	answers := []answer{holds("a1", "1-4 8-9"), holds("b1", "1-4 8-8")}
	decision, err := ProposeDecision(match, listReplicas(match, answers))
	if err != nil || HasQuorumCopies(&match.Decision, &decision, listReplicas(match, answers)) {
		t.Fatalf("error = %v, expected a proposal that waits for a second copy of frame 9", err)
	}
	answers[1].frames = "1-4 8-12"
	if !HasQuorumCopies(&match.Decision, &decision, listReplicas(match, answers)) {
		t.Fatal("the proposal still waits, although two nodes hold its frames")
	}
	match.ApplyDecision(decision)
	answers = append(answers, holds("c1", "1-6"))
	if actual, expected := formatDecision(ReadDecision(match, listReplicas(match, answers))), "[{1 4} {8 12}]"; actual != expected {
		t.Errorf("decision = %s, expected %s", actual, expected)
	}
	match.Decision = cluster.Decision{}
	if _, err := ReadDecision(match, listReplicas(match, answers)); err == nil {
		t.Error("a reader without the decision on the first ledger got no error")
	}
}

func TestDecisionWithMostGapsFitsInEtcd(t *testing.T) {
	epoch := cluster.DecidedEpoch{Epoch: 1}
	for index := range uint32(record.MaxRangeCount) {
		first := index*(protocol.MaxSequence/record.MaxRangeCount) + 1
		epoch.Frames = epoch.Frames.Add(record.Range{First: first, Last: first + 40_000})
	}
	requireFitInEtcd(t, cluster.Decision{Epochs: []cluster.DecidedEpoch{epoch}})
}

func requireFitInEtcd(t *testing.T, decision cluster.Decision) {
	const etcdRequestLimit = 1536 << 10
	encoded, err := json.Marshal(decision)
	// One transaction writes the record of a live match twice.
	if t.Logf("%d bytes", len(encoded)); err != nil || 2*len(encoded) > etcdRequestLimit {
		t.Errorf("the decision has %d bytes and the error %v; expected at most %d", len(encoded), err, etcdRequestLimit/2)
	}
}

func TestFloorOfForkedLedgerHidesNoSavedFrame(t *testing.T) {
	match := newMatch("a1 b1 c1", "a1 b1 d1")
	rolledBack := newMatch("a1 b1 c1").Ledgers
	rolledBack.Floor = protocol.FrameID{Epoch: 1, Sequence: 7}
	match.Ledgers, _ = match.Ledgers.Merge(rolledBack.Append(1, 6, listMembers("a1 b1 c1")))
	decision, err := ProposeDecision(match, listReplicas(match, []answer{holds("a1", "1-3"), holds("c1", "1-3")}))
	if err != nil {
		t.Fatal(err)
	}
	match.ApplyDecision(decision)
	answers := []answer{holds("b1", "1-5"), holds("d1", "4-5")}
	if actual, expected := formatDecision(ReadDecision(match, listReplicas(match, answers))), "[{1 5}]"; actual != expected {
		t.Errorf("decision = %s, expected %s", actual, expected)
	}
}

func TestDecisionWithMostEpochsFitsInEtcd(t *testing.T) {
	var held record.Summary
	var decision cluster.Decision
	frames, next := cluster.NewRangeSet(1, 100_000), record.Record{Type: record.TypeFrame}
	for next.FrameID = (protocol.FrameID{Epoch: 1, Sequence: 1}); !held.ExceedsRangeLimit(&next); next.Epoch++ {
		held.Epochs = append(held.Epochs, record.EpochSummary{Epoch: next.Epoch, Frames: frames})
		decision.SetEpoch(cluster.DecidedEpoch{
			Epoch: next.Epoch, Nonce: math.MaxUint32, Frames: frames, LastTimestamp: 1 << 53, Digest: math.MaxUint64,
		})
	}
	if len(decision.Epochs) < 5000 {
		t.Errorf("a node accepts %d epochs; expected at least 5000", len(decision.Epochs))
	}
	requireFitInEtcd(t, decision)
}

func TestEndedMatchIsFinalBetweenItsFenceAndItsDecision(t *testing.T) {
	hasLateCopies := func(replica *Replica, _ *record.EpochSummary) { replica.HasLateCopies = true }
	knowsOfDecision := func(replica *Replica, _ *record.EpochSummary) { // it no longer notes late copies
		known := &replica.Summary.Ledgers
		*known, _ = known.Merge(cluster.LedgerSet{DecidedThrough: known.Open[0].LedgerID})
	}
	for name, test := range map[string]struct {
		second   answer
		expected string
	}{
		"two voters":                         {holds("b1", "1-5"), "[{1 5}] final"},
		"a voter that lacks a frame":         {holds("b1", "1-4"), "[{1 5}]"},
		"a copy that follows the fence":      {holds("b1", "1-5", hasLateCopies), "[{1 5}]"},
		"a voter that knows of the decision": {holds("b1", "1-5", knowsOfDecision), "[{1 5}]"},
		"a restarted node":                   {holds("b2", "1-5"), "[{1 5}]"},
	} {
		match := newMatch("a1 b1 c1", "a b c")
		match.State, match.LastSequence = protocol.MatchEnded, 5
		replicas := listReplicas(match, []answer{holds("a1", "1-5", withEnd(5)), test.second})
		if actual := formatDecision(ReadDecision(match, replicas)); actual != test.expected {
			t.Errorf("%s: decision = %s, expected %s", name, actual, test.expected)
		}
	}
}

// Release 6194cdb allowed one epoch for each of record.MaxRangeCount runs of frames.
func TestDecisionOnTheMostEpochsOfAnEarlierReleaseFitsInEtcd(t *testing.T) {
	match, random := newMatch(), rand.New(rand.NewPCG(1, 2))
	match.Epoch = record.MaxRangeCount
	match.AddLegacyLedger()
	match.Ledgers = match.Ledgers.Append(match.Epoch, 7, listMembers("a b c"))
	held, timestamp := record.Summary{Ledgers: match.Ledgers}, protocol.Microseconds(0)
	for epoch := range match.Epoch {
		timestamp += protocol.Microseconds(random.IntN(600_000_000) + 1)
		held.Epochs = append(held.Epochs, record.EpochSummary{
			Epoch: epoch + 1, Frames: cluster.NewRangeSet(1, random.Uint32N(18_000)+1), LastTimestamp: timestamp, TimestampLimit: timestamp + 1,
		})
	}
	var replicas []Replica
	for _, node := range match.Archives {
		replicas = append(replicas, Replica{Node: node, Summary: held, HasLegacyVotes: true})
	}
	decision := testenv.Must(ProposeDecision(match, replicas))(t)
	requireFitInEtcd(t, decision)
	var decoded cluster.Decision
	testenv.RequireNoError(t, json.Unmarshal(testenv.Must(json.Marshal(decision))(t), &decoded))
	if len(decoded.Epochs) != record.MaxRangeCount || !reflect.DeepEqual(decoded, decision) {
		t.Errorf("the decoded decision has %d epochs, and differs from the encoded one", len(decoded.Epochs))
	}
}
