package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/archive/record"
	"tuvalo.example/spectator/internal/cluster"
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
	// caughtUpNodes have stored the frames of union since they answered.
	caughtUpNodes []string
}

func newMatchCopies(match *cluster.MatchRecord, replicas []nodeapi.Replica) *matchCopies {
	m := &matchCopies{MatchRecord: match, replicas: replicas, isOutdated: nodeapi.IsOutdated(match.ReplicaSet, replicas)}
	m.union, m.isFinal = nodeapi.MergeReplicas(match, replicas)
	return m
}

// getReplica returns an empty replica without trust for a node that did not answer.
func (m *matchCopies) getReplica(node string) nodeapi.Replica {
	return nodeapi.FindReplica(m.replicas, node)
}

func (m *matchCopies) cannotVote(node string) bool {
	return m.getReplica(node).Trust == record.TrustNone
}

// isComplete reports whether node is known to hold every frame that was saved when the holders answered.
func (m *matchCopies) isComplete(node string) bool {
	replica := m.getReplica(node)
	return replica.Summary.IsSelfContained(m.Epoch) ||
		replica.Trust == record.TrustFull && !m.isOutdated && m.isFinal && m.hasUnion(node)
}

func (m *matchCopies) hasUnion(node string) bool {
	return slices.Contains(m.caughtUpNodes, node) || new(m.getReplica(node).Summary).HasFrames(&m.union)
}

func (m *matchCopies) countComplete(nodes []string) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return !m.isComplete(node) }))
}

// needsNode reports whether the saved frames may have fewer than two copies without node.
func (m *matchCopies) needsNode(node string) bool {
	if m.countComplete(removeNode(m.ListHolders(), node)) >= nodeapi.Quorum {
		return false
	}
	// A voter that has restarted cannot reconcile with a node that is gone. It will once that has an empty replacement.
	replicas := slices.DeleteFunc(slices.Clone(m.replicas), func(replica nodeapi.Replica) bool { return replica.Node == node })
	intact := slices.DeleteFunc(removeNode(m.ListHolders(), node), func(other string) bool {
		return m.cannotVote(other) || !m.hasUnion(other)
	})
	return len(intact) < nodeapi.Quorum || m.union.HasLostFrames() || m.IsFinished() && !m.union.HasEnd() ||
		!nodeapi.CanProveAbsence(m.ReplicaSet, append(replicas, nodeapi.Replica{Node: node}))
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
	// chooseArchive returns the best of candidates, which is not empty, to join the nodes of match.
	chooseArchive func(candidates []cluster.NodeStatus, match cluster.Assignment) string
}

func (p *planner) isHealthy(node cluster.NodeStatus) bool {
	return node.IsAvailable() && node.Ready && !p.decommissioning[node.ID] && node.SlowLagMillis == 0
}

// checkVoterStorage returns an error if a move of m waits for a voter that reports a storage error.
func (p *planner) checkVoterStorage(m *matchCopies) error {
	for _, node := range p.archives {
		if !reportsStorageError(node) || !slices.Contains(m.Archives, node.ID) {
			continue
		}
		isCopying := slices.Contains(m.AddedArchives, node.ID) && m.getReplica(node.ID).Trust != record.TrustFull
		if isCopying || len(m.RetiringArchives) > 0 && !m.isComplete(node.ID) {
			return fmt.Errorf("node %s cannot store its copy (%s); no other node can take over that copy now, "+
				"so free space on its disk, or restart it with the same ID on a working disk that has space", node.ID, node.Load.Archive.Error)
		}
	}
	return nil
}

