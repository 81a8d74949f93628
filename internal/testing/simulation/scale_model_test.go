package simulation

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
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
	// stepInterval is the resolution of time.
	stepInterval = 200 * time.Millisecond
)

// scaleSubscription is one match on one relay.
type scaleSubscription struct {
	parent     string // empty if the origins feed it
	wasRefused bool
	// tickets holds the candidates of each viewer.
	tickets [][]string
}

type scaleNode struct {
	cluster.Node
	viewerCount   int
	subscriptions map[string]*scaleSubscription // on an origin, its matches
	known         [coordinatorCount]membership.Version
	controlBytes  int // heartbeats, replies and snapshot updates
	placer        *topology.Placer
	feed          *scaleFeed
}

// scaleModel counts viewers and subscriptions but carries no frames. Reports
// reach each relay's own placer through real heartbeats, registries and snapshot updates.
type scaleModel struct {
	now         time.Duration
	random      *rand.Rand
	nodes       map[string]*scaleNode
	byRole      map[cluster.Role][]*scaleNode
	view        *cluster.View
	assignments map[string]cluster.Assignment
	feeds       []*scaleFeed

	// feedCounts holds, by match, the number of relays that its origins feed.
	feedCounts map[string]int

	retriedCount, refusedCount int
	// joinsInOneConnection lets a relay that carries a match keep the viewers that ask it.
	joinsInOneConnection bool
}

