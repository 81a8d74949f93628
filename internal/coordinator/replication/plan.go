package replication

import (
	"cmp"
	"errors"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

var (
	errNoReplacement = errors.New("no other archive node is ready to take a copy")
	errOutdated      = errors.New("its nodes know a later replica set than its record")
)

// matchCopies is what the holders of one match have answered.
type matchCopies struct {
	*cluster.MatchRecord
	replicas []nodeapi.Replica
	union    record.Summary
	isFinal  bool
	// isOutdated is true until the catalog has imported the replica set that the nodes store.
	isOutdated bool
}

func newMatchCopies(match *cluster.MatchRecord, replicas []nodeapi.Replica) *matchCopies {
	m := &matchCopies{MatchRecord: match, replicas: replicas, isOutdated: nodeapi.IsOutdated(match.ReplicaSet, replicas)}
	m.union, m.isFinal = nodeapi.MergeReplicas(match, replicas)
	return m
}

// getReplica returns an empty replica without trust for a node that did not answer.
func (m *matchCopies) getReplica(node string) nodeapi.Replica {
	if index := slices.IndexFunc(m.replicas, func(replica nodeapi.Replica) bool { return replica.Node == node }); index >= 0 {
		return m.replicas[index]
	}
	return nodeapi.Replica{}
}

func (m *matchCopies) cannotVote(node string) bool {
	return m.getReplica(node).Trust == record.TrustNone
}

// isComplete reports whether node is known to hold every saved frame. Of a live match it may lack the newest.
func (m *matchCopies) isComplete(node string) bool {
	replica := m.getReplica(node)
	if replica.Summary.IsSelfContained(m.Epoch) {
		return true
	} else if replica.Trust != record.TrustFull || m.isOutdated || !m.isFinal {
		return false
	}
	for _, epoch := range m.union.Epochs {
		if missing := epoch.Frames.Subtract(replica.Summary.GetEpoch(epoch.Epoch).Frames); len(missing) > 0 {
			firstMissing := protocol.FrameID{Epoch: epoch.Epoch, Sequence: missing[0].First}
			return m.State == protocol.MatchLive && firstMissing.Compare(replica.Summary.GetLastFrame()) > 0
		}
	}
	return true
}

func (m *matchCopies) countComplete(nodes []string) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !m.isComplete(node) }))
}

// needsNode reports whether the saved frames may have fewer than two copies without node.
func (m *matchCopies) needsNode(node string) bool {
	return m.countComplete(removeNode(m.ListHolders(), node)) < nodeapi.Quorum
}

// countUncopiedBytes returns what the replacement of node has yet to copy.
func (m *matchCopies) countUncopiedBytes(node string) (byteCount int64) {
	for _, replica := range m.replicas {
		byteCount = max(byteCount, replica.Summary.FrameBytes)
	}
	if slices.Contains(m.Archives, node) {
		return byteCount
	}
	copied := byteCount
	for _, voter := range m.Archives {
		copied = min(copied, m.getReplica(voter).Summary.FrameBytes)
	}
	return byteCount - copied
}

// planner decides the next replica set of a match. It does no I/O.
type planner struct {
	// archives holds the nodes that were not removed.
	archives                 []cluster.NodeStatus
	removed, decommissioning map[string]bool
	// chooseArchive returns the least loaded of candidates, which is not empty.
	chooseArchive func(candidates []cluster.NodeStatus) string
}

func (p *planner) isHealthy(node cluster.NodeStatus) bool {
	return node.IsAvailable() && node.Ready && !p.decommissioning[node.ID]
}

// planReplicaSet returns a later version if the set must change. The error says why a node cannot leave now.
func (p *planner) planReplicaSet(m *matchCopies) (cluster.ReplicaSet, error) {
	next := m.ReplicaSet
	if m.isOutdated {
		return next, errOutdated
	}
	isCopied := m.countComplete(m.Archives) == nodeapi.ReplicaCount
	next.Archives = slices.Clone(next.Archives)
	next.RetiringArchives = slices.DeleteFunc(slices.Clone(next.RetiringArchives), func(node string) bool { return isCopied || p.removed[node] })
	next.AddedArchives = slices.DeleteFunc(slices.Clone(next.AddedArchives), func(node string) bool {
		return m.getReplica(node).Trust == record.TrustFull
	})
	var err error
	for index, node := range m.Archives {
		// A replacement cannot vote until it has reconciled, so a planned one starts only while the other two can.
		if p.removed[node] || p.decommissioning[node] && len(next.AddedArchives) == 0 && !slices.ContainsFunc(removeNode(m.Archives, node), m.cannotVote) {
			err = cmp.Or(err, p.assignVoter(&next, index))
		}
	}
	// A match of segment format 1 that was imported from fewer nodes may have further holders that are down.
	if len(next.Archives) < nodeapi.ReplicaCount && m.isFinal {
		err = cmp.Or(err, p.assignVoter(&next, len(next.Archives)))
	}
	if !slices.Equal(next.ListHolders(), m.ListHolders()) || len(next.AddedArchives) != len(m.AddedArchives) {
		next.Version, next.AddedVersions = m.Version+1, map[string]uint32{}
		for _, node := range next.AddedArchives {
			if next.AddedVersions[node] = next.Version; slices.Contains(m.Archives, node) {
				next.AddedVersions[node] = m.AddedVersions[node]
			}
		}
	}
	return next, cmp.Or(err, nodeapi.CheckAllAnswered(m.ReplicaSet, m.replicas))
}

// assignVoter puts another node at index of the voters. A node that is being decommissioned
// waits for a healthy replacement, and retires. A vacancy takes any node, which may recover.
func (p *planner) assignVoter(set *cluster.ReplicaSet, index int) error {
	isVacant := index == len(set.Archives) || p.removed[set.Archives[index]]
	candidates := slices.DeleteFunc(slices.Clone(p.archives), func(node cluster.NodeStatus) bool {
		return slices.Contains(set.Archives, node.ID) || p.removed[node.ID] || !p.isHealthy(node) && !isVacant
	})
	if len(candidates) == 0 {
		return errNoReplacement
	}
	chosen := p.chooseArchive(candidates)
	set.RetiringArchives = removeNode(set.RetiringArchives, chosen)
	if index == len(set.Archives) {
		set.Archives = append(set.Archives, chosen)
	} else if !isVacant {
		set.RetiringArchives = append(set.RetiringArchives, set.Archives[index])
	}
	set.AddedArchives = append(removeNode(set.AddedArchives, set.Archives[index]), chosen)
	set.Archives[index] = chosen
	return nil
}

// removeNode returns a copy of nodes without node.
func removeNode(nodes []string, node string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate string) bool { return candidate == node })
}
