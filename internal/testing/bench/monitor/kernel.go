// Package monitor observes a running cluster: each node's resources through the
// kernel, and the relay trees through the coordinators' status endpoint.
package monitor

import (
	"errors"
	"maps"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"tuvalo.example/spectator/internal/localcluster"
	"tuvalo.example/spectator/internal/testing/bench/network"
)

// inodeScanInterval is the number of samples between two scans of a node's
// descriptors. A scan costs a system call per viewer, and is needed only to find
// the few long-lived sockets that the node dialed.
const inodeScanInterval = 5

// Node is a node on this host.
type Node struct {
	*localcluster.Node
	// Namespace is the same pointer for nodes that share a network stack.
	Namespace *network.Namespace
	// PinnedCores run only this node.
	PinnedCores []int
	// GroupID, unless 0, tells the node's sockets from those of other nodes in Namespace.
	GroupID uint32
}

// GetProcess returns what identifies the node's traffic, or nil if Namespace does.
func (n Node) GetProcess() *network.Process {
	if n.GroupID == 0 {
		return nil
	}
	listInodes := func() []uint32 { return listSocketInodes(n.PID()) }
	return &network.Process{Port: uint16(n.Internal.Port), GroupID: n.GroupID, ListInodes: listInodes}
}

// Usage is what the kernel reported about one node, across its restarts.
type Usage struct {
	// SampleCount is 0 on a system without /proc.
	SampleCount                       int
	CPUSeconds, CPUSecondsAfterWarmup float64
	RSSPeakBytes                      uint64
	SocketMemoryPeakBytes             uint64
	// MemoryPeaksByMinute holds each minute's peak of RSS plus socket memory, in bytes.
	MemoryPeaksByMinute []uint64
	// ConnectionCount is the latest number of established connections on the public listener.
	ConnectionCount, ConnectionCountPeak int
	// CoreSecondsAfterWarmup is the busy time of Node.PinnedCores.
	CoreSecondsAfterWarmup float64
	// CongestionControl covers the public listener in all samples after the warmup.
	CongestionControl AlgorithmCounts

	coreMeter      *CoreMeter // nil in the warmup and without Node.PinnedCores
	pid            int
	lastCPUSeconds float64
	rssBytes       uint64
}

// Kernel samples the nodes of this host. Its methods other than SampleAll are safe
// for concurrent use.
type Kernel struct {
	nodes []Node
	// inodes holds each node's sockets as of the last scan. It and roundCount belong
	// to the goroutine that calls SampleAll.
	inodes     map[string][]uint32
	roundCount int

	mutex    sync.Mutex
	usages   map[string]Usage
	isWarmup bool
}

// NewKernel returns a monitor that counts CPU time from now on.
func NewKernel(nodes []Node) *Kernel {
	k := &Kernel{nodes: nodes, inodes: map[string][]uint32{}, usages: map[string]Usage{}, isWarmup: true}
	for _, node := range nodes {
		k.SampleProcess(node)
		usage := k.usages[node.ID]
		usage.CPUSeconds, usage.CongestionControl = 0, AlgorithmCounts{}
		k.usages[node.ID] = usage
	}
	return k
}

