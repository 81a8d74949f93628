package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// After each start the node surveys the matches that are assigned to it, and stores
// a lowered trust for each. A match without a stored trust therefore began while
// this process was running, unless its cluster.ReplicaSet says that the node was added
// to it or that the coordinators had lost it.

// identity is stored in the index, so a rebuilt index counts as a new disk.
type identity struct {
	Incarnation string `json:"incarnation"`
	// HasSurvey is true once any process has finished a survey on this disk.
	HasSurvey bool `json:"has_survey"`
}

// IsSurveyed reports whether FinishSurvey has succeeded since Open.
func (s *Store) IsSurveyed() bool { return s.isSurveyed.Load() }

// GetTrust returns the trust of match, whose nodes are set.
func (s *Store) GetTrust(match cluster.MatchKey, set cluster.ReplicaSet) (record.Trust, error) {
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	return s.readTrust(match, set)
}

// storedTrust is the value of a key with prefixTrust.
type storedTrust struct {
	Limit record.Trust `json:"limit"`
	// WasReconciled is true if the match was ever reconciled on this disk, last in Version of its replica set.
	WasReconciled bool   `json:"was_reconciled,omitempty"`
	Version       uint32 `json:"version,omitempty"`
}

func (s *Store) readStoredTrust(match cluster.MatchKey) (storedTrust, error) {
	stored := storedTrust{Limit: record.TrustFull}
	err := s.index.readJSON(newMatchKey(prefixTrust, match), &stored)
	return stored, err
}

func (s *Store) readTrust(match cluster.MatchKey, set cluster.ReplicaSet) (record.Trust, error) {
	stored, err := s.readStoredTrust(match)
	if err != nil || slices.Contains(set.AddedArchives, s.options.Node) && (!stored.WasReconciled || stored.Version < set.AddedVersions[s.options.Node]) {
		return record.TrustNone, err
	}
	if stored.Version < set.RecoveredVersion {
		stored.Limit = min(stored.Limit, record.TrustVote)
	}
	if !s.IsSurveyed() {
		return min(stored.Limit, s.getLoweredTrust()), nil
	}
	return stored.Limit, nil
}

func (s *Store) getLoweredTrust() record.Trust {
	if s.identity.HasSurvey {
		return record.TrustVote
	}
	return record.TrustNone
}

// LowerTrust records that the node may have lost records of match.
func (s *Store) LowerTrust(match cluster.MatchKey) error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	stored, err := s.readStoredTrust(match)
	if err != nil {
		return err
	}
	stored.Limit = min(stored.Limit, s.getLoweredTrust())
	// No sync is needed, because the survey after a crash lowers it again.
	return writeJSON(s.index.database, newMatchKey(prefixTrust, match), stored, pebble.NoSync)
}

// FinishSurvey records that LowerTrust was called for every match that was assigned
// to the node before Open.
func (s *Store) FinishSurvey() error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	surveyed := identity{Incarnation: s.Incarnation(), HasSurvey: true}
	if err := writeJSON(s.index.database, []byte{prefixIdentity}, surveyed, pebble.Sync); err != nil {
		return err
	}
	s.trustMutex.Lock()
	defer s.trustMutex.Unlock()
	s.identity.HasSurvey = true
	s.isSurveyed.Store(true)
	return nil
}

// RestoreTrust gives match record.TrustFull. peers is the union of the summaries that
// all holders in version returned after the survey, and the caller has merged its records.
func (s *Store) RestoreTrust(match cluster.MatchKey, version uint32, peers *record.Summary) error {
	if err := s.checkReserve(); err != nil {
		return err
	}
	if err := s.writeFullTrust(match, version, peers); err != nil {
		return err
	}
	return s.index.database.LogData(nil, pebble.Sync) // or a crash would take the node's vote away again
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
	return writeJSON(s.index.database, newMatchKey(prefixTrust, match), storedTrust{record.TrustFull, true, version}, pebble.NoSync)
}
