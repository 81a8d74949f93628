package store

import (
	"cmp"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// Releases without ledgers kept, in the index, how far a node's copy of each match could be trusted.
// Only cluster.LegacyLedgerID needs that.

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
	// TrustedEnd is set if a rebuilt index has kept its votes only because of a manifest.
	TrustedEnd *protocol.FrameID `json:"trusted_end,omitempty"`
}

// setLegacyVotes sets HasLegacyVotes and IsManifestOnly of replica. It must follow FinishStart.
func (s *Store) setLegacyVotes(match cluster.MatchKey, replica *nodeapi.Replica) error {
	held := &replica.Summary
	if !held.HasLegacyRecords() || held.GetDecision().Through != (cluster.LedgerID{}) {
		return nil
	}
	trust, err := s.readLegacyTrust(match)
	if err != nil || trust.Limit == 0 {
		return err
	}
	node, set := s.options.Node, held.GetReplicaSet()
	wasReconciled := trust.WasReconciled && trust.Version >= held.Manifest.AddedVersions[node]
	wasOriginal := !held.WasAddedByEarlierRelease(node) && (len(set.Archives) == 0 || slices.Contains(set.ListHolders(), node))
	wasTrusted := s.identity.HasTrustKeys && trust.TrustedEnd == nil && (wasReconciled || wasOriginal)
	replica.IsManifestOnly = !wasTrusted && s.hasManifestFrames(held)
	replica.HasLegacyVotes = wasTrusted || replica.IsManifestOnly
	return nil
}

// readLegacyTrust returns a negative Limit if match has no key.
func (s *Store) readLegacyTrust(match cluster.MatchKey) (legacyTrust, error) {
	trust := legacyTrust{Limit: -1}
	err := s.index.readJSON(newMatchKey(prefixTrust, match), &trust)
	return trust, err
}

// DistrustLegacyCopy must precede the first copied record of a match of such a release, which would hide that the disk had none.
func (s *Store) DistrustLegacyCopy(match cluster.MatchKey) error {
	trust, err := s.readLegacyTrust(match)
	if err = cmp.Or(err, s.checkReserve()); err != nil || trust.Limit >= 0 {
		return err
	}
	return s.index.commitJSON(newMatchKey(prefixTrust, match), legacyTrust{})
}

// hasManifestFrames reports whether the match had ended with the frames that the disk holds. A manifest
// of release 3c65ee8 does not count them. If a segment is absent, any gap may then be its frames.
func (s *Store) hasManifestFrames(held *record.Summary) bool {
	return held.OmitLaterEpochs().HasManifestFrames() && (held.Manifest.FrameCount > 0 || !s.hasSegmentIDGap || !held.HasUnprovenGap())
}
