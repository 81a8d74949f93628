package cluster

import (
	"cmp"

	"tuvalo.example/spectator/protocol"
)

// MergeRecords combines two copies of the record of one match key, from etcd, an archive node or a backup. It keeps every
// ledger and the later decision, and undoes no deletion, epoch or End. Otherwise the higher RecordVersion counts, or else first.
func MergeRecords(first, second MatchRecord) MatchRecord {
	merged, other := first, second
	if cmp.Or(
		compareBools(second.State == protocol.MatchDeleted, first.State == protocol.MatchDeleted),
		cmp.Compare(second.Epoch, first.Epoch),
		compareBools(second.IsFinished(), first.IsFinished()),
		cmp.Compare(second.RecordVersion, first.RecordVersion),
	) > 0 {
		merged, other = second, first
	}
	ledgers, _ := merged.Ledgers.Merge(other.Ledgers)
	if other.Version > merged.Version || len(merged.Archives) == 0 {
		merged.ReplicaSet = other.ReplicaSet
	}
	if cmp.Or(
		cmp.Compare(other.Decision.Through.Epoch, merged.Decision.Through.Epoch),
		compareBools(other.Decision.IsFinal(), merged.Decision.IsFinal()),
		other.Decision.Through.Compare(merged.Decision.Through),
	) > 0 {
		merged.Decision = other.Decision
	}
	merged.Ledgers = ledgers
	merged.RecordVersion = max(merged.RecordVersion, other.RecordVersion)
	merged.KeepVersion = max(merged.KeepVersion, other.KeepVersion)
	return merged
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
