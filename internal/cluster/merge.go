package cluster

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"

	"tuvalo.example/spectator/protocol"
)

// MergeRecords combines two copies of the record of one match key, from etcd, an archive node or a backup. It keeps every
// ledger and the later decision, and undoes no deletion, epoch or End. Otherwise the higher version counts, or else first.
// A final decision ends a later epoch, which only a coordinator that had lost the End can have granted, but keeps its frames.
func MergeRecords(first, second MatchRecord) MatchRecord {
	merged, other := first, second
	if cmp.Or(
		CompareBools(second.State == protocol.MatchDeleted, first.State == protocol.MatchDeleted),
		CompareBools(second.Decision.IsFinal(), first.Decision.IsFinal()),
		cmp.Compare(second.Epoch, first.Epoch),
		CompareBools(second.IsFinished(), first.IsFinished()),
		cmp.Compare(second.ScheduleVersion, first.ScheduleVersion),
		cmp.Compare(second.RecordVersion, first.RecordVersion),
	) > 0 {
		merged, other = second, first
	}
	ledgers := mergeLedgers(&merged, &other)
	if other.Version > merged.Version || len(merged.Archives) == 0 {
		merged.ReplicaSet = other.ReplicaSet
	}
	if cmp.Or(
		CompareBools(other.Decision.IsFinal(), merged.Decision.IsFinal()),
		other.Decision.Through.Compare(merged.Decision.Through),
	) > 0 {
		merged.Decision = other.Decision
		// Without a later voting ledger, merged has only repeated the end that other has decided.
		hasVoters := slices.ContainsFunc(ledgers.Open, func(ledger Ledger) bool { return !ledger.IsClosing() })
		if !hasVoters && other.State == protocol.MatchEnded && merged.State == other.State && merged.Abandoned == other.Abandoned {
			if !merged.EndedAt.Equal(other.EndedAt) {
				merged.ReleasedEnd, merged.IsInterruptionSettled = other.ReleasedEnd, other.IsInterruptionSettled
			}
			merged.EndedAt, merged.Duration = other.EndedAt, other.Duration
		}
	}
	merged.AddEpochAfterEnd(DecidedEpoch{Epoch: max(other.Epoch, other.Decision.EpochAfterEnd)})
	for _, epoch := range other.Decision.Epochs {
		merged.AddEpochAfterEnd(epoch)
	}
	if merged.Epoch == 0 && other.DelayVersion > merged.DelayVersion {
		merged.ScheduledDelay, merged.DelayVersion = other.ScheduledDelay, other.DelayVersion
	}
	merged.adoptRecordedStart(&other)
	if merged.IsStartsAtUnknown {
		merged.StartsAt, merged.IsStartsAtUnknown = other.StartsAt, other.IsStartsAtUnknown
		merged.Title = cmp.Or(merged.Title, other.Title)
	}
	if !merged.IsStored() {
		merged.Object = other.Object
	}
	merged.Ledgers = ledgers
	merged.RecordVersion = max(merged.RecordVersion, other.RecordVersion)
	merged.KeepVersion = max(merged.KeepVersion, other.KeepVersion)
	return merged
}

// mergeLedgers takes those of a record for a report if it lacks their decision, as after an import from one node.
func mergeLedgers(first, second *MatchRecord) LedgerSet {
	if first.Ledgers.DecidedThrough.Compare(second.Ledgers.DecidedThrough) > 0 {
		first, second = second, first
	}
	if second.lacksDecision() {
		return first.Ledgers.MergeReport(second.Ledgers)
	} else if first.lacksDecision() {
		return second.Ledgers.MergeReport(first.Ledgers)
	}
	merged, _ := first.Ledgers.Merge(second.Ledgers)
	return merged
}

func (m *MatchRecord) lacksDecision() bool {
	return m.Ledgers.DecidedThrough != m.Decision.Through && !m.Decision.IsFinal()
}

// HasOnlyLegacyLedger reports whether no release with ledgers has continued, closed or decided the match.
func (r ReplicaSet) HasOnlyLegacyLedger() bool { return r.Ledgers.GetLast().LedgerID == LegacyLedgerID }

// SplitRecords yields batches of at most maxCount records and about maxSize bytes of JSON. A larger record is alone.
func SplitRecords(records []MatchRecord, maxCount, maxSize int) iter.Seq[[]MatchRecord] {
	return func(yield func([]MatchRecord) bool) {
		start, size := 0, 0
		for index := range records {
			encoded, _ := json.Marshal(&records[index]) // its times were decoded from JSON
			if size += len(encoded); index > start && (index-start == maxCount || size > maxSize) {
				if !yield(records[start:index]) {
					return
				}
				start, size = index, len(encoded)
			}
		}
		if start < len(records) {
			yield(records[start:])
		}
	}
}

// CompareBools orders false before true.
func CompareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
