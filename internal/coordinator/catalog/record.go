package catalog

import (
	"cmp"
	"time"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/coordinator/store"
	"tuvalo.example/spectator/protocol"
)

// newImportedMatch completes a record that comes from replicas or a backup. A missing end becomes
// now, which is never too early for retention. The start plus the video's duration is, if the source was slow.
func newImportedMatch(record cluster.MatchRecord, replicas []nodeapi.Replica) store.Match {
	if record.State == protocol.MatchScheduled {
		return store.Match{MatchRecord: record}
	} else if record.State == protocol.MatchLive && len(record.Origins) == 0 {
		record.State, record.Abandoned = protocol.MatchEnded, true
	}
	var duration time.Duration
	for _, epoch := range nodeapi.MergeSummaries(replicas).Epochs {
		duration = max(duration, epoch.LastTimestamp.Duration())
	}
	if record.StartedAt.IsZero() {
		record.StartedAt = time.Now().UTC().Add(-duration)
	}
	if record.State != protocol.MatchLive && record.EndedAt.IsZero() {
		record.EndedAt = time.Now().UTC()
	}
	return store.Match{MatchRecord: record, RevivedEpoch: record.Epoch}
}

// updateRecord adds to match what only replicas know. It never moves a match back in its life cycle.
// A cancelled schedule says nothing of frames, so a recording under its key replaces it.
func updateRecord(match *store.Match, replicas []nodeapi.Replica) (isChanged bool) {
	if len(replicas) == 0 || match.State == protocol.MatchDeleted && match.IsFinal() {
		return false
	}
	held := nodeapi.RecoverRecord(match.Key(), replicas)
	if held.State == protocol.MatchDeleted {
		match.Epoch = max(match.Epoch, held.Epoch)
		match.MarkDeleted(time.Now().UTC())
		return true
	}
	if resolved := nodeapi.ResolveReplicaSet(match.ReplicaSet, replicas); resolved.Version != match.Version {
		match.ReplicaSet, isChanged = resolved, true
	}
	if held.KeepVersion > match.KeepVersion {
		match.KeepVersion, isChanged = held.KeepVersion, true
	}
	union := nodeapi.MergeSummaries(replicas)
	if union.HasContinued(&match.MatchRecord) {
		match.EndedAt, isChanged = time.Now().UTC(), true
	}
	// An End that no coordinator has timed is left to the origin of a live match, which is still delivering it.
	// That of a match with Ending is left to the coordinators, which confirm it only once a quorum has it.
	hasEnded := held.State == protocol.MatchEnded && !held.Abandoned && !match.Ending &&
		(match.Abandoned || match.State == protocol.MatchLive && held.EndedAt.After(match.RevokedEnd))
	if held.Abandoned && union.Manifest.LastFrame.Epoch == match.Epoch && lacksInterruption(match, held.EndedAt) {
		match.State, match.Abandoned, match.EndedAt, isChanged = protocol.MatchEnded, true, held.EndedAt, true
	}
	if held.Epoch > match.Epoch || held.Epoch == match.Epoch && hasEnded {
		held.Match, held.ReplicaSet, held.StartedAt, held.KeepVersion = match.Match, match.ReplicaSet, cmp.Or(match.StartedAt, held.StartedAt), match.KeepVersion
		held.Title, held.StartsAt = match.Title, match.StartsAt
		previous := *match
		*match = newImportedMatch(held, replicas)
		match.Revision, match.BackupKey, match.IsStartsAtUnknown, isChanged = previous.Revision, previous.BackupKey, previous.IsStartsAtUnknown, true
	}
	return isChanged
}

// lacksInterruption reports whether match predates an interruption of its epoch at endedAt. It is false if the
// encoder may have returned since, and has only saved no frame yet.
func lacksInterruption(match *store.Match, endedAt time.Time) bool {
	mayHaveReturned := match.RevivedEpoch == match.Epoch && match.BackupKey == "" &&
		(match.RevokedEnd.IsZero() || !endedAt.After(match.RevokedEnd))
	return match.State == protocol.MatchLive && !match.Ending && !mayHaveReturned
}
