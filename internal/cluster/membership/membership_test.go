package membership

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/cluster"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// network joins registries and mergers on virtual time.
type network struct {
	t          *testing.T
	now        time.Duration
	registries []*Registry
	mergers    map[string]*merger
}

var allRelays = []string{"a", "b", "c"}

func deliverAll(string, int) bool { return true }

func newNetwork(t *testing.T, coordinatorCount int) *network {
	n := &network{t: t, registries: make([]*Registry, coordinatorCount), mergers: map[string]*merger{}}
	for index := range n.registries {
		n.restartCoordinator(index)
	}
	for _, id := range allRelays {
		n.mergers[id] = newMerger(coordinatorCount)
	}
	n.runHeartbeats(2*LivenessTimeout, deliverAll)
	return n
}

func (n *network) restartCoordinator(index int) {
	n.registries[index] = NewRegistry(n.now, "coordinator", uint64(n.now)+1, 12)
}

func buildHeartbeat(id string, instance uint64) *Heartbeat {
	node := cluster.Node{ID: id, Role: cluster.RoleRelay, InternalURL: "http://" + id, Live: true}
	return &Heartbeat{NodeStatus: cluster.NodeStatus{Node: node}, Instance: instance}
}

// runHeartbeats returns the number of nodes in all replies.
func (n *network) runHeartbeats(duration time.Duration, isDelivered func(id string, coordinatorIndex int) bool) (nodeCount int) {
	for end := n.now + duration; n.now < end; n.now += HeartbeatInterval {
		for _, id := range allRelays {
			for index, registry := range n.registries {
				if isDelivered(id, index) {
					heartbeat := buildHeartbeat(id, 1)
					heartbeat.Known = n.mergers[id].replicas[index].version
					reply := testenv.Must(registry.HandleHeartbeat(n.now, heartbeat))(n.t)
					n.mergers[id].applyReply(n.now, index, &reply)
					nodeCount += len(reply.Nodes)
				}
			}
		}
	}
	return nodeCount
}

func (n *network) requireLiveRelays(expected ...string) {
	n.t.Helper()
	live := slices.DeleteFunc(slices.Clone(allRelays), func(id string) bool { return !n.mergers["a"].view.Nodes[id].Live })
	if !slices.Equal(live, expected) {
		n.t.Fatalf("live relays = %v, expected %v", live, expected)
	}
}

func TestCoordinatorFaultsNeverChangeTheView(t *testing.T) {
	for name, test := range map[string]struct {
		coordinatorCount int
		injectFault      func(*network)
	}{
		"restart": {1, func(n *network) { n.restartCoordinator(0) }},
		"pause":   {1, func(n *network) { n.now += time.Minute }},
		"partition from some nodes": {3, func(n *network) {
			n.runHeartbeats(time.Minute, func(id string, index int) bool { return id == "a" || index == 2 })
		}},
	} {
		n := newNetwork(t, test.coordinatorCount)
		n.requireLiveRelays(allRelays...)
		before := n.mergers["a"].view
		test.injectFault(n)
		if n.runHeartbeats(2*LivenessTimeout, deliverAll); n.mergers["a"].view != before {
			t.Errorf("%s changed the view", name)
		}
	}
}

func TestSilentRelayExpiresAndIsLaterForgotten(t *testing.T) {
	n := newNetwork(t, 3)
	// Coordinator 2 stops too, so its last word on b must stop counting.
	isDelivered := func(id string, index int) bool { return id != "b" && index != 2 }
	n.runHeartbeats(2*HeartbeatInterval, isDelivered)
	n.requireLiveRelays(allRelays...)
	if nodeCount := n.runHeartbeats(LivenessTimeout, isDelivered); nodeCount != 4 {
		t.Errorf("replies carried %d nodes, expected one change from 2 coordinators to 2 relays", nodeCount)
	}
	n.requireLiveRelays("a", "c")
	if url := n.mergers["a"].view.Nodes["b"].InternalURL; url != "http://b" {
		t.Errorf("URL of the dead relay = %q, expected its last one", url)
	}
	if n.runHeartbeats(deadRelayRetention, isDelivered); len(n.mergers["a"].view.Nodes) != 2 {
		t.Errorf("view = %v, expected only a and c", n.mergers["a"].view.Nodes)
	}
	n.runHeartbeats(2*HeartbeatInterval, deliverAll)
	n.requireLiveRelays(allRelays...)
}

