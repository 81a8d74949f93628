package store

import (
	"cmp"
	"errors"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// After each start the node lists the matches that are assigned to it, and stores
// a lowered trust for each. A match without a stored trust therefore began while
// this process was running, unless its cluster.ReplicaSet says that the node was added
// to it or that the coordinators had lost it.

// identity is stored in the index, so a rebuilt index counts as a new disk.
type identity struct {
	Incarnation string `json:"incarnation"`
	// WasInitialized is true once any process has called MarkTrustInitialized on this disk.
	WasInitialized bool `json:"has_survey"`
	// HasLostRecords is true from the discovery that unknown synced records are gone until the next
	// MarkTrustInitialized. The disk then counts as new for each match that they can belong to.
	HasLostRecords bool `json:"has_lost_records,omitempty"`
	// EarlierLogEnds are those that the node had reported of other disks when it changed to this one.
	EarlierLogEnds []cluster.LogEnd `json:"earlier_log_ends,omitempty"`
	// UncomparedEnd is the end of the log at the first start since MarkTrustInitialized.
	// Records that the node has written since then would hide a rollback from CompareLogEnds.
	UncomparedEnd *position `json:"uncompared_end,omitempty"`
}

// IsTrustInitialized reports whether MarkTrustInitialized has succeeded since Open.
func (s *Store) IsTrustInitialized() bool { return s.isTrustInitialized.Load() }

// GetTrust returns the trust of match, whose nodes are set.
func (s *Store) GetTrust(match cluster.MatchKey, set cluster.ReplicaSet) (record.Trust, error) {
	if isUnknown, err := s.isUnknownMatch(match, set); isUnknown || err != nil {
		return record.TrustNone, err
	}
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	return s.readTrust(match, set)
}

// GetDiskTrust is GetTrust for only the node's own votes, without those that it must inherit as a replacement.
func (s *Store) GetDiskTrust(match cluster.MatchKey, set cluster.ReplicaSet) record.Trust {
	set.AddedArchives = nil
	trust, _ := s.GetTrust(match, set) // record.TrustNone after an error
	return trust
}

// NeedsDiskClaim reports whether the grant of a match, or a claim in held, names another disk for this node.
// This process may then have been replaced. It casts no vote until repair, which needs the coordinators, has claimed the match.
func (s *Store) NeedsDiskClaim(set cluster.ReplicaSet, held *record.Summary) bool {
	if claims := held.Manifest.DiskClaims; claims[s.options.Node].Version > 0 {
		return claims.Excludes(s.options.Node, s.Incarnation())
	}
	return len(set.Disks) > 0 && len(set.Disks) == len(set.Archives) && !set.HasDisk(s.Incarnation())
}

// isUnknownMatch reports whether match may be older than the disk without having been in the coordinators' list.
func (s *Store) isUnknownMatch(match cluster.MatchKey, set cluster.ReplicaSet) (bool, error) {
	if set.RecoveredVersion == 0 || set.HasDisk(s.Incarnation()) || set.AddedVersions[s.options.Node] > set.RecoveredVersion {
		return false, nil
	}
	held, err := s.GetSummary(match)
	return len(held.Manifest.Archives) == 0 && !held.GetEpoch(1).Frames.Contains(1), err
}

// DistrustUnknownMatch must precede the copying of records, which would hide that the disk had none.
// Merge calls it for each manifest.
func (s *Store) DistrustUnknownMatch(match cluster.MatchKey, set cluster.ReplicaSet) error {
	if isUnknown, err := s.isUnknownMatch(match, set); !isUnknown || err != nil {
		return err
	}
	return s.DistrustMatch(match)
}

// DistrustMatch durably gives match record.TrustNone.
func (s *Store) DistrustMatch(match cluster.MatchKey) error {
	s.trustMutex.Lock()
	err := s.limitTrust(match, record.TrustNone)
	s.trustMutex.Unlock()
	if err != nil {
		return err
	}
	return s.index.syncLog()
}

// storedTrust is the value of a key with prefixTrust.
type storedTrust struct {
	Limit record.Trust `json:"limit"`
	// WasReconciled is true if the match was ever reconciled on this disk, last in Version of its replica set.
	WasReconciled bool   `json:"was_reconciled,omitempty"`
	Version       uint32 `json:"version,omitempty"`
	// TrustedEnd is the last frame of a manifest on whose word alone a rebuilt index has kept its vote.
	TrustedEnd *protocol.FrameID `json:"trusted_end,omitempty"`
}

func (s *Store) readStoredTrust(match cluster.MatchKey) (storedTrust, error) {
	stored := storedTrust{Limit: record.TrustFull}
	err := s.index.readJSON(newMatchKey(prefixTrust, match), &stored)
	return stored, err
}

func (s *Store) readTrust(match cluster.MatchKey, set cluster.ReplicaSet) (record.Trust, error) {
	stored, err := s.readStoredTrust(match)
	wasAdded := slices.Contains(set.AddedArchives, s.options.Node)
	needsReconciliation := !stored.WasReconciled || stored.Version < set.AddedVersions[s.options.Node]
	if err != nil || wasAdded && needsReconciliation {
		return record.TrustNone, err
	}
	if stored.Version < set.RecoveredVersion {
		stored.Limit = min(stored.Limit, record.TrustVote)
	}
	if !s.IsTrustInitialized() {
		return min(stored.Limit, s.getLoweredTrust()), nil
	}
	return stored.Limit, nil
}

func (s *Store) getLoweredTrust() record.Trust {
	if s.identity.WasInitialized && !s.identity.HasLostRecords {
		return record.TrustVote
	}
	return record.TrustNone
}

// LowerTrust records that the node may have lost records of match.
func (s *Store) LowerTrust(match cluster.MatchKey) error {
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	return s.limitTrust(match, s.getLoweredTrust())
}

// InitializeTrust is LowerTrust for a match that is older than this process. A disk that has lost the end of
// its log still has every vote of a match if it has the time at which that match last ended.
func (s *Store) InitializeTrust(match *cluster.MatchRecord) error {
	held, err := s.GetSummary(match.Key())
	if err != nil {
		return err
	}
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	if s.hasUnknownHistory() {
		s.listedMatches[match.Key()] = true
	}
	if !match.IsFinished() {
		s.freshFrames[match.Key()] = protocol.FrameID{}
	}
	// A rebuilt index has forgotten whether repair had finished copying the match, and whether a segment is absent.
	wasComplete := s.identity.WasInitialized || s.hasManifestFrames(&held)
	hadEnded := wasComplete && !match.EndedAt.IsZero() && match.EndedAt.Equal(held.Manifest.EndedAt)
	switch {
	case !hadEnded:
	case match.IsFinished() || !s.hasUnknownHistory():
		return s.limitTrust(match.Key(), record.TrustVote)
	case !held.HasContinued(match): // the record may come from a backup too, and another disk may have later frames
		return s.limitTrustThrough(match.Key(), record.TrustVote, &held.Manifest.LastFrame)
	}
	return s.limitTrust(match.Key(), s.getLoweredTrust())
}

// hasManifestFrames cannot count the frames of a manifest of release 3c65ee8. If a segment is absent, any gap may be its frames.
func (s *Store) hasManifestFrames(held *record.Summary) bool {
	return held.HasManifestFrames() && (held.Manifest.FrameCount > 0 || !s.hasSegmentIDGap || !held.HasUnprovenGap())
}

// GetTrustedEnd returns nil, or the frame after which match must not have continued without this node for its trust to hold.
func (s *Store) GetTrustedEnd(match cluster.MatchKey) (*protocol.FrameID, error) {
	stored, err := s.readStoredTrust(match)
	return stored.TrustedEnd, err
}

// limitTrust requires trustMutex.
func (s *Store) limitTrust(match cluster.MatchKey, limit record.Trust) error {
	return s.limitTrustThrough(match, limit, nil)
}

// limitTrustThrough is limitTrust, and also sets storedTrust.TrustedEnd unless end is nil.
func (s *Store) limitTrustThrough(match cluster.MatchKey, limit record.Trust, end *protocol.FrameID) error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	stored, err := s.readStoredTrust(match)
	if err != nil {
		return err
	}
	stored.Limit, stored.TrustedEnd = min(stored.Limit, limit), cmp.Or(stored.TrustedEnd, end)
	// No sync is needed, because InitializeTrust lowers it again after a crash.
	return s.index.writeUnsynced(newMatchKey(prefixTrust, match), stored)
}

