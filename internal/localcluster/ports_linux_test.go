package localcluster

import (
	"net"
	"slices"
	"syscall"
	"testing"

	"tuvalo.example/spectator/internal/testing/testenv"
)

// The kernel gives no outgoing connection a port that it would refuse to a client's own bind.
func TestReservedPortAdmitsListenersButNoOutgoingConnection(t *testing.T) {
	node := newTestCluster(t, Spec{Relays: 1}).Nodes[0]
	server := testenv.Must(net.Listen("tcp", node.Admin.String()))(t)
	defer server.Close()
	dialer := net.Dialer{LocalAddr: testenv.Must(net.ResolveTCPAddr("tcp", node.Public.String()))(t)}
	_, err := dialer.Dial("tcp", node.Admin.String())
	testenv.RequireErrorContains(t, err, syscall.EADDRINUSE.Error())
}

func TestPortOfTheSpecIsNotAssignedAgain(t *testing.T) {
	// Without their exclusion, about 5 of the 300 fixed ports would be among the 300 drawn ones.
	c := newTestCluster(t, Spec{Relays: 200, ConfigureNode: func(node *NodeSpec) {
		if node.Index >= 100 {
			port := firstReservedPort + 3*node.Index
			node.Public.Port, node.Internal.Port, node.Admin.Port = port, port+1, port+2
		}
	}})
	if ports := listPorts(c); countDistinct(ports) != len(ports) {
		t.Errorf("ports = %v, expected no duplicate", slices.Sorted(slices.Values(ports)))
	}
}
