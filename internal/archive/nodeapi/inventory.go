package nodeapi

import (
	"context"
	"slices"

	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

// InventoryQuery asks for the matches of which a node holds any record, in key order.
type InventoryQuery struct {
	// Prefix selects the keys that start with it.
	Prefix      string           `json:"prefix,omitempty"`
	After       cluster.MatchKey `json:"after,omitempty"`
	OmitDeleted bool             `json:"omit_deleted,omitempty"`
}

// InventoryEntry is a node's copy of one match.
type InventoryEntry struct {
	Match cluster.MatchKey `json:"match"`
	Replica
}

// InventoryPage may be empty before the last page.
type InventoryPage struct {
	Entries []InventoryEntry `json:"entries"`
	// Next is the After of the following page, or empty on the last.
	Next cluster.MatchKey `json:"next,omitempty"`
}

// ListInventory returns one page of the inventory of node.
func (c *Client) ListInventory(ctx context.Context, node string, query InventoryQuery) (InventoryPage, error) {
	response := <-CallNodes[InventoryPage](ctx, c, []string{node}, InventoryPath, query)
	return response.Body, response.Err
}

// RecoverRecord returns the record of a match that only replicas know. The match is live
// unless they hold its End, its abandonment or its tombstone. A time that they lack is zero.
func RecoverRecord(key cluster.MatchKey, replicas []Replica) cluster.MatchRecord {
	union := MergeSummaries(replicas)
	match := cluster.MatchRecord{
		State: protocol.MatchLive, StartedAt: union.Manifest.StartedAt,
		Title: union.Manifest.Title, KeepVersion: union.Manifest.KeepVersion,
	}
	match.Assignment = cluster.Assignment{
		Match: key.Name(), Incarnation: key, Epoch: max(union.GetLastEpoch(), 1),
		ReplicaSet: ResolveReplicaSet(cluster.ReplicaSet{}, replicas),
	}
	if match.StartedAt.IsZero() {
		match.StartedAt = key.CreatedAt()
	}
	for _, epoch := range union.Epochs {
		if start := epoch.Descriptor; start != nil {
			match.TimestampBase, match.Origins, match.Nonce = start.TimestampBase, start.Origins, start.Nonce
		}
	}
	if union.Manifest.LastFrame.Compare(union.GetLastFrame()) >= 0 {
		match.EndedAt = union.Manifest.EndedAt
	}
	switch last := union.GetEpoch(match.Epoch); {
	case union.Deleted:
		match.State = protocol.MatchDeleted
	case last.Ended:
		match.State, match.LastSequence = protocol.MatchEnded, last.EndSequence
	case !match.EndedAt.IsZero():
		match.State, match.Abandoned = protocol.MatchEnded, true
	}
	return match
}

// ResolveReplicaSet returns recorded if replicas agree with it. If they store a later or
// a conflicting set, or one outside it has further frames, the coordinators have lost data.
// The result is then a new version in which every such node is a holder.
func ResolveReplicaSet(recorded cluster.ReplicaSet, replicas []Replica) cluster.ReplicaSet {
	latest := recorded
	for index := range replicas {
		stored := replicas[index].Summary.GetReplicaSet()
		if len(latest.Archives) == 0 || stored.Version > latest.Version {
			latest = stored
		}
	}
	holders := latest.ListHolders()
	var held record.Summary
	hasConflict := false
	var others []string
	for index := range replicas {
		summary := &replicas[index].Summary
		if slices.Contains(holders, replicas[index].Node) {
			held.Merge(summary)
		}
		stored := summary.GetReplicaSet()
		isLatest := stored.Version == latest.Version && len(stored.Archives) > 0
		if isLatest && !slices.Equal(stored.ListHolders(), holders) {
			hasConflict, others = true, append(others, stored.ListHolders()...)
		}
	}
	for index := range replicas {
		isNeeded := len(latest.Archives) < ReplicaCount || !held.Deleted && !held.HasFrames(&replicas[index].Summary)
		if isNeeded && !slices.Contains(holders, replicas[index].Node) {
			others = append(others, replicas[index].Node)
		}
	}
	if !hasConflict && len(others) == 0 && latest.Version == recorded.Version && len(recorded.Archives) > 0 {
		return recorded
	}
	latest.Archives, latest.RetiringArchives = slices.Clone(latest.Archives), slices.Clone(latest.RetiringArchives)
	for _, node := range others {
		switch {
		case slices.Contains(latest.ListHolders(), node):
		case len(latest.Archives) < ReplicaCount: // segment format 1 does not name the nodes
			latest.Archives = append(latest.Archives, node)
		default:
			latest.RetiringArchives = append(latest.RetiringArchives, node)
		}
	}
	latest.Version++
	latest.RecoveredVersion = latest.Version
	return latest
}
