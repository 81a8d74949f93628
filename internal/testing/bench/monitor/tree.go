package monitor

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"tuvalo.example/spectator/client"
	"tuvalo.example/spectator/internal/auth"
	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/bench/checker"
	"tuvalo.example/spectator/internal/testing/bench/runclock"
)

const (
	statusInterval = 500 * time.Millisecond
	// statusTimeout is short so that a paused coordinator costs only one sample.
	statusTimeout = time.Second
	// finalSampleCount samples cover the last 5 s.
	finalSampleCount = 10
)

// TreeHistory is what the status samples of a run showed.
type TreeHistory struct {
	SampleCount int
	Edges       []checker.TreeEdge
	// ReplicaPeriods is keyed by match ID.
	ReplicaPeriods map[string][]checker.ReplicaPeriod
	// RelayCountPeaks is the most relays that received a match at once, by match ID.
	RelayCountPeaks map[string]int
	// Relays is keyed by node ID.
	Relays map[string]RelayHistory
}

// RelayHistory covers one relay across its restarts.
type RelayHistory struct {
	// DepthMax is 1 for a relay that only ever received from origins.
	DepthMax        int
	Ingress, Egress Counter
	// Utilizations holds the relay's latest reports, the last of which was in sample number LastSample.
	Utilizations []float64
	LastSample   int
}

// GetFinalUtilization returns a relay's recent mean, or nil if the last sample did not have the relay.
func (h *TreeHistory) GetFinalUtilization(id string) *float64 {
	relay, sum := h.Relays[id], 0.0
	if len(relay.Utilizations) == 0 || relay.LastSample != h.SampleCount {
		return nil
	}
	for _, utilization := range relay.Utilizations {
		sum += utilization
	}
	return new(sum / float64(len(relay.Utilizations)))
}

// Counter sums the readings of a counter that resets when its process restarts.
type Counter struct{ Total, Last uint64 }

// addReading ignores a slightly lower reading: it is an older report from another
// coordinator, not a restart.
func (c *Counter) addReading(reading uint64) {
	if reading < c.Last/2 {
		c.Last = 0
	}
	if reading > c.Last {
		c.Total, c.Last = c.Total+reading-c.Last, reading
	}
}

// Position is a node's part in the trees of the latest sample.
type Position struct {
	// PublishingCount is the number of matches whose frames an origin receives.
	PublishingCount int
	// ViewerCount is the node's own report. It only selects a fault's target: the kernel
	// cannot tell a viewer's connection from a standby.
	ViewerCount int
	// DescendantCount and DescendantViewerCount are sums over the node's matches.
	DescendantCount, DescendantViewerCount int
	// Upstream and Downstream hold the IDs of the node's ancestors and descendants in any match.
	Upstream, Downstream map[string]bool
}

// Tree records the relay trees. It is safe for concurrent use.
type Tree struct {
	mutex   sync.Mutex
	history TreeHistory
	// openEdges indexes history.Edges for the subscriptions in the latest sample.
	openEdges map[subscription]int
	positions map[string]*Position
}

type subscription struct{ match, node string }

// NewTree returns a Tree without samples.
func NewTree() *Tree {
	return &Tree{history: TreeHistory{
		RelayCountPeaks: map[string]int{}, Relays: map[string]RelayHistory{},
		ReplicaPeriods: map[string][]checker.ReplicaPeriod{},
	}}
}

// PollStatus samples until ctx is done. Each client talks to one coordinator. It
// moves to the next when one fails, or has contact with fewer than half of the nodes.
func (t *Tree) PollStatus(ctx context.Context, clock runclock.Clock, coordinators []*client.Client) {
	for index := 0; clock.SleepUntil(ctx, clock.Now()+statusInterval); {
		var status cluster.Status
		requestContext, cancel := context.WithTimeout(ctx, statusTimeout)
		err := coordinators[index].Call(requestContext, http.MethodGet, "/v1/status", auth.AnyMatch, &status)
		cancel()
		nodeCount := len(status.Nodes)
		liveNodes := slices.DeleteFunc(status.Nodes, func(node cluster.NodeStatus) bool { return !node.Live })
		if err == nil {
			t.AddSample(clock.Now(), liveNodes)
		}
		if err != nil || 2*len(liveNodes) < nodeCount {
			index = (index + 1) % len(coordinators)
		}
	}
}

