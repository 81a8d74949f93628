package store

import (
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
)

// Releases without ledgers kept, in the index, how far a node's copy of each match could be trusted.
// Only cluster.LegacyLedgerID needs that, so nothing writes it any more.

// legacyIdentity is cleared with each change of the disk's ID.
type legacyIdentity struct {
	// HasTrustKeys is true if such a release has lowered the trust of every match that was older than the disk.
	HasTrustKeys   bool `json:"has_survey,omitempty"`
	HasLostRecords bool `json:"has_lost_records,omitempty"`
}

// legacyTrust is the value of a key with prefixTrust.
type legacyTrust struct {
	// Limit is 0 if the disk may lack a vote.
	Limit int `json:"limit"`
	// WasReconciled is true if the node has copied the match from all its peers, last in Version of its replica set.
	WasReconciled bool   `json:"was_reconciled"`
	Version       uint32 `json:"version"`
}

// hasLegacyVotes is nodeapi.Replica.HasLegacyVotes. It must follow FinishStart.
func (s *Store) hasLegacyVotes(match cluster.MatchKey, held *record.Summary) (bool, error) {
	if !held.HasLegacyRecords() || held.GetDecision().Through != (cluster.LedgerID{}) {
		return false, nil
	}
	if s.hasManifestFrames(held) {
		return true, nil
	}
	trust := legacyTrust{Limit: 1}
	if err := s.index.readJSON(newMatchKey(prefixTrust, match), &trust); err != nil || trust.Limit == 0 {
		return false, err
	}
	node, set := s.options.Node, held.GetReplicaSet()
	wasReconciled := trust.WasReconciled && trust.Version >= held.Manifest.AddedVersions[node]
	wasOriginal := !held.WasAddedByEarlierRelease(node) && (len(set.Archives) == 0 || slices.Contains(set.ListHolders(), node))
	return s.identity.HasTrustKeys && (wasReconciled || wasOriginal), nil
}

// hasManifestFrames reports whether the match had ended with the frames that the disk holds. A manifest
// of release 3c65ee8 does not count them. If a segment is absent, any gap may then be its frames.
func (s *Store) hasManifestFrames(held *record.Summary) bool {
	return held.HasManifestFrames() && (held.Manifest.FrameCount > 0 || !s.hasSegmentIDGap || !held.HasUnprovenGap())
}
