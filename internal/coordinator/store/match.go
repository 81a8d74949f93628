package store

import (
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Match is a stored match record.
type Match struct {
	cluster.MatchRecord
	// RequestID identifies the publish request that won the epoch.
	RequestID string `json:"request_id,omitempty"`
	// RevivedEpoch is the last epoch that became live long after its grant: its encoder returned
	// after it was abandoned, or its record was imported.
	RevivedEpoch uint32 `json:"revived_epoch,omitempty"`
	// RevokedEnd is the EndedAt of the last interruption after which the match became live again.
	RevokedEnd time.Time `json:"revoked_end,omitzero"`
	// EndMark is set for an ended or interrupted match. Only retention uses it.
	EndMark EndMark `json:"end_mark,omitzero"`
	// ClosingEpoch equals Epoch once a publish request has found no encoder, and may have sealed the epoch.
	ClosingEpoch uint32 `json:"closing_epoch,omitempty"`
	// EndPending marks a match whose end request waits for the encoder's last frames. It excludes new encoders,
	// but leaves the ledgers open. It is then replaced by EndRequested.
	EndPending bool `json:"end_pending,omitempty"`
	// EndRequested marks a match whose epoch an end request may have sealed. It is then followed by Ending.
	EndRequested bool `json:"end_requested,omitempty"`
	// Ending marks a live match whose epoch has no encoder, and exists only to hold its End.
	Ending bool `json:"ending,omitempty"`
	// HasNoUnreleasedFrames qualifies Ending: the delayed match was interrupted, and spectators know that. Its end is not withheld.
	HasNoUnreleasedFrames bool `json:"no_unreleased_frames,omitempty"`
	// BackupKey is the key that a restored record had in its backup. It is cleared once an encoder or a request shows that
	// the match has not ended since. Until then its changes may be repetitions.
	BackupKey cluster.MatchKey `json:"backup_key,omitempty"`
	// AnsweredNodes is not empty while a rebuilt record is unconfirmed: the holders that have not answered could
	// have stored its deletion. Such a record only reserves its ID.
	AnsweredNodes []string `json:"answered_nodes,omitempty"`
	// NeedsPurge marks a deleted record whose match the object store may still have.
	NeedsPurge bool `json:"needs_purge,omitempty"`
	// Guard, if set, is a further condition of the next write.
	Guard RefusalGuard `json:"-"`
	// releaseCondition, if set, is the ReleaseGuard that the next write requires.
	releaseCondition RefusalGuard
	// IsRecalled is true in the result of RecallMatch, which equals the object store's record.
	IsRecalled bool `json:"-"`
	// Revision is that of the last write, or 0 for a record that is not stored.
	Revision int64 `json:"-"`
	// isImported is true during a write whose changes come from the archive nodes or a backup.
	isImported bool
	// storedSchedule is the key of the record at Revision if that is scheduled.
	storedSchedule cluster.MatchKey
}

// isCached excludes the ended matches of earlier releases, of which there can be millions, until they get a closing ledger.
func (m *Match) isCached() bool {
	return m.IsConfirmed() && (m.State == protocol.MatchLive || m.State == protocol.MatchScheduled || m.EndPending || m.EndRequested ||
		m.IsEndWithheld() || m.NeedsDecision() && !m.HasOnlyLegacyLedger() || m.IsSavingUnderAlias())
}

// IsSavingUnderAlias reports whether the match is interrupted only because of its alias, and has a ledger for its encoder.
func (m *Match) IsSavingUnderAlias() bool {
	return m.Abandoned && m.IsRenamed() && !m.Ledgers.GetLast().IsClosing() && !m.HasOnlyLegacyLedger()
}

// IsConfirmed reports whether the record may be listed, served and changed. See AnsweredNodes.
func (m *Match) IsConfirmed() bool { return len(m.AnsweredNodes) == 0 }

// IsFinal reports whether the match has started and can get no further frame. No archive node can contradict that.
func (m *Match) IsFinal() bool { return m.Epoch > 0 && m.State != protocol.MatchLive && !m.Abandoned }

// MarkDeleted changes the state of m, which ends at now unless it has ended.
func (m *Match) MarkDeleted(now time.Time) {
	m.State, m.Abandoned, m.OriginInstances, m.AnsweredNodes = protocol.MatchDeleted, false, nil, nil
	m.Decision.Epochs = nil // saves space
	if m.EndedAt.IsZero() {
		m.EndedAt = now
	}
}

// ImportDeletion is MarkDeleted for a tombstone, which says neither when the match ended nor what else had changed.
func (m *Match) ImportDeletion() {
	if !m.IsFinal() { // an encoder may have continued an interrupted match
		m.EndedAt = time.Time{}
	}
	m.MarkDeleted(time.Time{})
	m.IsDeletionImported = true
}

// MarkEnded records the End of m, whose last frame is last. A restored record can have an older epoch.
func (m *Match) MarkEnded(last protocol.FrameID) {
	m.State, m.Abandoned, m.EndedAt = protocol.MatchEnded, false, time.Now().UTC()
	m.Epoch, m.LastSequence = last.Epoch, last.Sequence
	if m.Ending && m.HasNoUnreleasedFrames {
		m.ReleasedEnd = m.EndedAt
	}
	m.OriginInstances, m.Ending, m.HasNoUnreleasedFrames = nil, false, false // saves space
	m.CloseLedger()
}

// CloseLedger makes a closing ledger of m.Archives the last one, unless it is already or the match needs none.
func (m *Match) CloseLedger() (isChanged bool) {
	last := m.Ledgers.GetLast()
	if len(m.Archives) == 0 || m.Decision.IsFinal() || last.IsClosing() && last.HasNodes(m.Archives) {
		return false
	}
	members := make([]cluster.Member, len(m.Archives))
	for index, node := range m.Archives {
		members[index].Node = node
	}
	m.Ledgers = m.Ledgers.Append(max(m.Epoch, last.Epoch), rand.Uint32(), members)
	return true
}

// prepareWrite establishes what holds for every stored record.
func (m *Match) prepareWrite() {
	if m.State == protocol.MatchLive && m.IsRenamed() {
		m.State, m.Abandoned, m.EndedAt = protocol.MatchEnded, true, time.Now().UTC()
	}
	// An import can leave a voting ledger last. The audit closes legacy ledgers, at its own rate.
	if m.State == protocol.MatchEnded && !m.Ledgers.GetLast().IsClosing() && !m.HasOnlyLegacyLedger() && !m.IsSavingUnderAlias() {
		m.CloseLedger()
	}
	m.EndRequested = m.EndRequested && !m.IsFinal()
	m.EndPending = m.EndPending && !m.EndRequested && !m.IsFinal()
	if m.Epoch > 0 {
		m.ScheduleVersion, m.DelayVersion = 0, 0
	}
	m.RecordVersion++
}

// completeDecoding converts a record of a release without ledgers or an uptime.
func (m *Match) completeDecoding() {
	if m.RecordVersion == 0 {
		m.AddLegacyLedger()
	}
	m.NoteLegacyInterruption()
	if m.State == protocol.MatchEnded && m.EndMark.EndedAt.IsZero() {
		m.EndMark.EndedAt = m.EndedAt
	}
	if m.State == protocol.MatchScheduled {
		m.storedSchedule = m.Key()
	}
}

func decodeMatch(pair *mvccpb.KeyValue) (Match, error) {
	match := Match{Revision: pair.ModRevision}
	err := decodeValue(pair, &match)
	match.completeDecoding()
	return match, err
}

func decodeMatches(pairs []*mvccpb.KeyValue) (matches []Match, err error) {
	matches = make([]Match, len(pairs))
	for index, pair := range pairs {
		if matches[index], err = decodeMatch(pair); err != nil {
			return nil, err
		}
	}
	return matches, nil
}
