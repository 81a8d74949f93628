package catalog

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// Releases without ledgers stored no record on the archive nodes, but a manifest of some of its fields.

// convertLegacyBackup adapts a record that such a release has written to a backup.
func convertLegacyBackup(saved *cluster.MatchRecord) {
	if saved.RecordVersion == 0 {
		saved.AddLegacyLedger()
		// The empty StartsAt of a started match may come from a rebuilt record, so only that of a schedule counts as cleared.
		saved.IsStartsAtUnknown = saved.IsStartsAtUnknown || saved.Epoch > 0 && saved.StartsAt.IsZero()
	}
}

// mergeLegacyRecords adds to match what the manifests and end markers in union say, unless a later ledger supersedes them.
// isNewEpoch says that only the nodes knew the epoch of match.
func mergeLegacyRecords(match *store.Match, union *record.Summary, isNewEpoch bool) {
	manifest := &union.Manifest
	match.KeepVersion, match.Title = max(match.KeepVersion, manifest.KeepVersion), cmp.Or(match.Title, manifest.Title)
	hasLegacyRecords := match.Ledgers.IsEmpty() && (len(union.Epochs) > 0 || match.RecordVersion == 0)
	if !hasLegacyRecords && !match.HasOnlyLegacyLedger() {
		return
	}
	// The holders may have changed. The members that the nodes already know stay, because ledgers merge by union.
	match.Ledgers = cluster.LedgerSet{}
	match.AddLegacyLedger()
	match.Ledgers, _ = match.Ledgers.Merge(union.Ledgers)

	if union.HasContinued(&match.MatchRecord) {
		match.EndedAt = time.Now().UTC()
	}
	var endedAt time.Time // a frame after the manifest's last voids its end
	if manifest.LastFrame.Compare(union.GetLastFrame()) >= 0 {
		endedAt = manifest.EndedAt
	}
	switch last := union.GetEpoch(match.Epoch); {
	case match.IsFinished() || match.Ending:
	case last.Ended:
		// An End that no coordinator has timed is left to the origin of a live match, which is still delivering it.
		if isNewEpoch || match.Abandoned || endedAt.After(match.RevokedEnd) {
			match.State, match.Abandoned, match.EndedAt, match.LastSequence = protocol.MatchEnded, false, endedAt, last.EndSequence
		}
	case !endedAt.IsZero() && (isNewEpoch || manifest.LastFrame.Epoch == match.Epoch) && lacksInterruption(match, endedAt):
		match.State, match.Abandoned, match.EndedAt = protocol.MatchEnded, true, endedAt
	}
}

// lacksInterruption reports whether match predates an interruption of its epoch at endedAt. It is false if the
// encoder may have returned since, and has only saved no frame yet.
func lacksInterruption(match *store.Match, endedAt time.Time) bool {
	mayHaveReturned := match.RevivedEpoch == match.Epoch && match.BackupKey == "" &&
		(match.RevokedEnd.IsZero() || !endedAt.After(match.RevokedEnd))
	return match.State == protocol.MatchLive && !mayHaveReturned
}
