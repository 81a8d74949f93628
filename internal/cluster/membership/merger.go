package membership

import (
	"maps"
	"time"

	"tuvalo.example/spectator/internal/cluster"
)

// replica is a node's copy of one coordinator's registry.
type replica struct {
	version   Version
	nodes     map[string]cluster.Node
	complete  bool
	silentIDs map[string]bool // see HeartbeatReply.SilentIDs
	repliedAt time.Duration
	fresh     bool // the coordinator replied within LivenessTimeout
}

// merger combines the replies of all coordinators into one view. It is pure. The
// view changes only on a reply, so it is kept while no coordinator answers.
type merger struct {
	replicas []replica
	view     *cluster.View
	// unconfirmed holds the live nodes of view that are silent for every coordinator. It is replaced, not modified.
	unconfirmed map[string]bool
}

func newMerger(coordinatorCount int) *merger {
	return &merger{
		replicas: make([]replica, coordinatorCount),
		view:     &cluster.View{Nodes: map[string]cluster.Node{}},
	}
}

func (m *merger) applyReply(now time.Duration, coordinatorIndex int, reply *HeartbeatReply) {
	source := &m.replicas[coordinatorIndex]
	changed := source.version != reply.Version || source.complete != reply.Complete || len(source.silentIDs)+len(reply.SilentIDs) > 0
	source.silentIDs = make(map[string]bool, len(reply.SilentIDs))
	for _, id := range reply.SilentIDs {
		source.silentIDs[id] = true
	}
	if source.nodes == nil || source.version.Generation != reply.Version.Generation {
		source.nodes = make(map[string]cluster.Node, len(reply.Nodes))
	}
	for _, node := range reply.Nodes {
		source.nodes[node.ID] = node
	}
	source.version, source.complete, source.repliedAt = reply.Version, reply.Complete, now
	for index := range m.replicas {
		other := &m.replicas[index]
		fresh := other.nodes != nil && now-other.repliedAt < LivenessTimeout
		changed = changed || fresh != other.fresh
		other.fresh = fresh
	}
	if !changed {
		return
	}
	nodes := m.mergeNodes()
	if m.unconfirmed = m.expireSilentNodes(nodes); !maps.Equal(nodes, m.view.Nodes) || reply.RelayFanout != m.view.RelayFanout {
		m.view = &cluster.View{Nodes: nodes, RelayFanout: reply.RelayFanout}
	}
}

func (m *merger) mergeNodes() map[string]cluster.Node {
	nodes := make(map[string]cluster.Node, len(m.view.Nodes))
	complete := false
	for _, source := range m.replicas {
		if !source.fresh {
			continue
		}
		complete = complete || source.complete
		for id, node := range source.nodes {
			if !nodes[id].Live {
				nodes[id] = node
			}
		}
	}
	if !complete {
		// A registry that has just started is no evidence that a node is dead.
		for id, node := range m.view.Nodes {
			if !nodes[id].Live {
				nodes[id] = node
			}
		}
	}
	return nodes
}

// expireSilentNodes keeps an overloaded registry from overruling another one that has found a node down. It returns the
// nodes that stay live although no coordinator has a recent heartbeat of them.
func (m *merger) expireSilentNodes(nodes map[string]cluster.Node) (unconfirmed map[string]bool) {
	unconfirmed = map[string]bool{}
	for _, overloaded := range m.replicas {
		for id := range overloaded.silentIDs {
			var hasContact, isDown bool
			for _, source := range m.replicas {
				if node, isKnown := source.nodes[id]; source.fresh && isKnown {
					hasContact, isDown = hasContact || node.Live && !source.silentIDs[id], isDown || !node.Live && source.complete
				}
			}
			if node := nodes[id]; overloaded.fresh && node.Live && !hasContact {
				node.Live, unconfirmed[id] = !isDown, !isDown
				nodes[id] = node
			}
		}
	}
	return unconfirmed
}