// planReplicaSet returns a later version if the set must change. slowVoter, unless it is empty, is
// replaced like a node that is being decommissioned. The error says why a node cannot leave now.
func (p *planner) planReplicaSet(m *matchCopies, slowVoter string) (cluster.ReplicaSet, error) {
	if m.isOutdated {
		return m.ReplicaSet, errOutdated
	}
	if next, isCancelled := p.cancelReplacement(m); isCancelled {
		return next, nil
	}
	next := m.Assignment
	next.ReplicaSet = p.advanceReplacements(m)
	var err error
	for index, node := range m.Archives {
		// A replacement cannot vote until it has reconciled, so a planned one starts only while the other two can.
		// A slow node is replaced without them too, if its own copy suffices for that.
		isSettled := len(next.AddedArchives) == 0
		othersVote := !slices.ContainsFunc(removeNode(m.Archives, node), m.cannotVote)
		if p.removed[node] || p.decommissioning[node] && isSettled && othersVote {
			err = cmp.Or(err, p.assignVoter(&next, index, nil))
		} else if node == slowVoter && isSettled && (othersVote || m.getReplica(node).Trust == record.TrustFull) {
			// A match never returns to a node for speed, so these moves cannot loop.
			err = cmp.Or(err, p.assignVoter(&next, index, m.ListStoringNodes()))
		}
	}
	// A match of segment format 1 that was imported from fewer nodes may have further holders that are down.
	if len(next.Archives) < nodeapi.ReplicaCount && m.isFinal {
		err = cmp.Or(err, p.assignVoter(&next, len(next.Archives), nil))
	}
	if !slices.Equal(next.ListHolders(), m.ListHolders()) || len(next.AddedArchives) != len(m.AddedArchives) {
		next.Version, next.AddedVersions, next.Predecessors = m.Version+1, map[string]uint32{}, map[string]string{}
		for _, node := range next.AddedArchives {
			version, predecessor := m.AddedVersions[node], m.Predecessors[node]
			if index := slices.Index(next.Archives, node); !slices.Contains(m.Archives, node) {
				version, predecessor = next.Version, ""
				if index < len(m.Archives) {
					predecessor = m.Archives[index]
				}
			}
			next.AddedVersions[node] = version
			if slices.Contains(next.ListHolders(), predecessor) {
				next.Predecessors[node] = predecessor
			}
		}
	}
	return next.ReplicaSet, cmp.Or(err, nodeapi.CheckAllAnswered(m.ReplicaSet, m.replicas))
}

// advanceReplacements returns a copy of the replica set of m without the steps that its nodes have completed.
func (p *planner) advanceReplacements(m *matchCopies) cluster.ReplicaSet {
	next := m.ReplicaSet
	next.Archives = slices.Clone(next.Archives)
	next.AddedArchives = slices.DeleteFunc(slices.Clone(next.AddedArchives), func(node string) bool {
		return m.getReplica(node).Trust == record.TrustFull
	})
	if m.countComplete(m.Archives) == nodeapi.ReplicaCount {
		next.RetiringArchives, next.RetiredArchives = nil, slices.Concat(m.RetiredArchives, m.RetiringArchives)
	}
	isRemoved := func(node string) bool { return p.removed[node] }
	next.RetiringArchives = slices.DeleteFunc(slices.Clone(next.RetiringArchives), isRemoved)
	next.RetiredArchives = slices.DeleteFunc(slices.Clone(next.RetiredArchives), isRemoved)
	return next
}

// assignVoter puts a node that is not in excluded at index of the voters. A node that has not been
// removed waits for a healthy replacement, and retires. A vacancy takes any node, which may recover.
func (p *planner) assignVoter(match *cluster.Assignment, index int, excluded []string) error {
	var leaving string
	if index < len(match.Archives) {
		leaving = match.Archives[index]
	}
	isVacant := leaving == "" || p.removed[leaving]
	candidates := slices.DeleteFunc(slices.Clone(p.archives), func(node cluster.NodeStatus) bool {
		isExcluded := slices.Contains(match.Archives, node.ID) || slices.Contains(excluded, node.ID)
		return isExcluded || p.removed[node.ID] || !p.isHealthy(node) && !isVacant
	})
	if len(candidates) == 0 {
		return errNoReplacement
	}
	remaining := *match
	remaining.Archives = removeNode(match.Archives, leaving)
	for _, node := range p.archives {
		if slices.Contains(remaining.Archives, node.ID) {
			candidates = append(candidates, node) // not eligible, but the selector avoids its site
		}
	}
	chosen := p.chooseArchive(candidates, remaining)
	match.RetiringArchives = removeNode(match.RetiringArchives, chosen)
	match.RetiredArchives = removeNode(match.RetiredArchives, chosen)
	match.AddedArchives = append(removeNode(match.AddedArchives, leaving), chosen)
	if !isVacant {
		match.RetiringArchives = append(match.RetiringArchives, leaving)
	}
	if leaving == "" {
		match.Archives = append(match.Archives, chosen)
	} else {
		match.Archives[index] = chosen
	}
	return nil
}

// removeNode returns a copy of nodes without node.
func removeNode(nodes []string, node string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate string) bool { return candidate == node })
}
