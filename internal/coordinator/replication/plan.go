package replication

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tuvalo.example/spectator/internal/archive/nodeapi"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/protocol"
)

var (
	errNoReplacement = errors.New("no other archive node is ready to take a copy")
	errOutdated      = errors.New("its nodes know a later state than its record")
)

// planner chooses the archive nodes of a match. It does no I/O.
type planner struct {
	// archives holds the nodes that were not removed.
	archives                 []cluster.NodeStatus
	processes                Processes
	removed, decommissioning map[string]bool
	// chooseArchive returns the best of candidates, which is not empty, to join the nodes of match.
	chooseArchive func(candidates []cluster.NodeStatus, match cluster.Assignment) string
}

func (p *planner) isHealthy(node cluster.NodeStatus) bool {
	return node.IsAvailable() && !node.IsUnconfirmed && node.Ready && !p.removed[node.ID] && !p.decommissioning[node.ID] &&
		node.SlowLagMillis == 0 && !reportsStorageError(node)
}

func reportsStorageError(node cluster.NodeStatus) bool {
	return node.Live && node.Load.Archive != nil && node.Load.Archive.Error != ""
}

// checkStorage returns an error if a move of m waits for node, which reports a storage error.
func (p *planner) checkStorage(m *matchCopies, node string) error {
	index := slices.IndexFunc(p.archives, func(status cluster.NodeStatus) bool { return status.ID == node })
	if index < 0 || !reportsStorageError(p.archives[index]) || len(m.RetiringArchives) == 0 || m.hasDecidedFrames(node) {
		return nil
	}
	return fmt.Errorf("node %s cannot store its copy (%s); no other node can take over that copy now, "+
		"so free space on its disk, or restart it with the same ID on a working disk that has space", node, p.archives[index].Load.Archive.Error)
}

// planReplicaSet returns a later version if the nodes of m must change. slowVoter, unless it is empty, is
// replaced like a node that is being decommissioned. The error says why a node cannot leave now.
func (p *planner) planReplicaSet(m *matchCopies, slowVoter string) (cluster.ReplicaSet, error) {
	if m.isOutdated {
		return m.ReplicaSet, errOutdated
	}
	next := m.Assignment
	next.ReplicaSet = p.retireNodes(m)
	// A planned move waits for the previous one, and needs answers that let its ledger be decided.
	isSettled := m.doubt == nil && len(m.Ledgers.Open) <= 1 && !slices.ContainsFunc(m.Archives, func(node string) bool {
		return len(m.RetiringArchives) > 0 && m.getReplica(node).Node != "" && !m.hasDecidedFrames(node)
	})
	lacksLedger := m.State == protocol.MatchLive && m.Ledgers.IsEmpty() && p.processes.countReporting(m.Archives) < nodeapi.Quorum
	var err error
	for index, node := range m.Archives {
		canMove := isSettled && slices.Equal(next.Archives, m.Archives)
		switch storageError := p.checkStorage(m, node); {
		case p.removed[node], p.decommissioning[node] && canMove:
			err = cmp.Or(err, p.assignNode(&next, index, nil))
		case node == slowVoter && canMove: // a match never returns to a node for speed, so these moves cannot loop
			err = cmp.Or(err, p.assignNode(&next, index, m.ListStoringNodes()))
		case storageError != nil && (m.doubt != nil || p.assignNode(&next, index, nil) != nil):
			err = storageError
		case lacksLedger && p.processes.countReporting([]string{node}) == 0:
			_ = p.assignNode(&next, index, p.listSilentNodes()) // the node may yet start
		}
	}
	// A match of segment format 1 that was imported from fewer nodes may have further holders that are down.
	if len(next.Archives) < nodeapi.ReplicaCount && m.doubt == nil {
		err = cmp.Or(err, p.assignNode(&next, len(next.Archives), nil))
	}
	if !slices.Equal(next.Archives, m.Archives) || !slices.Equal(next.RetiringArchives, m.RetiringArchives) {
		next.Version++
	}
	if absent := nodeapi.ListAbsentHolders(m.MatchRecord, m.replicas); len(absent) > 0 {
		err = cmp.Or(err, fmt.Errorf("%s did not answer", strings.Join(absent, " and ")))
	}
	return next.ReplicaSet, cmp.Or(err, m.doubt)
}

func (p *planner) listSilentNodes() (nodes []string) {
	for _, node := range p.archives {
		if _, isReporting := p.processes[node.ID]; !isReporting {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// retireNodes returns a copy of the replica set of m without the retiring nodes that it no longer needs.
func (p *planner) retireNodes(m *matchCopies) cluster.ReplicaSet {
	next := m.ReplicaSet
	next.Archives, next.RetiringArchives = slices.Clone(m.Archives), nil
	next.RetiredArchives = slices.DeleteFunc(slices.Clone(m.RetiredArchives), func(node string) bool { return p.removed[node] })
	isCopied := !slices.ContainsFunc(m.Archives, func(node string) bool { return !m.hasDecidedFrames(node) }) &&
		(m.hasAllAnswers || !m.hasLostFrames())
	for _, node := range m.RetiringArchives {
		switch {
		case p.removed[node]:
		case isCopied && !slices.Contains(m.Ledgers.ListNodes(), node):
			next.RetiredArchives = append(next.RetiredArchives, node)
		default:
			next.RetiringArchives = append(next.RetiringArchives, node)
		}
	}
	return next
}

// assignNode puts a node that is not in excluded at index of match.Archives. A node that has not been
// removed waits for a healthy replacement, and retires. A vacancy takes any node, which may recover.
func (p *planner) assignNode(match *cluster.Assignment, index int, excluded []string) error {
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

// planFirstReplicaSet returns the nodes of a live match that began without any, or zero if too few are healthy.
func (p *planner) planFirstReplicaSet(match cluster.Assignment) cluster.ReplicaSet {
	candidates := slices.DeleteFunc(slices.Clone(p.archives), func(node cluster.NodeStatus) bool { return !p.isHealthy(node) })
	if len(candidates) < nodeapi.ReplicaCount {
		return cluster.ReplicaSet{}
	}
	match.ReplicaSet = cluster.ReplicaSet{Version: 1}
	for range nodeapi.ReplicaCount {
		match.Archives = append(match.Archives, p.chooseArchive(candidates, match))
	}
	return match.ReplicaSet
}

// removeNode returns a copy of nodes without node.
func removeNode(nodes []string, node string) []string {
	return slices.DeleteFunc(slices.Clone(nodes), func(candidate string) bool { return candidate == node })
}
