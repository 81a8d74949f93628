package simulation

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/cluster/membership"
	"tuvalo.example/spectator/internal/cluster/topology"
	"tuvalo.example/spectator/internal/coordinator/grant"
)

// The target, as in scenarios/peak.yaml. A scale factor multiplies every count.
const (
	targetRelayCount    = 120
	targetOriginCount   = 12
	targetArchiveCount  = 18
	targetMatchCount    = 2000
	targetViewerCount   = 300_000
	targetHeadlineCount = 40_000

	coordinatorCount = 3
	relayCoreCount   = 4
	// relayCapacity makes the mean utilization 62.5% at the peak.
	relayCapacity = 4000
	joinPeriod    = 50 * time.Second
	// stepInterval is how often a coordinator passes reports to its placer.
	stepInterval = 200 * time.Millisecond
)

// scaleSubscription is one match on one relay.
type scaleSubscription struct {
	parent string // empty for a root
	// tickets holds the candidates of each viewer.
	tickets [][]string
}

type scaleNode struct {
	cluster.Node
	viewerCount   int
	subscriptions map[string]*scaleSubscription // on an origin, its matches
	known         [coordinatorCount]membership.Version
	controlBytes  int // heartbeat and reply bodies
}

// scaleModel counts viewers and subscriptions but carries no frames. Reports
// reach three independent placers through real heartbeats and registries.
type scaleModel struct {
	now         time.Duration
	random      *rand.Rand
	nodes       map[string]*scaleNode
	byRole      map[cluster.Role][]*scaleNode
	view        *cluster.View
	assignments map[string]cluster.Assignment
	registries  []*membership.Registry
	placers     []*topology.Placer

	retriedCount, refusedCount int
}

func newScaleModel(scale int) *scaleModel {
	m := &scaleModel{
		random: rand.New(rand.NewPCG(1, 0)), nodes: map[string]*scaleNode{}, byRole: map[cluster.Role][]*scaleNode{},
		view: &cluster.View{Nodes: map[string]cluster.Node{}}, assignments: map[string]cluster.Assignment{},
	}
	origins, archives := m.addNodes(cluster.RoleOrigin, scale*targetOriginCount), m.addNodes(cluster.RoleArchive, scale*targetArchiveCount)
	m.addNodes(cluster.RoleRelay, scale*targetRelayCount)
	var selectors []*grant.Selector
	for index := range uint64(coordinatorCount) {
		m.registries = append(m.registries, membership.NewRegistry(0, "coordinator", index+1, topology.DefaultFanout))
		m.placers, selectors = append(m.placers, topology.NewPlacer(coordinatorCount, index)), append(selectors, grant.NewSelector())
	}
	for index := range scale * targetMatchCount {
		selector, match := drawItem(m.random, selectors...), fmt.Sprint("match-", index)
		m.assignments[match] = cluster.Assignment{Origins: selector.ChooseOrigins(origins, nil), ReplicaSet: cluster.ReplicaSet{Archives: selector.ChooseArchives(archives, nil)}}
		for _, id := range m.assignments[match].Origins {
			m.nodes[id].subscriptions[match] = &scaleSubscription{}
		}
	}
	m.advanceTime(2 * membership.HeartbeatInterval)
	return m
}

func (m *scaleModel) addNodes(role cluster.Role, count int) (statuses []cluster.NodeStatus) {
	for _, id := range listNodeIDs(string(role), count) {
		node := cluster.Node{ID: id, Role: role, Live: true, PublicURL: "https://" + id + ".example:8082", InternalURL: "https://" + id + ".example:7402"}
		m.nodes[id], m.view.Nodes[id] = &scaleNode{Node: node, subscriptions: map[string]*scaleSubscription{}}, node
		m.byRole[role], statuses = append(m.byRole[role], m.nodes[id]), append(statuses, cluster.NodeStatus{Node: node, Ready: true})
	}
	return statuses
}

