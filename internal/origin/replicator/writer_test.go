package replicator

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
	"tuvalo.example/spectator/protocol"
)

// scriptedWriter is a writer of epoch 1 whose links have no goroutine. The test answers for the nodes.
type scriptedWriter struct {
	*Writer
	t *testing.T
	// ledgers is the coordinators' set, and state the answer of every node to a start.
	ledgers cluster.LedgerSet
	state   nodeapi.EpochState
	saved   record.RangeSet
	result  string
}

// parseMembers takes fields such as "a1", which is process 1 of node a on its first disk, and "a", which has no process.
func parseMembers(fields string) (members []cluster.Member) {
	for field := range strings.FieldsSeq(fields) {
		members = append(members, cluster.Member{Node: field[:1], Process: field[1:], Disk: "first"})
	}
	return members
}

func startScriptedWriter(t *testing.T, savedThrough uint32) *scriptedWriter {
	r := &Replicator{config: Config{BudgetBytes: maxWriterBytes}, links: map[string]*link{}}
	r.ctx, r.cancel = context.WithCancel(t.Context())
	r.cancel()
	r.registerMetrics()
	w := &scriptedWriter{t: t, ledgers: cluster.LedgerSet{}.Append(1, 0, parseMembers("a1 b1 c1"))}
	set := cluster.ReplicaSet{Archives: []string{"a", "b", "c"}, Ledgers: w.ledgers}
	w.Writer = r.Open(cluster.Assignment{Match: "m", Epoch: 1, ReplicaSet: set}, protocol.StreamConfig{}, savedThrough, savedThrough, Hooks{
		OnSaved:   func(saved protocol.Saved) { w.saved = w.saved.Add(record.Range{First: saved.First, Last: saved.Last}) },
		OnFenced:  func() { w.result = " fenced" },
		OnRefused: func(err error) { w.result = " " + string(protocol.AsError(err).Code) },
	})
	for _, node := range []string{"a", "b", "c", "d"} {
		w.connectProcess(node, "1", "first")
	}
	return w
}

func (w *scriptedWriter) connectProcess(node, process, disk string) {
	link := w.replicator.ensureLink(node)
	link.handleDisconnect(errNotConnected)
	link.handleConnect(func(error) {}, &nodeapi.Receipt{Process: process, Disk: disk})
}

func (w *scriptedWriter) appendFrames(first, last uint32) {
	for sequence := first; sequence <= last; sequence++ {
		header := newHeader(sequence)
		header.Epoch, header.Reference, header.Timestamp = 1, sequence-1, protocol.Microseconds(sequence).Duration()
		w.Append(&protocol.Frame{FrameHeader: *header})
	}
}

// answerQueue makes each of nodes report w.ledgers and answer its queue until that is empty. A frame or End gets verdict.
// It returns how many did.
func (w *scriptedWriter) answerQueue(verdict nodeapi.Verdict, nodes ...string) (entryCount int) {
	for _, node := range nodes {
		link := w.replicator.links[node]
		link.maintain(clock.Now(), "", true)
		for batch, _ := link.takeBatch(); len(batch) > 0; batch, _ = link.takeBatch() {
			receipt := nodeapi.Receipt{Ledgers: map[cluster.MatchKey]cluster.LedgerSet{"m": w.ledgers}, States: map[int]*nodeapi.EpochState{}}
			for index, sent := range batch {
				answer := verdict
				if sent.entry.recordType != record.TypeEpoch {
					entryCount++
				} else if answer, receipt.States[index] = nodeapi.VerdictNotVoter, &w.state; w.ledgers.GetLast().IsVoter(node, link.process) {
					answer = nodeapi.VerdictSynced
				}
				receipt.Verdicts = append(receipt.Verdicts, answer)
			}
			testenv.RequireNoError(w.t, link.handleVerdicts(&receipt))
		}
	}
	return entryCount
}

func (w *scriptedWriter) castVotes(nodes ...string) (entryCount int) {
	return w.answerQueue(nodeapi.VerdictSynced, nodes...)
}