// AddSample records the live nodes of a status response at run time now.
func (t *Tree) AddSample(now time.Duration, nodes []cluster.NodeStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.SampleCount++
	t.extendEdges(now, nodes)
	t.positions = map[string]*Position{}
	isOrigin := map[string]bool{}
	for _, node := range nodes {
		t.positions[node.ID] = &Position{Upstream: map[string]bool{}, Downstream: map[string]bool{}}
		isOrigin[node.ID] = node.Role == cluster.RoleOrigin
	}
	for _, node := range nodes {
		relay := t.history.Relays[node.ID]
		for _, load := range node.Load.Matches {
			t.extendReplicaPeriods(now, load)
			ancestors := t.updatePositions(node.ID, load)
			if len(ancestors) > 0 && isOrigin[ancestors[len(ancestors)-1]] {
				relay.DepthMax = max(relay.DepthMax, len(ancestors))
			}
		}
		if node.Role == cluster.RoleRelay {
			relay.Ingress.addReading(node.Load.IngressBytes)
			relay.Egress.addReading(node.Load.EgressBytes)
			relay.Utilizations = append(relay.Utilizations, node.Load.Utilization)
			relay.Utilizations = relay.Utilizations[max(len(relay.Utilizations)-finalSampleCount, 0):]
			relay.LastSample = t.history.SampleCount
			t.history.Relays[node.ID] = relay
		}
	}
}

func (t *Tree) extendReplicaPeriods(now time.Duration, load cluster.MatchLoad) {
	if len(load.Archives) == 0 {
		return
	}
	periods := t.history.ReplicaPeriods[load.Match]
	if len(periods) == 0 || !slices.Equal(periods[len(periods)-1].Archives, load.Archives) {
		periods = append(periods, checker.ReplicaPeriod{Archives: load.Archives, From: now})
	}
	periods[len(periods)-1].Until, t.history.ReplicaPeriods[load.Match] = now, periods
}

func (t *Tree) extendEdges(now time.Duration, nodes []cluster.NodeStatus) {
	openEdges, relayCounts := map[subscription]int{}, map[string]int{}
	for _, node := range nodes {
		for _, load := range node.Load.Matches {
			if node.Role != cluster.RoleRelay || load.Parent == "" {
				continue
			}
			key := subscription{load.Match, node.ID}
			index, isOpen := t.openEdges[key]
			if !isOpen || t.history.Edges[index].Parent != load.Parent {
				index = len(t.history.Edges)
				t.history.Edges = append(t.history.Edges, checker.TreeEdge{Match: load.Match, Node: node.ID, Parent: load.Parent, From: now})
			}
			t.history.Edges[index].Until, openEdges[key] = now, index
			relayCounts[load.Match]++
			t.history.RelayCountPeaks[load.Match] = max(t.history.RelayCountPeaks[load.Match], relayCounts[load.Match])
		}
	}
	t.openEdges = openEdges
}

// updatePositions adds one node's part in a match to its own and its ancestors'
// positions, and returns the live ancestors, nearest first. Nodes report at
// different instants, so a sample can contain a cycle.
func (t *Tree) updatePositions(node string, load cluster.MatchLoad) (ancestors []string) {
	if t.positions[node].ViewerCount += load.ViewerCount; load.Publishing {
		t.positions[node].PublishingCount++
	}
	for current := node; ; {
		index, hasParent := t.openEdges[subscription{load.Match, current}]
		if !hasParent {
			return ancestors
		}
		current = t.history.Edges[index].Parent
		ancestor := t.positions[current]
		if ancestor == nil || current == node || slices.Contains(ancestors, current) {
			return ancestors
		}
		ancestors = append(ancestors, current)
		ancestor.DescendantCount++
		ancestor.DescendantViewerCount += load.ViewerCount
		ancestor.Downstream[node], t.positions[node].Upstream[current] = true, true
	}
}

// GetPosition returns the zero Position for a node that was not live in the latest sample.
func (t *Tree) GetPosition(node string) Position {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position := t.positions[node]; position != nil {
		return *position
	}
	return Position{}
}

// GetHistory returns all samples. Call it after the last one.
func (t *Tree) GetHistory() TreeHistory {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history
}