// EndWarmup starts to count Usage.CPUSecondsAfterWarmup.
func (k *Kernel) EndWarmup() {
	for _, node := range k.nodes {
		k.SampleProcess(node)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isWarmup = false
	for _, node := range k.nodes {
		if usage := k.usages[node.ID]; len(node.PinnedCores) > 0 {
			usage.coreMeter = StartCoreMeter(node.PinnedCores)
			k.usages[node.ID] = usage
		}
	}
}

// SampleProcess reads one node's CPU time and RSS, if it is running. Call it
// before killing the node, or the use since the last sample is lost.
func (k *Kernel) SampleProcess(node Node) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	process, err := procfs.NewProc(node.PID())
	if err != nil {
		return
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	if statErr != nil || statusErr != nil {
		return
	}
	usage := k.usages[node.ID]
	if usage.pid != process.PID {
		usage.pid, usage.lastCPUSeconds = process.PID, 0
	}
	usage.SampleCount++
	usage.CPUSeconds += stat.CPUTime() - usage.lastCPUSeconds
	if !k.isWarmup {
		usage.CPUSecondsAfterWarmup += stat.CPUTime() - usage.lastCPUSeconds
	}
	usage.lastCPUSeconds, usage.rssBytes = stat.CPUTime(), status.VmRSS
	usage.RSSPeakBytes = max(usage.RSSPeakBytes, status.VmHWM)
	k.usages[node.ID] = usage
}

// SampleAll reads every node's process and sockets at run time now.
func (k *Kernel) SampleAll(now time.Duration) (err error) {
	tables := map[*network.Namespace]*socketTable{}
	k.roundCount++
	for index, node := range k.nodes {
		k.SampleProcess(node)
		if k.inodes[node.ID] == nil || (k.roundCount+index)%inodeScanInterval == 0 {
			k.inodes[node.ID] = listSocketInodes(node.PID())
		}
		if tables[node.Namespace] == nil {
			sockets, listErr := node.Namespace.ListSockets()
			tables[node.Namespace], err = newSocketTable(sockets), errors.Join(err, listErr)
		}
		k.recordSockets(node, tables[node.Namespace], int(now/time.Minute))
	}
	return err
}

func (k *Kernel) recordSockets(node Node, table *socketTable, minute int) {
	public, internal := toAddrPort(node.Public), toAddrPort(node.Internal)
	memoryBytes := table.byAddress[public].memoryBytes + table.byAddress[internal].memoryBytes
	for _, inode := range k.inodes[node.ID] {
		if socket := table.byInode[inode]; socket.Local != public && socket.Local != internal {
			memoryBytes += socket.MemoryBytes
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	usage := k.usages[node.ID]
	usage.SocketMemoryPeakBytes = max(usage.SocketMemoryPeakBytes, memoryBytes)
	usage.ConnectionCount = table.byAddress[public].establishedCount
	usage.ConnectionCountPeak = max(usage.ConnectionCountPeak, usage.ConnectionCount)
	if usage.coreMeter != nil {
		usage.CoreSecondsAfterWarmup = usage.coreMeter.GetBusySeconds()
	}
	if !k.isWarmup {
		usage.CongestionControl.AddSockets(table.sockets, public)
	}
	for len(usage.MemoryPeaksByMinute) <= minute {
		usage.MemoryPeaksByMinute = append(usage.MemoryPeaksByMinute, 0)
	}
	if node.PID() != 0 {
		memoryBytes += usage.rssBytes
	}
	usage.MemoryPeaksByMinute[minute] = max(usage.MemoryPeaksByMinute[minute], memoryBytes)
	k.usages[node.ID] = usage
}

// GetUsages returns the figures so far by node ID. SampleAll continues to write
// to their MemoryPeaksByMinute and CongestionControl.
func (k *Kernel) GetUsages() map[string]Usage {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return maps.Clone(k.usages)
}

// socketTable indexes one namespace's sockets. Accepted sockets are found by their
// local address, which still identifies them after the node has closed them.
// Dialed sockets are found by inode.
type socketTable struct {
	sockets   []network.Socket
	byAddress map[netip.AddrPort]socketTotals
	byInode   map[uint32]network.Socket
}

type socketTotals struct {
	memoryBytes      uint64
	establishedCount int
}

func newSocketTable(sockets []network.Socket) *socketTable {
	table := &socketTable{sockets: sockets, byAddress: map[netip.AddrPort]socketTotals{}, byInode: make(map[uint32]network.Socket, len(sockets))}
	for _, socket := range sockets {
		totals := table.byAddress[socket.Local]
		totals.memoryBytes += socket.MemoryBytes
		if socket.IsEstablished {
			totals.establishedCount++
		}
		table.byAddress[socket.Local], table.byInode[socket.Inode] = totals, socket
	}
	return table
}

func toAddrPort(address localcluster.Address) netip.AddrPort {
	return netip.MustParseAddrPort(address.String())
}

// listSocketInodes returns nothing for a process that is not running.
func listSocketInodes(pid int) (inodes []uint32) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	targets, _ := process.FileDescriptorTargets()
	for _, target := range targets {
		if number, isSocket := strings.CutPrefix(target, "socket:["); isSocket {
			inode, _ := strconv.ParseUint(strings.TrimSuffix(number, "]"), 10, 32)
			inodes = append(inodes, uint32(inode))
		}
	}
	return inodes
}
