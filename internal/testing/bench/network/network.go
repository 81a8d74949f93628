// Package network gives each node of a run its own network namespace, and
// partitions, throttles and inspects a node's traffic through netlink.
//
// The namespaces have no names and no interface in the host's namespace. The
// kernel removes them, with their rules, when the run's last process exits.
package network

import (
	"net/netip"
	"sync"
)

// PortBlockSize is the number of ports in a PortBlock. It is a power of two so
// that a packet filter can match the block with one mask.
const PortBlockSize = 512

// Localhost is 127.0.0.1.
var Localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// PortBlock is the first of PortBlockSize consecutive ports, and a multiple of
// PortBlockSize. A run allocates every node-to-node listener from one block, so
// a TCP packet is node-to-node traffic if either of its ports is in the block.
type PortBlock uint16

// Namespace is the network stack of a node. It is safe for concurrent use.
type Namespace struct {
	// Address is the node's IPv4 address.
	Address netip.Addr
	// DeviceName is the device that leads to all peers, in a namespace of CreateNamespaces.
	DeviceName string
	// HostSettings holds the entries of Config.HostSettings that the namespace accepted, and the device's gro_flush_timeout.
	HostSettings map[string]string
	// LacksModeration is true if Config.PollInterval has no effect, because it needs root.
	LacksModeration bool

	// descriptor refers to the namespace; 0 means that of this process.
	descriptor int

	mutex         sync.Mutex
	throttleCount int // throttles that share the ingress qdisc
}

// GetProcessNamespace returns this process's own namespace, for a node that
// listens on address.
func GetProcessNamespace(address netip.Addr) *Namespace { return &Namespace{Address: address} }

// Process identifies the traffic of one of several nodes in a namespace.
type Process struct {
	// Port is the node's listener in the PortBlock.
	Port uint16
	// GroupID is the group of the node's process, and of no other.
	GroupID uint32
	// ListInodes returns the inodes of the node's sockets.
	ListInodes func() []uint32
}

// RemoveFunc ends a partition or throttle and returns the kernel's counters.
type RemoveFunc func() (Counters, error)

// Counters are the evidence that a partition or throttle took effect.
type Counters struct {
	// MatchedPackets is the number of packets that the filter selected.
	MatchedPackets uint64
	DroppedPackets uint64
	// PassedBytes is the number of bytes that left a throttle's queue.
	PassedBytes uint64
}

// Socket is the kernel's view of one TCP socket.
type Socket struct {
	Local, Remote netip.AddrPort
	IsEstablished bool
	// Inode is 0 if no process holds the socket.
	Inode uint32
	// MemoryBytes is the kernel memory charged to the socket's queues.
	MemoryBytes       uint64
	CongestionControl string
}