// distrustActiveMatches precedes each checkpoint of a recovery. The matches of that checkpoint
// can have records after the lost ones, so the exception of InitializeTrust must not apply to them.
func (s *Store) distrustActiveMatches() error {
	if !s.identity.HasLostRecords {
		return nil
	}
	for match := range s.active.matches {
		if err := s.LowerTrust(match); err != nil {
			return err
		}
	}
	return s.index.writeIdentity(s.identity)
}

// GetLogEnd returns the end of the durable records, which coordinators remember for CompareLogEnds.
// It is zero until the trust is initialized, so that it does not replace the one that CompareLogEnds needs.
func (s *Store) GetLogEnd() cluster.LogEnd {
	if !s.IsTrustInitialized() {
		return cluster.LogEnd{}
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return cluster.LogEnd{Disk: s.Incarnation(), Segment: s.logEnd.Segment, Offset: s.logEnd.Offset}
}

// storeOpenedEnd precedes the first write of a process.
func (s *Store) storeOpenedEnd() error {
	s.identity.UncomparedEnd = cmp.Or(s.identity.UncomparedEnd, new(s.logEnd))
	s.openedEnd = *s.identity.UncomparedEnd
	if !s.identity.WasInitialized { // no end of this disk was reported
		return nil
	}
	return s.index.writeIdentity(s.identity)
}

// CompareLogEnds precedes InitializeTrust. If an earlier process reported more than this one has
// recovered, the disk was rolled back, or its last commits are damaged, or the node has since voted on another disk.
func (s *Store) CompareLogEnds(reported []cluster.LogEnd) {
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	for _, end := range reported {
		if s.coversLogEnd(end) {
			continue
		}
		if end.Disk != s.Incarnation() {
			s.identity.EarlierLogEnds = append(s.identity.EarlierLogEnds, end)
		}
		if s.identity.WasInitialized && !s.identity.HasLostRecords {
			s.options.Logger.Error("the disk lacks records that the node had synced",
				"reported_end", end, "disk", s.Incarnation(), "end", s.openedEnd)
			s.identity.HasLostRecords = true
		}
	}
	s.hasComparedLogEnds = true
}

// coversLogEnd reports whether the trust accounts for all votes before reported. It requires trustMutex.
func (s *Store) coversLogEnd(reported cluster.LogEnd) bool {
	covers := func(end cluster.LogEnd) bool {
		return end.Disk == reported.Disk &&
			cmp.Or(cmp.Compare(reported.Segment, end.Segment), cmp.Compare(reported.Offset, end.Offset)) <= 0
	}
	opened := cluster.LogEnd{Disk: s.Incarnation(), Segment: s.openedEnd.Segment, Offset: s.openedEnd.Offset}
	return reported.Disk == "" || covers(opened) || slices.ContainsFunc(s.identity.EarlierLogEnds, covers)
}

// IsTrustPending reports whether GetTrust may still be too high, or too low, until MarkTrustInitialized.
func (s *Store) IsTrustPending() bool {
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	return !s.IsTrustInitialized() && (!s.hasComparedLogEnds || s.identity.HasLostRecords)
}

// MarkTrustInitialized records that InitializeTrust was called for every match that was assigned
// to the node before Open.
func (s *Store) MarkTrustInitialized() error {
	if err := cmp.Or(s.checkReserve(), s.distrustUnlistedMatches()); err != nil {
		return err
	}
	s.trustMutex.Lock()
	initialized := s.identity
	s.trustMutex.Unlock()
	initialized.WasInitialized, initialized.HasLostRecords, initialized.UncomparedEnd = true, false, nil
	if err := s.index.writeIdentity(initialized); err != nil {
		return err
	}
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	s.identity.WasInitialized, s.identity.HasLostRecords = true, false
	s.isTrustInitialized.Store(true)
	return nil
}

// hasUnknownHistory reports whether the disk has lost records, or its index was rebuilt. It requires trustMutex.
func (s *Store) hasUnknownHistory() bool {
	return s.identity.HasLostRecords || !s.identity.WasInitialized && s.openedEnd != position{}
}

// distrustUnlistedMatches is InitializeTrust for the matches that the coordinators have yet to import.
// Only its manifest can tell a rebuilt index that such a match had ended.
func (s *Store) distrustUnlistedMatches() error {
	s.trustMutex.Lock()
	hasUnknownHistory := s.hasUnknownHistory()
	s.trustMutex.Unlock()
	if !hasUnknownHistory {
		return nil
	}
	return s.visitMatches(func(match cluster.MatchKey) error {
		held, err := s.GetSummary(match)
		s.trustMutex.Lock()
		defer s.trustMutex.Unlock()
		if err != nil || s.listedMatches[match] {
			return err
		}
		hadEnded := !held.Manifest.EndedAt.IsZero() && held.GetLastFrame() == held.Manifest.LastFrame
		if hadEnded && s.hasManifestFrames(&held) && !s.identity.HasLostRecords {
			return s.limitTrustThrough(match, record.TrustVote, &held.Manifest.LastFrame)
		}
		return s.limitTrust(match, record.TrustNone)
	})
}

// RestoreTrust gives match record.TrustFull. peers is the union of the summaries that
// all holders in version returned after MarkTrustInitialized, and the caller has merged its records.
func (s *Store) RestoreTrust(match cluster.MatchKey, version uint32, peers *record.Summary) error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	if err := s.writeFullTrust(match, version, peers); err != nil {
		return err
	}
	return s.index.syncLog() // or a crash would take the node's vote away again
}

func (s *Store) writeFullTrust(match cluster.MatchKey, version uint32, peers *record.Summary) error {
	s.mutex.RLock() // excludes forgetFrame
	defer s.mutex.RUnlock()
	held, err := s.readSummary(match)
	if err != nil {
		return err
	}
	if !held.Deleted && !held.HasFrames(peers) {
		return errors.New("a frame was lost during the repair")
	}
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	delete(s.freshFrames, match)
	restored := storedTrust{Limit: record.TrustFull, WasReconciled: true, Version: version}
	return s.index.writeUnsynced(newMatchKey(prefixTrust, match), restored)
}