// openLedger tells the writer at once, as a lookup does.
func (w *scriptedWriter) openLedger(epoch uint32, members string) {
	w.ledgers = w.ledgers.Append(epoch, 0, parseMembers(members))
	w.MergeReplicaSet(cluster.ReplicaSet{Ledgers: w.ledgers})
}

func (w *scriptedWriter) decideThrough(id cluster.LedgerID, floor protocol.FrameID) {
	w.ledgers, _ = w.ledgers.Merge(cluster.LedgerSet{DecidedThrough: id, Floor: floor})
	w.MergeReplicaSet(cluster.ReplicaSet{Ledgers: w.ledgers})
}

func (w *scriptedWriter) requireState(expected string) {
	w.t.Helper()
	for _, call := range w.replicator.hookCalls {
		call()
	}
	w.replicator.hookCalls = nil
	if actual := fmt.Sprint(w.saved) + w.result; actual != expected {
		w.t.Fatalf("the state is %s; expected %s", actual, expected)
	}
}

func (w *scriptedWriter) describeLoad() (load cluster.MatchLoad) {
	w.Describe(&load)
	return load
}

func TestVotesOfDifferentLedgersMakeNoQuorum(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.appendFrames(1, 3)
	w.castVotes("a")
	w.ledgers = w.ledgers.Append(1, 0, parseMembers("a1 b1 d1"))
	w.castVotes("b", "c") // b reports the successor
	w.requireState("[]")
	w.castVotes("a")
	w.requireState("[{1 3}]")
}

func TestRestartedProcessGetsFramesOnlyOnceALedgerNamesIt(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.connectProcess("b", "2", "first")
	w.connectProcess("c", "2", "first")
	w.appendFrames(1, 3)
	if w.castVotes("a"); w.castVotes("b", "c") != 0 {
		t.Error("a process that is no voter got frames")
	}
	w.requireState("[]")
	testenv.RequireErrorContains(t, w.CheckQuorum(), "1 of 3 are available (b: votes once a coordinator")
	w.ledgers = w.ledgers.Append(1, 0, parseMembers("a1 b2 c2"))
	w.castVotes("b", "c") // only the repeated start makes b report the successor
	w.requireState("[{1 3}]")
	testenv.RequireNoError(t, w.CheckQuorum())
}

func TestStartIsRepeatedOnlyWhileTheWriterLacksVoters(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.connectProcess("c", "2", "first")
	w.castVotes("a", "b", "c")
	restarted := w.replicator.links["c"]
	for _, expectedCount := range []int{0, 1} {
		if restarted.maintain(w.replicator.links["a"].lastReceivedAt, "", true); len(restarted.queue) != expectedCount {
			t.Errorf("the restarted node's queue has %d entries; expected %d", len(restarted.queue), expectedCount)
		}
		w.replicator.links["b"].handleDisconnect(errSilent)
	}
}

func TestSuccessorSavesOnlyAfterTwoOriginalDisksAreFencedOrADecision(t *testing.T) {
	for name, activate := range map[string]func(*scriptedWriter){
		"fence": func(w *scriptedWriter) { w.castVotes("c") },
		"decision": func(w *scriptedWriter) {
			w.decideThrough(w.ledgers.Open[0].LedgerID, protocol.FrameID{})
			w.castVotes("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startScriptedWriter(t, 0)
			w.connectProcess("a", "2", "second")
			w.openLedger(1, "a2 b1 d1")
			w.appendFrames(1, 3)
			w.castVotes("a", "b", "d")
			w.requireState("[]")
			activate(w)
			w.requireState("[{1 3}]")
		})
	}
}

func TestDecisionOnAnEarlierLedgerResendsNoFrame(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.openLedger(1, "a1 b1 c1")
	w.appendFrames(1, 3)
	w.castVotes("a")
	w.decideThrough(w.ledgers.Open[0].LedgerID, protocol.FrameID{})
	if count := w.castVotes("a", "b"); count != 3 {
		t.Errorf("the nodes got %d frames; expected only the 3 of b", count)
	}
	w.requireState("[{1 3}]")
}

