package cluster

import "slices"

// ReplicaSet names the archive nodes of a match. The nodes store it with the match, so
// a coordinator with an older version learns the current one from them.
type ReplicaSet struct {
	// Archives are the nodes that vote.
	Archives []string `json:"archives,omitempty"`
	// AddedArchives are the members of Archives that replaced another node. They neither
	// vote nor deny a frame until they have reconciled the match in this version.
	AddedArchives []string `json:"added_archives,omitempty"`
	// RetiringArchives are former members. They serve their copies until Archives hold them.
	RetiringArchives []string `json:"retiring_archives,omitempty"`
	// Version increases with each change.
	Version uint32 `json:"archives_version,omitempty"`
	// RecoveredVersion is the last version that coordinators derived from the nodes' copies.
	// They may have omitted the match from a node's survey before, so no node denies
	// a frame until it has reconciled the match in that version.
	RecoveredVersion uint32 `json:"archives_recovered_version,omitempty"`
}

// ListHolders returns every node that may hold a saved frame of the match.
func (r ReplicaSet) ListHolders() []string { return slices.Concat(r.Archives, r.RetiringArchives) }
