package localcluster

import (
	"slices"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func newTestCluster(t *testing.T, spec Spec) *Cluster {
	spec.Directory = t.TempDir()
	c := testenv.Must(New(spec))(t)
	t.Cleanup(c.Close)
	return c
}

func listPorts(c *Cluster) (ports []int) {
	for _, node := range c.Nodes {
		ports = append(ports, node.Public.Port, node.Internal.Port, node.Admin.Port)
	}
	return ports
}

func countDistinct(ports []int) int { return len(slices.Compact(slices.Sorted(slices.Values(ports)))) }

func TestBasePortGivesEveryHostTheSamePorts(t *testing.T) {
	listPortsOnHost := func(host int) []int {
		return listPorts(newTestCluster(t, Spec{Coordinators: 3, Relays: 120, BasePort: 10000, ConfigureNode: func(node *NodeSpec) {
			node.Remote = node.Index != host
		}}))
	}
	ports := listPortsOnHost(0)
	if !slices.Equal(ports, listPortsOnHost(1)) || countDistinct(ports) != 369 || slices.Max(ports) != 10368 {
		t.Errorf("ports = %v, expected 10000 to 10368 on both hosts", ports)
	}
}

func TestClustersNeverReserveTheSamePort(t *testing.T) {
	// Among 600 unreserved random ports, about 11 pairs would collide.
	ports := append(listPorts(newTestCluster(t, Spec{Relays: 100})), listPorts(newTestCluster(t, Spec{Relays: 100}))...)
	if count := countDistinct(ports); count != len(ports) {
		t.Errorf("%d of %d ports are distinct", count, len(ports))
	}
}

func TestOnlyUnrequestedExitsAreFailures(t *testing.T) {
	scripts := []string{"exec /bin/sleep 60", `echo "$REASON"; exit 3`}
	c := newTestCluster(t, Spec{Relays: 2, ConfigureNode: func(node *NodeSpec) {
		node.CommandPrefix, node.Environment = []string{"/bin/sh", "-c", scripts[node.Index]}, []string{"REASON=disk is full"}
	}})
	testenv.RequireErrorContains(t, c.Start(t.Context()), "disk is full")
	testenv.RequireErrorContains(t, <-c.Failures(), "relay-1: exit status 3")

	node := c.FindNode("relay-0")
	testenv.RequireErrorContains(t, node.Start(), "already running")
	testenv.RequireNoError(t, node.Pause())
	testenv.RequireErrorContains(t, node.Stop(t.Context()), "terminated")
	testenv.RequireNoError(t, node.Start())
	node.Kill()
	if node.PID() != 0 || len(c.Failures()) != 0 {
		t.Errorf("PID = %d and failure count = %d after requested exits, expected 0 and 0", node.PID(), len(c.Failures()))
	}
}