func TestLedgerOrFloorThatEtcdHadLostVoidsThePendingVotes(t *testing.T) {
	for name, learned := range map[string]cluster.LedgerSet{
		"earlier ledger": {Open: []cluster.Ledger{{LedgerID: cluster.LedgerID{Epoch: 1, Number: 1, Nonce: 7}, Members: parseMembers("a1 b1 c1")}}},
		"floor":          {Floor: protocol.FrameID{Epoch: 1, Sequence: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			w := startScriptedWriter(t, 0)
			w.openLedger(1, "a1 b1 c1")
			w.appendFrames(1, 3)
			w.castVotes("a")
			w.ledgers, _ = w.ledgers.Merge(learned)
			w.castVotes("b", "d")
			w.requireState("[]")
		})
	}
}

func TestFrameBelowTheFloorWaitsForTheDecisionAndEndsItsGOPIfExcluded(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.ledgers.Floor = protocol.FrameID{Epoch: 1, Sequence: 3}
	w.openLedger(1, "a1 b1 c1")
	w.appendFrames(1, 2)
	w.answerQueue(nodeapi.VerdictNotVoter, "a", "b")
	w.requireState("[]")
	w.answerQueue(nodeapi.VerdictDecided, "a")
	w.appendFrames(3, 3)
	w.answerQueue(nodeapi.VerdictFinalGap, "a")
	w.appendFrames(4, 7)
	w.castVotes("a", "b")
	w.requireState("[{1 2} {6 7}]")
}

func TestFinalRecordingConfirmsOnlyARepetition(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.openLedger(1, "a b c")
	w.appendFrames(1, 2)
	if w.castVotes("a", "b") != 0 || !w.describeLoad().AwaitsLedger {
		t.Errorf("the load is %+v; expected it to await a ledger, and no frame to be sent", w.describeLoad())
	}
	w.decideThrough(w.ledgers.GetLast().LedgerID, cluster.FinalFloor)
	w.answerQueue(nodeapi.VerdictDecided, "a")
	w.requireState("[{1 2}]")
	w.appendFrames(3, 3)
	w.answerQueue(nodeapi.VerdictFinalGap, "a")
	w.requireState("[{1 2}] match_ended")
}

func TestLedgerOfALaterEpochFencesTheWriter(t *testing.T) {
	w := startScriptedWriter(t, 0)
	w.appendFrames(1, 3)
	w.castVotes("a")
	w.ledgers = w.ledgers.Append(2, 0, parseMembers("a1 b1 c1"))
	w.castVotes("b")
	w.requireState("[] fenced")
}

func TestGapIsReportedOnlyWhileNoEarlierFrameIsPendingAndTheFloorIsLower(t *testing.T) {
	requireAbandoned := func(w *scriptedWriter, expected uint32) {
		t.Helper()
		if actual := w.describeLoad().AbandonedThrough.Sequence; actual != expected {
			t.Fatalf("AbandonedThrough is %d; expected %d", actual, expected)
		}
	}
	w := startScriptedWriter(t, 0)
	w.appendFrames(1, 3)
	w.appendFrames(11, 12)
	requireAbandoned(w, 0)
	w.castVotes("a", "b")
	requireAbandoned(w, 10)
	w.ledgers.Floor = protocol.FrameID{Epoch: 1, Sequence: 10}
	w.openLedger(1, "a1 b1 c1")
	requireAbandoned(w, 0)

	w = startScriptedWriter(t, 12) // at the standby origin
	w.state = nodeapi.EpochState{Keyframe: 11, GOPFrames: cluster.NewRangeSet(11, 12), LastAbsent: 10}
	w.appendFrames(13, 13)
	w.castVotes("a", "b")
	w.requireState("[{13 13}]")
	requireAbandoned(w, 10)
}
