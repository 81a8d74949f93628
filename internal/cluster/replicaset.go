package cluster

import (
	"slices"
	"time"
)

// ReplicaSet names the archive nodes of a match. The nodes store it with the match, so
// a coordinator with an older version learns the current one from them.
type ReplicaSet struct {
	// Archives are the nodes that must hold every decided frame. The last ledger names them.
	Archives []string `json:"archives,omitempty"`
	// Ledgers merges by itself, so a change of it alone does not increase Version.
	Ledgers LedgerSet `json:"ledgers,omitzero"`
	// RetiringArchives are former members. They serve their copies until Archives hold them.
	RetiringArchives []string `json:"retiring_archives,omitempty"`
	// RetiredArchives have finished retiring. Nothing reads their copies, which stay until the match is deleted.
	RetiredArchives []string `json:"retired_archives,omitempty"`
	// Version increases with each change.
	Version uint32 `json:"archives_version,omitempty"`
}

// ListHolders returns every node that may hold a saved frame of the match.
func (r ReplicaSet) ListHolders() []string {
	holders := slices.Concat(r.Archives, r.RetiringArchives)
	for _, node := range r.Ledgers.ListNodes() {
		if !slices.Contains(holders, node) {
			holders = append(holders, node)
		}
	}
	return holders
}

// ListStoringNodes returns every node that may store a record of the match.
func (r ReplicaSet) ListStoringNodes() []string { return append(r.ListHolders(), r.RetiredArchives...) }

// Retention is an archive node's limit on ended matches. The zero value deletes nothing.
type Retention struct {
	// MaxAge counts from the end of a match.
	MaxAge time.Duration `json:"max_age_ns,omitempty"`
	// MaxBytes bounds the frames of the matches on which the node votes.
	MaxBytes int64 `json:"max_bytes,omitempty"`
}

// ReplicationStatus is the result of comparing the replicas of all matches.
type ReplicationStatus struct {
	// AgeSeconds is the time since the comparison began.
	AgeSeconds int `json:"age_seconds"`
	// UnderReplicatedCount is the number of matches of which fewer than three nodes are known to hold every saved frame.
	UnderReplicatedCount int `json:"under_replicated_matches"`
	// LostCount is the number of matches with lost frames, and LostMatches names the first of them.
	LostCount   int      `json:"matches_with_lost_frames"`
	LostMatches []string `json:"lost_match_ids,omitempty"`
	// Decommissions has an entry for each node that is being decommissioned.
	Decommissions map[string]*DecommissionProgress `json:"decommissions,omitempty"`
}

// DecommissionProgress counts what still depends on a node.
type DecommissionProgress struct {
	MatchCount int `json:"remaining_matches"`
	// ByteCount is what the node's replacements have yet to copy.
	ByteCount int64 `json:"remaining_bytes"`
	// Error says why one of the matches cannot move now.
	Error string `json:"error,omitempty"`
}
