package replication

import (
	"maps"
	"slices"

	"tuvalo.example/spectator/internal/cluster"
)

// cancelReplacement returns the replica set in which a predecessor is a voter again, if its replacement
// cannot finish and has cast no vote that the predecessor lacks. A later plan then moves the match to another node.
func (p *planner) cancelReplacement(m *matchCopies) (next cluster.ReplicaSet, isCancelled bool) {
	for index, node := range m.Archives {
		predecessor := m.Predecessors[node]
		isCopying := slices.Contains(m.RetiringArchives, predecessor) && m.cannotVote(node)
		if !isCopying || p.removed[predecessor] || m.cannotVote(predecessor) || !p.canCancelReplacement(m, node) {
			continue
		}
		next = m.ReplicaSet
		next.Version, next.Archives = m.Version+1, slices.Clone(m.Archives)
		next.Archives[index] = predecessor
		next.AddedArchives, next.RetiringArchives = removeNode(m.AddedArchives, node), removeNode(m.RetiringArchives, predecessor)
		next.AddedVersions, next.Predecessors = maps.Clone(m.AddedVersions), maps.Clone(m.Predecessors)
		delete(next.AddedVersions, node)
		delete(next.Predecessors, node)
		if !p.removed[node] {
			next.RetiredArchives = append(slices.Clone(m.RetiredArchives), node) // so that a deletion reaches its partial copy
		}
		return next, true
	}
	return next, false
}

// canCancelReplacement relies on the rule that a replacement votes only once its predecessor has stored the version that
// added it. A running node can do that at any moment, so its replacement is cancelled only in a match that needs no more votes.
func (p *planner) canCancelReplacement(m *matchCopies, node string) bool {
	predecessor := m.Predecessors[node]
	isUnfenced := m.getReplica(predecessor).Summary.Manifest.Version < m.AddedVersions[node]
	if !isUnfenced && (!m.IsFinished() || !m.isComplete(predecessor)) {
		return false
	}
	hasStorageError := slices.ContainsFunc(p.archives, func(status cluster.NodeStatus) bool { return status.ID == node && reportsStorageError(status) })
	hasAlternative := slices.ContainsFunc(p.archives, func(status cluster.NodeStatus) bool {
		return p.isHealthy(status) && !slices.Contains(m.ListHolders(), status.ID)
	})
	return p.removed[node] || m.IsFinished() && hasStorageError && hasAlternative
}

func reportsStorageError(node cluster.NodeStatus) bool {
	return node.Live && node.Load.Archive != nil && node.Load.Archive.Error != ""
}