func newScaleModel(scale, relayCount int) *scaleModel {
	m := &scaleModel{
		random: rand.New(rand.NewPCG(1, 0)), nodes: map[string]*scaleNode{}, byRole: map[cluster.Role][]*scaleNode{},
		feedCounts: map[string]int{},
		view:       &cluster.View{Nodes: map[string]cluster.Node{}}, assignments: map[string]cluster.Assignment{},
	}
	origins, archives := m.addNodes(cluster.RoleOrigin, scale*targetOriginCount), m.addNodes(cluster.RoleArchive, scale*targetArchiveCount)
	m.addNodes(cluster.RoleRelay, relayCount)
	var selectors []*grant.Selector
	for index := range uint64(coordinatorCount) {
		m.feeds, selectors = append(m.feeds, newScaleFeed(index+1)), append(selectors, grant.NewSelector())
	}
	for index, relay := range m.byRole[cluster.RoleRelay] {
		relay.placer, relay.feed = topology.NewPlacer(m.random.Uint64()), m.feeds[index%coordinatorCount]
		relay.feed.relays = append(relay.feed.relays, relay)
	}
	for index := range scale * targetMatchCount {
		selector, match := drawItem(m.random, selectors...), fmt.Sprint("match-", index)
		m.assignments[match] = cluster.Assignment{Origins: selector.ChooseOrigins(origins, nil), ReplicaSet: cluster.ReplicaSet{Archives: selector.ChooseArchives(archives, nil)}}
		for _, id := range m.assignments[match].Origins {
			m.nodes[id].subscriptions[match] = &scaleSubscription{}
		}
	}
	m.advanceTime(3 * membership.HeartbeatInterval)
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
		// Each coordinator publishes at its own time, and relays receive that one step later.
		for index, feed := range m.feeds {
			feed.deliverUpdate(m.now)
			if (2*index+int(m.now/stepInterval))%stepsPerHeartbeat == 0 {
				feed.publishSnapshot(m.now, m.assignments)
			}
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
	for index, feed := range m.feeds {
		heartbeat.Known = node.known[index]
		reply, err := feed.registry.HandleHeartbeat(m.now, &heartbeat)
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

// drawMatch returns one of matchCount matches, with roughly a Zipf distribution.
func (m *scaleModel) drawMatch(matchCount int) string {
	return fmt.Sprint("match-", int(math.Pow(float64(matchCount+1), m.random.Float64()))-1)
}

func (m *scaleModel) joinViewers(match string, count int) {
	for range count {
		m.joinViewer(match, drawItem(m.random, m.byRole[cluster.RoleRelay]...))
	}
}

// joinViewer adds a viewer in the site of the relay that it has asked.
func (m *scaleModel) joinViewer(match string, asked *scaleNode) *scaleNode {
	viewerCount := asked.feed.received.Matches[match].ViewerCount
	request := topology.Request{Match: match, Site: asked.Site, ViewerCount: viewerCount}
	if m.joinsInOneConnection && asked.subscriptions[match] != nil {
		request.PreferredRelay = asked.ID
	}
	return m.connectViewer(match, asked.placer.Place(request).RelayIDs)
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
		relay.subscriptions[match] = &scaleSubscription{}
		relay.subscriptions[match].parent = m.connectParent(relay, match)
	}
	return relay.subscriptions[match]
}

// connectParent uses a view that has not yet learned of any failure.
func (m *scaleModel) connectParent(relay *scaleNode, match string) string {
	for _, candidate := range m.findParents(relay, match, topology.Position{}, false) {
		if parent := m.nodes[candidate.ID]; parent.Live {
			m.ensureSubscription(parent, match)
			return parent.ID
		}
	}
	m.feedCounts[match]++
	return ""
}

// findParents applies the origins' limit to a relay that would need a new feed.
func (m *scaleModel) findParents(
	relay *scaleNode, match string, position topology.Position, hasFeed bool,
) []cluster.Node {
	subscription := relay.subscriptions[match]
	position.WasRefused = subscription.wasRefused
	sources := topology.FindSources(m.view, match, relay.ID, position)
	if !hasFeed && len(sources.Parents) == 0 && sources.FeedLimit > 0 && m.feedCounts[match] >= sources.FeedLimit {
		subscription.wasRefused, position.WasRefused = true, true
		sources = topology.FindSources(m.view, match, relay.ID, position)
	}
	return sources.Parents
}

// failRelay moves the children and the viewers of failed. It returns how many subscriptions
// changed parent, and how many viewers each relay gained.
func (m *scaleModel) failRelay(failed *scaleNode) (movedCount int, gains map[string]int) {
	lost := failed.subscriptions
	failed.Live, failed.viewerCount, failed.subscriptions = false, 0, map[string]*scaleSubscription{}
	gains = map[string]int{}
	for _, match := range slices.Sorted(maps.Keys(lost)) {
		if lost[match].parent == "" {
			m.feedCounts[match]--
		}
		for _, relay := range m.byRole[cluster.RoleRelay] {
			if child := relay.subscriptions[match]; child != nil && child.parent == failed.ID && relay.Live {
				child.parent = m.connectParent(relay, match)
				movedCount++
			}
		}
		for _, ticket := range lost[match].tickets {
			if relay := m.connectViewer(match, ticket); relay != nil {
				gains[relay.ID]++
			}
		}
	}
	return movedCount, gains
}

// updateView announces which relays are live, moves each subscription to its first parent
// as a relay does, and returns how many moved.
func (m *scaleModel) updateView() (movedCount int) {
	for _, relay := range m.byRole[cluster.RoleRelay] {
		m.view.Nodes[relay.ID] = relay.Node
	}
	for previousCount := -1; movedCount > previousCount; {
		previousCount = movedCount
		childCounts := m.countChildren()
		for _, relay := range m.byRole[cluster.RoleRelay] {
			for match, subscription := range relay.subscriptions {
				position, first := topology.Position{Parent: subscription.parent, HasChildren: childCounts[match+" "+relay.ID] > 0}, ""
				if parents := m.findParents(relay, match, position, subscription.parent == ""); len(parents) > 0 {
					first = parents[0].ID
					m.ensureSubscription(m.nodes[first], match)
				}
				if first != subscription.parent {
					if first == "" {
						m.feedCounts[match]++
					} else if subscription.parent == "" {
						m.feedCounts[match]--
					}
					subscription.parent = first
					movedCount++
				}
			}
		}
	}
	return movedCount
}

// countChildren returns the counts by match and parent relay.
func (m *scaleModel) countChildren() map[string]int {
	counts := map[string]int{}
	for _, relay := range m.byRole[cluster.RoleRelay] {
		for match, subscription := range relay.subscriptions {
			if subscription.parent != "" {
				counts[match+" "+subscription.parent]++
			}
		}
	}
	return counts
}
