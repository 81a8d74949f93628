package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// parseProcesses converts "a1 b2" to process 1 of node a and process 2 of node b.
func parseProcesses(text string, lastReceivedAt time.Duration) Processes {
	processes := Processes{}
	for field := range strings.FieldsSeq(text) {
		processes[field[:1]] = reportedProcess{cluster.Member{Node: field[:1], Process: field[1:], Disk: "1"}, lastReceivedAt}
	}
	return processes
}

func formatLedger(ledger cluster.Ledger) string {
	text := fmt.Sprintf("epoch %d floor %d:", ledger.Epoch, ledger.Floor.Sequence)
	for _, member := range ledger.Members {
		text += " " + member.Node + member.Process
	}
	return text
}

func TestPlanLedger(t *testing.T) {
	type change func(*store.Match, *ledgerInput)
	const unchanged, closing = "unchanged", "epoch 1 floor 0: a b c"
	closeEpoch := func(match *store.Match, _ *ledgerInput) { match.CloseLedger(); match.ClosingEpoch = 1 }
	reportGap := func(_ *store.Match, input *ledgerInput) {
		input.abandonedThrough = protocol.FrameID{Epoch: 1, Sequence: 7}
	}
	for name, test := range map[string]struct {
		reporting string
		change    change
		expected  string
	}{
		"same processes":                  {"a1 b1 c1", nil, unchanged},
		"a node is down":                  {"a1 b1", nil, unchanged},
		"a restart":                       {"a1 b2 c1", nil, "epoch 1 floor 0: a1 b2 c1"},
		"a restart while one is down":     {"a1 b2", nil, "epoch 1 floor 0: a1 b2 c1"},
		"only the restarted is reporting": {"b2", nil, unchanged},
		"a heartbeat from before the ledger": {
			"a1 b0 c1", func(_ *store.Match, input *ledgerInput) { input.lastSeenAt = time.Hour }, unchanged,
		},
		"a replacement": {
			"a1 b1 c1 d1", func(match *store.Match, _ *ledgerInput) { match.Archives = []string{"d", "b", "c"} }, "epoch 1 floor 0: d1 b1 c1",
		},
		"no ledger yet": {
			"a1 c1", func(match *store.Match, _ *ledgerInput) { match.Ledgers = cluster.LedgerSet{} }, "epoch 1 floor 0: a1 b c1",
		},
		"an old live match": {
			"a1 b1 c1", func(match *store.Match, _ *ledgerInput) { match.Ledgers = cluster.LedgerSet{}; match.AddLegacyLedger() },
			"epoch 1 floor 0: a1 b1 c1",
		},
		"an imported epoch": {"a1 b1 c1", func(match *store.Match, _ *ledgerInput) { match.Epoch = 2 }, "epoch 2 floor 0: a1 b1 c1"},
		"a gap":             {"a1 b1 c1", reportGap, "epoch 1 floor 7: a1 b1 c1"},
		"a gap before the previous decision": {"a1 b1 c1", func(match *store.Match, input *ledgerInput) {
			input.processes.OpenLedger(&match.MatchRecord)
			reportGap(match, input)
		}, unchanged},
		"a gap without a quorum": {"a1", reportGap, unchanged},
		"an interruption": {
			"", func(match *store.Match, _ *ledgerInput) { match.State, match.Abandoned = protocol.MatchEnded, true }, closing,
		},
		"a takeover in progress": {"a1 b2 c1", closeEpoch, unchanged},
		"the encoder returns after a failed takeover": {"a1 b1 c1", func(match *store.Match, input *ledgerInput) {
			closeEpoch(match, input)
			input.hasEncoder = true
		}, "epoch 1 floor 0: a1 b1 c1"},
		"the encoder returns after an end request": {"a1 b1 c1", func(match *store.Match, input *ledgerInput) {
			match.EndRequested, input.hasEncoder = true, true
		}, closing},
	} {
		var match store.Match
		match.State, match.Epoch, match.Archives = protocol.MatchLive, 1, initialSet.Archives
		parseProcesses("a1 b1 c1", 0).OpenLedger(&match.MatchRecord)
		input := ledgerInput{processes: parseProcesses(test.reporting, time.Second)}
		if test.change != nil {
			test.change(&match, &input)
		}
		actual, floor := unchanged, match.Ledgers.Floor
		if planLedger(&match, input) {
			actual = formatLedger(match.Ledgers.GetLast())
		} else if match.Ledgers.Floor != floor {
			actual = "a floor without a ledger"
		}
		if actual != test.expected || planLedger(&match, input) {
			t.Errorf("%s: the successor is %q; expected %q, and no further one", name, actual, test.expected)
		}
	}
}

// A restored coordinator has opened two ledgers before it learned that the match is decided.
func TestFinalDecisionLeavesNoOpenLedger(t *testing.T) {
	var stale store.Match
	stale.State, stale.Epoch, stale.Archives = protocol.MatchLive, 1, initialSet.Archives
	processes := parseProcesses("a1 b1 c1", 0)
	processes.OpenLedger(&stale.MatchRecord)
	finished := stale
	finished.MarkEnded(protocol.FrameID{Epoch: 1})
	finished.ApplyDecision(cluster.Decision{Through: finished.Ledgers.GetLast().LedgerID, Floor: cluster.FinalFloor})
	processes.OpenLedger(&stale.MatchRecord)
	processes.OpenLedger(&stale.MatchRecord)
	if open := cluster.MergeRecords(stale.MatchRecord, finished.MatchRecord).Ledgers.Open; len(open) > 0 {
		t.Errorf("the open ledgers are %+v; expected none, so that their nodes can be decommissioned", open)
	}
}
