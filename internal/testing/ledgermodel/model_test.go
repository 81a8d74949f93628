package ledgermodel

import (
	"cmp"
	"flag"
	"testing"
)

var isExhaustive = flag.Bool("exhaustive", false, "also search the configurations that take minutes and gigabytes")

// configureFork replaces a node, rolls etcd back, and opens a ledger on the first nodes again.
func configureFork(mutation string) Config {
	return Config{Faults: "e", NodeCount: 4, LedgerLimit: 3, OmittedNodes: []int{2, 3}, OmitsRestarts: true, Mutation: mutation}
}

func TestLedgerProtocol(t *testing.T) {
	for name, test := range map[string]struct {
		config   Config
		isLarge  bool
		expected string
	}{
		"a wipe or a rollback":     {config: Config{Faults: "wr", ChecksReads: true}},
		"two wipes":                {config: Config{Faults: "w", FaultLimit: 2, ChecksReads: true}},
		"a second process":         {config: Config{Faults: "d", ChecksReads: true}},
		"an End":                   {config: Config{Faults: "wr", IsEnd: true}},
		"a fence in memory":        {config: Config{Faults: "wr", ChecksReads: true, FencesInMemory: true}},
		"a listing at the closing": {config: Config{Faults: "wr", ListsAtClosing: true}},
		"a start without a record": {config: Config{Faults: "wr", ChecksReads: true, StartsWithoutRecord: true}},

		"two voters":   {config: Config{Faults: "wr", ChecksReads: true, HasNonVoter: true, StartsWithoutRecord: true}},
		"a clean stop": {config: Config{Faults: "r", ChecksReads: true, HasCleanStops: true}},

		"two voters and three ledgers":      {config: Config{Faults: "wr", LedgerLimit: 3, ChecksReads: true, HasNonVoter: true}, isLarge: true},
		"two voters and a rollback of etcd": {config: Config{Faults: "e", LedgerLimit: 3, ChecksReads: true, HasNonVoter: true}, isLarge: true},
		"two voters and a replacement":      {config: Config{Faults: "wr", NodeCount: 4, ChecksReads: true, HasNonVoter: true}, isLarge: true},
		"a clean stop and three ledgers":    {config: Config{Faults: "r", LedgerLimit: 3, ChecksReads: true, HasCleanStops: true, OmitsRestarts: true}, isLarge: true},
		"a clean stop and a replacement":    {config: Config{Faults: "wr", NodeCount: 4, ChecksReads: true, HasCleanStops: true, HasNonVoter: true}, isLarge: true},
		"a clone":                           {config: Config{Faults: "c"}, isLarge: true},
		"two payloads":                      {config: Config{Faults: "wr", VersionCount: 2}, isLarge: true},
		"three ledgers":                     {config: Config{Faults: "wr", LedgerLimit: 3, ChecksReads: true}, isLarge: true},
		"a rollback of etcd":                {config: Config{Faults: "e", LedgerLimit: 3, ChecksReads: true}, isLarge: true},
		"a replacement":                     {config: Config{Faults: "wr", NodeCount: 4, ChecksReads: true, FencesInMemory: true}, isLarge: true},
		"a replacement and an End":          {config: Config{Faults: "wr", NodeCount: 4, IsEnd: true}, isLarge: true},
		"a replacement and two payloads":    {config: Config{Faults: "wr", NodeCount: 4, VersionCount: 2}, isLarge: true},
		"a listing at a fence in memory":    {config: Config{Faults: "wr", ListsAtClosing: true, FencesInMemory: true}, isLarge: true},
		"a replacement that etcd loses":     {config: configureFork(""), isLarge: true},

		// The limits of the fault model.
		"two rollbacks":      {config: Config{Faults: "r", FaultLimit: 2}, expected: ViolationDecision},
		"a read and a clone": {config: Config{Faults: "c", ChecksReads: true}, expected: ViolationReplay},

		// Each rule is needed.
		"count-fenced":          {config: Config{Mutation: "count-fenced"}, expected: ViolationDecision},
		"count-late-copy":       {config: Config{Mutation: "count-late-copy", ListsAtClosing: true}, expected: ViolationDecision},
		"count-after-decision":  {config: Config{Mutation: "count-after-decision", ListsAtClosing: true}, expected: ViolationDecision},
		"no-floor":              {config: Config{Mutation: "no-floor"}, expected: ViolationDecision},
		"no-activation":         {config: Config{Mutation: "no-activation", NodeCount: 4, ChecksReads: true}, expected: ViolationReplay},
		"any-two-disks":         {config: Config{Mutation: "any-two-disks", Faults: "r", ChecksReads: true}, expected: ViolationReplay},
		"no-copy":               {config: Config{Mutation: "no-copy", Faults: "w"}, expected: ViolationLoss},
		"restart-keeps-vote":    {config: Config{Mutation: "restart-keeps-vote", Faults: "r", ChecksReads: true}, expected: ViolationReplay},
		"no-checksum":           {config: Config{Mutation: "no-checksum", NodeCount: 4, VersionCount: 2}, isLarge: true, expected: ViolationDecision},
		"floor-of-set":          {config: configureFork("floor-of-set"), isLarge: true, expected: ViolationDecision},
		"ignore-unknown-ledger": {config: configureFork("ignore-unknown-ledger"), isLarge: true, expected: ViolationDecision},
		"one-of-three-voters":   {config: Config{Mutation: "one-of-three-voters", Faults: "r"}, expected: ViolationDecision},
		"one-voter-of-last-ledger": {
			config:   Config{Mutation: "one-voter-of-last-ledger", Faults: "r", ChecksReads: true, HasNonVoter: true, StartsWithoutRecord: true},
			expected: ViolationReplay,
		},
		"stopped-voter-of-last-ledger": {
			config:   Config{Mutation: "stopped-voter-of-last-ledger", Faults: "r", ChecksReads: true, HasCleanStops: true, StartsWithoutRecord: true},
			expected: ViolationReplay,
		},
		"an End and a start without a record": {
			config: Config{Faults: "w", IsEnd: true, StartsWithoutRecord: true}, expected: ViolationDecision,
		},
		"a fence in memory and a start without a record": {
			config:  Config{Faults: "w", NodeCount: 4, ChecksReads: true, FencesInMemory: true, StartsWithoutRecord: true},
			isLarge: true, expected: ViolationReplay,
		},
	} {
		if test.isLarge && !*isExhaustive {
			continue
		}
		t.Run(name, func(t *testing.T) {
			config := test.config
			config.NodeCount, config.LedgerLimit = cmp.Or(config.NodeCount, 3), cmp.Or(config.LedgerLimit, 2)
			config.VersionCount, config.FaultLimit = cmp.Or(config.VersionCount, 1), cmp.Or(config.FaultLimit, 1)
			result := config.Search()
			if t.Logf("%d states; steps: %v", result.StateCount, result.Steps); result.Violation != test.expected {
				t.Errorf("violation = %q, expected %q", result.Violation, test.expected)
			}
		})
	}
}