func (m *scaleModel) advanceTime(duration time.Duration) {
	const stepsPerHeartbeat = int(membership.HeartbeatInterval / stepInterval)
	for range duration / stepInterval {
		m.now += stepInterval
		for index, node := range slices.Concat(m.byRole[cluster.RoleRelay], m.byRole[cluster.RoleOrigin]) {
			if node.Live && (index+int(m.now/stepInterval))%stepsPerHeartbeat == 0 {
				m.sendHeartbeats(node)
			}
		}
		for index, registry := range m.registries {
			var reports []topology.RelayReport
			for _, report := range registry.ListReports() {
				if report.Role == cluster.RoleRelay {
					reports = append(reports, topology.RelayReport{ID: report.ID, Usable: report.Live, ReportedAt: report.ReceivedAt, Load: report.Load})
				}
			}
			m.placers[index].Update(m.now, reports)
		}
	}
}

func (m *scaleModel) sendHeartbeats(node *scaleNode) {
	load := cluster.Load{Utilization: float64(node.viewerCount) / relayCapacity, CoreCount: relayCoreCount, ViewerCount: node.viewerCount}
	for match, subscription := range node.subscriptions {
		load.Matches = append(load.Matches, cluster.MatchLoad{Match: match, ViewerCount: len(subscription.tickets), Parent: subscription.parent})
	}
	heartbeat := membership.Heartbeat{NodeStatus: cluster.NodeStatus{Node: node.Node, Ready: true, Load: load}, Instance: 1}
	heartbeatSize := measureJSON(heartbeat)
	for index, registry := range m.registries {
		heartbeat.Known = node.known[index]
		reply, err := registry.HandleHeartbeat(m.now, &heartbeat)
		if err != nil {
			panic(err)
		}
		node.known[index] = reply.Version
		node.controlBytes += heartbeatSize + measureJSON(reply)
	}
}

func measureJSON(value any) int {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return len(encoded)
}

// joinAudience adds viewers of Zipf-distributed matches over joinPeriod, and those
// of the headline match over its last two fifths.
func (m *scaleModel) joinAudience(scale int) {
	var matches []string
	var cumulativeWeights []float64
	totalWeight := 0.0
	for rank := 1; rank < scale*targetMatchCount; rank++ {
		totalWeight += 1 / float64(rank)
		matches, cumulativeWeights = append(matches, fmt.Sprint("match-", rank)), append(cumulativeWeights, totalWeight)
	}
	const stepCount = int(joinPeriod / stepInterval)
	const headlineStepCount = stepCount * 2 / 5
	for step := range stepCount {
		for range scale * (targetViewerCount - targetHeadlineCount) / stepCount {
			index, _ := slices.BinarySearch(cumulativeWeights, m.random.Float64()*totalWeight)
			m.joinViewers(matches[index], 1)
		}
		if step >= stepCount-headlineStepCount {
			m.joinViewers("match-0", scale*targetHeadlineCount/headlineStepCount)
		}
		m.advanceTime(stepInterval)
	}
}

func (m *scaleModel) joinViewers(match string, count int) {
	for range count {
		m.connectViewer(match, drawItem(m.random, m.placers...).Place(match))
	}
}

// connectViewer returns the first candidate that is live and not full, or nil.
func (m *scaleModel) connectViewer(match string, ticket []string) *scaleNode {
	for _, id := range ticket {
		if relay := m.nodes[id]; relay.Live && relay.viewerCount < relayCapacity {
			subscription := m.ensureSubscription(relay, match)
			subscription.tickets = append(subscription.tickets, ticket)
			relay.viewerCount++
			return relay
		}
		m.retriedCount++
	}
	m.refusedCount++
	return nil
}

func (m *scaleModel) ensureSubscription(relay *scaleNode, match string) *scaleSubscription {
	if relay.subscriptions[match] == nil {
		relay.subscriptions[match] = &scaleSubscription{parent: m.connectParent(relay, match)}
	}
	return relay.subscriptions[match]
}

// connectParent uses a view that has not yet learned of any failure.
func (m *scaleModel) connectParent(relay *scaleNode, match string) string {
	parents, isRoot := topology.FindParents(m.view, match, relay.ID)
	for _, candidate := range parents {
		if parent := m.nodes[candidate.ID]; parent.Live && !isRoot {
			m.ensureSubscription(parent, match)
			return parent.ID
		}
	}
	return ""
}
