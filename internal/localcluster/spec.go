package localcluster

import (
	"net"
	"os/exec"
	"strconv"

	"tuvalo.example/spectator/internal/cluster"
)

// Spec describes a whole cluster, including nodes that run on other hosts.
type Spec struct {
	// Binary is the path of the tuvalo program.
	Binary string
	// Directory holds each node's data directory and, under logs, its log file.
	Directory string

	Coordinators, Origins, Relays, Archives, Ingests int
	// RelayFanout is the number of children per relay, or 0 for the default.
	RelayFanout int

	// TLS enables TLS, mutual TLS and tokens.
	TLS bool
	// CredentialsDirectory comes from auth.CreateCredentials and must cover every
	// public IP. If it is empty, New creates credentials under Directory.
	CredentialsDirectory string

	// BasePort makes ports a function of the Spec, so that several hosts agree on
	// them: the nodes take three each from BasePort upwards. With 0, New reserves free ports.
	BasePort int
	// ConfigureNode, if set, edits each node's defaults before ports are assigned.
	ConfigureNode func(*NodeSpec)
}

// NodeSpec describes one node. ID, Role and Index are read-only.
type NodeSpec struct {
	ID    string // such as relay-0
	Role  cluster.Role
	Index int // among the nodes of Role

	// Public, Internal and Admin default to 127.0.0.1 and an assigned port.
	Public, Internal, Admin Address
	// Remote marks a node that another host starts.
	Remote bool

	// Arguments are further flags, and Environment further NAME=VALUE entries.
	Arguments, Environment []string
	// CommandPrefix must exec the rest of its command line, as taskset and ip netns exec do.
	CommandPrefix []string
	// StartCommand replaces (*exec.Cmd).Start. It runs on a locked thread that is never
	// reused, so it may change that thread's namespace and CPU affinity. It must call
	// Start on the same goroutine, because the node is killed when its parent thread exits.
	StartCommand func(*exec.Cmd) error
}

// Address is a listener's IP address and port.
type Address struct {
	IP   string
	Port int
}

func (a Address) String() string { return net.JoinHostPort(a.IP, strconv.Itoa(a.Port)) }

// FormatNodeID returns the ID of the node with index among those of role.
func FormatNodeID(role cluster.Role, index int) string {
	return string(role) + "-" + strconv.Itoa(index)
}

func (s *Spec) listNodes() []NodeSpec {
	var nodes []NodeSpec
	addNodes := func(role cluster.Role, count int) {
		loopback := Address{IP: "127.0.0.1"}
		for index := range count {
			node := NodeSpec{ID: FormatNodeID(role, index), Role: role, Index: index, Public: loopback, Internal: loopback, Admin: loopback}
			if s.ConfigureNode != nil {
				s.ConfigureNode(&node)
			}
			nodes = append(nodes, node)
		}
	}
	addNodes(cluster.RoleCoordinator, s.Coordinators)
	addNodes(cluster.RoleArchive, s.Archives)
	addNodes(cluster.RoleOrigin, s.Origins)
	addNodes(cluster.RoleRelay, s.Relays)
	addNodes(cluster.RoleIngest, s.Ingests)
	return nodes
}
