package health

import (
	"testing"

	"tuvalo.example/spectator/internal/cluster"
)

func TestStallingRelayHasSpareCapacity(t *testing.T) {
	nodes := make([]cluster.NodeStatus, 2)
	for index, id := range []string{"relay-0", "relay-1"} {
		nodes[index].Node = cluster.Node{ID: id, Role: cluster.RoleRelay, Live: true, Stalling: true}
		nodes[index].Ready, nodes[index].Load.CoreCount = true, 1
		nodes[index].State = GetNodeState(&nodes[index])
	}
	if verdict := assessFailover(nodes); verdict.Level != cluster.HealthOK {
		t.Errorf("the verdict on two idle relays is %+v; expected ok", verdict)
	}
}