func TestLaterProcessTakesOverTheID(t *testing.T) {
	registry := NewRegistry(0, "coordinator", 1, 12)
	testenv.Must(registry.HandleHeartbeat(0, buildHeartbeat("a", 1)))(t)
	testenv.RequireNoError(t, registry.RequestDrain(0, "a", func(uint64) error { return nil }))
	if testenv.Must(registry.HandleHeartbeat(0, buildHeartbeat("a", 2)))(t).DrainRequested {
		t.Error("the later process inherited a drain request")
	}
	_, err := registry.HandleHeartbeat(0, buildHeartbeat("a", 1))
	testenv.RequireErrorContains(t, err, `node ID "a" is in use`)
	testenv.Must(registry.HandleHeartbeat(LivenessTimeout, buildHeartbeat("a", 1)))(t)
	_, err = registry.HandleHeartbeat(0, buildHeartbeat("", 1))
	testenv.RequireErrorContains(t, err, "needs id")
}

func TestIsolatedRegistryRefusesADrain(t *testing.T) {
	registry := NewRegistry(0, "coordinator", 1, 12)
	testenv.Must(registry.HandleHeartbeat(0, buildHeartbeat("a", 1)))(t)
	testenv.RequireErrorContains(t, registry.RequestDrain(LivenessTimeout, "a", func(uint64) error { return nil }), "sends no heartbeats")
	if testenv.Must(registry.HandleHeartbeat(time.Minute, buildHeartbeat("a", 1)))(t).DrainRequested {
		t.Error("the node is told to drain after the partition")
	}
}

func TestOverloadedRegistryExpiresOnlyDeadNodes(t *testing.T) {
	const nodeCount, step = 100, HeartbeatInterval / 100
	for _, handledShare := range []float64{0.3, 0.5, 0.7} {
		registry, random, now := NewRegistry(0, "coordinator", 1, 12), rand.New(rand.NewPCG(1, 1)), time.Duration(0)
		var wasLost [nodeCount]bool
		expired := map[string]bool{}
		runHeartbeats := func(duration time.Duration, share float64, firstLiveIndex int) {
			for end := now + duration; now < end; now += step {
				index := int(now/step) % nodeCount
				heartbeat := buildHeartbeat(strconv.Itoa(index), 1)
				heartbeat.Known, heartbeat.WasDelayed = registry.version, wasLost[index]
				if wasLost[index] = index < firstLiveIndex || random.Float64() >= share; wasLost[index] {
					continue
				}
				for _, node := range testenv.Must(registry.HandleHeartbeat(now, heartbeat))(t).Nodes {
					if !node.Live {
						expired[node.ID] = true
					}
				}
			}
		}
		runHeartbeats(10*time.Second, 1, 0)
		runHeartbeats(30*time.Second, handledShare, 0)
		if runHeartbeats(10*time.Second, 1, 0); len(expired) > 0 {
			t.Errorf("share %v: %d healthy nodes expired", handledShare, len(expired))
		}
		runHeartbeats(5*time.Second, handledShare, 0)
		if runHeartbeats(2*overloadedLivenessTimeout, handledShare, 1); len(expired) != 1 || !expired["0"] {
			t.Errorf("share %v: expired nodes = %v, expected only 0", handledShare, expired)
		}
	}
}

func TestRelayThatRegisteredFirstLosesTheIDOfAnotherRole(t *testing.T) {
	for _, isStored := range []bool{false, true} {
		registry := NewRegistry(0, "coordinator", 1, 12)
		sendHeartbeat := func(role cluster.Role, instance uint64) error {
			node := cluster.Node{ID: "a", Role: role, InternalURL: "http://a", Live: true}
			_, err := registry.HandleHeartbeat(time.Second, &Heartbeat{NodeStatus: cluster.NodeStatus{Node: node}, Instance: instance})
			return err
		}
		testenv.RequireNoError(t, sendHeartbeat(cluster.RoleRelay, 1))
		if isStored {
			registry.AddKnownNode(cluster.Node{ID: "a", Role: cluster.RoleArchive})
		} else {
			testenv.RequireNoError(t, sendHeartbeat(cluster.RoleArchive, 2))
		}
		testenv.RequireErrorContains(t, sendHeartbeat(cluster.RoleRelay, 3), "belongs to the archive node")
		testenv.RequireNoError(t, sendHeartbeat(cluster.RoleArchive, 2))
	}
}

func TestOnlyANodeWithoutAFinalHeartbeatIsSilent(t *testing.T) {
	n, final := newNetwork(t, 1), buildHeartbeat("b", 1)
	final.Live = false
	for _, heartbeat := range []*Heartbeat{final, buildHeartbeat("b", 1)} { // the second was delayed
		testenv.Must(n.registries[0].HandleHeartbeat(n.now, heartbeat))(t)
	}
	n.runHeartbeats(2*LivenessTimeout, func(id string, _ int) bool { return id == "a" })
	n.requireLiveRelays("a")
	for _, report := range n.registries[0].ListReports() {
		if isSilent := report.GetObservation(n.now).Silent; isSilent != (report.ID == "c") {
			t.Errorf("node %s is silent: %v; expected that only of c", report.ID, isSilent)
		}
	}
}
