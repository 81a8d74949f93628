//go:build linux

package cluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

// Client addresses on the bridge. The second exists so that one client can be partitioned alone.
const (
	ClientAddress       = "10.201.0.1"
	SecondClientAddress = "10.201.0.2"
)

// runProgram panics on failure, because a scenario whose fault was not applied is void.
func runProgram(input string, arguments ...string) {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v with input %q: %v: %s", arguments, input, err, output))
	}
}

func createBridge() {
	runProgram(fmt.Sprintf("link set lo up\nlink add hub address 02:00:00:00:00:01 type bridge\n"+
		"addr add %s/24 dev hub\naddr add %s/24 dev hub\nlink set hub up\n", ClientAddress, SecondClientAddress), "ip", "-batch", "-")
}

// createNamespace gives the node an anonymous network namespace, owned by a thread that lives as long as the process.
// Neighbor entries are permanent, because the kernel's limit on dynamic ones is shared by all namespaces.
func (n *Node) createNamespace() {
	n.namespaceCalls = make(chan func())
	go func() {
		runtime.LockOSThread()
		PanicOnError(unix.Unshare(unix.CLONE_NEWNET))
		for call := range n.namespaceCalls {
			call()
		}
	}()
	var threadID int
	n.runInNamespace(func() { threadID = unix.Gettid() })
	runProgram(fmt.Sprintf("link add %[1]s type veth peer name eth0 address 02:00:00:00:00:%02[2]x netns %[3]d\n"+
		"link set %[1]s master hub up\nneigh replace %[4]s lladdr 02:00:00:00:00:%02[2]x dev hub\n",
		n.ID, n.hostNumber, threadID, n.Address), "ip", "-batch", "-")
	var script strings.Builder
	fmt.Fprintf(&script, "link set lo up\naddr add %s/24 dev eth0\nlink set eth0 up\n", n.Address)
	for _, address := range []string{ClientAddress, SecondClientAddress} {
		fmt.Fprintf(&script, "neigh replace %s lladdr 02:00:00:00:00:01 dev eth0\n", address)
	}
	for i := range maxHostCount {
		fmt.Fprintf(&script, "neigh replace 10.201.0.%[1]d lladdr 02:00:00:00:00:%02[1]x dev eth0\n", firstHostNumber+i)
	}
	n.runInNamespace(func() { runProgram(script.String(), "ip", "-batch", "-") })
}

func (n *Node) runInNamespace(call func()) {
	done := make(chan struct{})
	n.namespaceCalls <- func() { call(); close(done) }
	<-done
}

// GetAddresses returns the address of each node.
func GetAddresses(nodes ...*Node) []string {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.Address)
	}
	return addresses
}

// DropPackets silently drops packets from sources to destinations until heal is called.
func (c *Cluster) DropPackets(sources, destinations []string) (heal func()) {
	return c.installRules(formatDropRule(sources, destinations))
}

// Partition silently drops packets between left and right in both directions until heal is called.
func (c *Cluster) Partition(left, right []string) (heal func()) {
	return c.installRules(formatDropRule(left, right) + formatDropRule(right, left))
}

// Isolate partitions addresses from all nodes and clients.
func (c *Cluster) Isolate(addresses ...string) (heal func()) {
	return c.Partition(addresses, []string{"10.201.0.0/24"})
}

func formatDropRule(sources, destinations []string) string {
	return fmt.Sprintf("ip saddr { %s } ip daddr { %s } drop\n", strings.Join(sources, ","), strings.Join(destinations, ","))
}

func (c *Cluster) installRules(rules string) (remove func()) {
	table := fmt.Sprintf("fault%d", c.tableCount.Add(1))
	runProgram(fmt.Sprintf("table bridge %s {\nchain to_nodes {\ntype filter hook postrouting priority 0\n%[2]s}\n"+
		"chain to_clients {\ntype filter hook input priority 0\n%[2]s}\n}\n", table, rules), "nft", "-f", "-")
	return func() { runProgram("", "nft", "delete", "table", "bridge", table) }
}

// LimitIngress shapes the traffic to the node to rateKbps until heal is called.
func (n *Node) LimitIngress(rateKbps int) (heal func()) {
	runProgram("", "tc", "qdisc", "add", "dev", n.ID, "root", "tbf", "rate", fmt.Sprintf("%dkbit", rateKbps), "burst", "3k", "latency", "200ms")
	return func() { runProgram("", "tc", "qdisc", "del", "dev", n.ID, "root") }
}

// CreateShapedLink returns a dialer in a new namespace whose downlink has rateKbps and a queue of 200 ms.
func (c *Cluster) CreateShapedLink(rateKbps int) func(ctx context.Context, network, address string) (net.Conn, error) {
	hostNumber := firstHostNumber + maxHostCount - int(c.linkCount.Add(1))
	host := &Node{ID: fmt.Sprintf("viewer-%d", hostNumber), Address: fmt.Sprintf("10.201.0.%d", hostNumber), hostNumber: hostNumber}
	host.createNamespace()
	host.LimitIngress(rateKbps)
	var namespace *os.File
	var err error
	host.runInNamespace(func() { namespace, err = os.Open("/proc/thread-self/ns/net") })
	PanicOnError(err)
	return func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			runtime.LockOSThread() // The thread exits with this goroutine.
			PanicOnError(unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
			conn, err = new(net.Dialer).DialContext(ctx, network, address)
		}()
		<-done
		return conn, err
	}
}
