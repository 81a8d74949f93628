package network

import (
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	nodePorts  PortBlock = 8 * PortBlockSize
	nodePort             = uint16(nodePorts) + 3
	publicPort           = uint16(nodePorts) + PortBlockSize
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect returns both ends of a TCP connection from client to port of server.
func connect(t *testing.T, client, server *Namespace, port uint16) (clientEnd, serverEnd net.Conn) {
	t.Helper()
	address := netip.AddrPortFrom(server.Address, port).String()
	var listener net.Listener
	requireNoError(t, server.Do(func() (err error) { listener, err = net.Listen("tcp", address); return err }))
	defer listener.Close()
	requireNoError(t, client.Do(func() (err error) { clientEnd, err = net.DialTimeout("tcp", address, 10*time.Second); return err }))
	serverEnd, err := listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { clientEnd.Close(); serverEnd.Close() })
	return clientEnd, serverEnd
}

// transferBytes sends size bytes and returns how many arrive within timeout.
func transferBytes(sender, receiver net.Conn, size int, timeout time.Duration) int {
	go func() { _, _ = sender.Write(make([]byte, size)) }()
	_ = receiver.SetReadDeadline(time.Now().Add(timeout))
	byteCount, _ := io.ReadFull(receiver, make([]byte, size))
	return byteCount
}

func requireUnimpaired(t *testing.T, description string, sender, receiver net.Conn) {
	t.Helper()
	const size = 4 << 20 // 80 s at the throttle's rate
	if byteCount := transferBytes(sender, receiver, size, 20*time.Second); byteCount != size {
		t.Errorf("%s: %d of %d bytes arrived", description, byteCount, size)
	}
}

// rerunIsolated runs the test again in an empty network namespace, and returns false in that process.
func rerunIsolated(t *testing.T) bool {
	if IsIsolated() {
		return false
	}
	testenv.RequireRoot(t)
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	requireNoError(t, IsolateCommand(command))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return true
}

func TestNamespaces(t *testing.T) {
	if rerunIsolated(t) {
		return
	}
	nodes, err := CreateNamespaces(make([]Config, 3))
	requireNoError(t, err)
	if _, err := CreateNamespaces(make([]Config, 1)); err == nil {
		t.Error("CreateNamespaces reconfigured a namespace that is in use")
	}
	t.Run("partition", func(t *testing.T) { testPartition(t, nodes[0], nodes[1], nodes[2]) })
	t.Run("process partition", func(t *testing.T) { testProcessPartition(t, nodes[0], nodes[1]) })
	t.Run("throttle", func(t *testing.T) { testThrottle(t, nodes[0], nodes[1]) })
	t.Run("sockets", func(t *testing.T) { testListSockets(t, nodes[2]) })
}

func testPartition(t *testing.T, target, peer, other *Namespace) {
	outboundTarget, outboundPeer := connect(t, target, peer, nodePort)
	inboundPeer, inboundTarget := connect(t, peer, target, nodePort)
	remove, err := target.Partition([]netip.Addr{peer.Address}, nodePorts, nil)
	requireNoError(t, err)
	for index, ends := range [][2]net.Conn{
		{outboundTarget, outboundPeer}, {outboundPeer, outboundTarget}, {inboundTarget, inboundPeer}, {inboundPeer, inboundTarget},
	} {
		if transferBytes(ends[0], ends[1], 1, 50*time.Millisecond) != 0 {
			t.Errorf("a byte crossed the partition in direction %d", index)
		}
	}
	sender, receiver := connect(t, other, target, nodePort)
	requireUnimpaired(t, "a node that is not a peer", sender, receiver)
	sender, receiver = connect(t, peer, target, publicPort)
	requireUnimpaired(t, "the public port", sender, receiver)
	if counters, err := remove(); err != nil || counters.DroppedPackets < 5 {
		t.Errorf("remove returned %+v, %v; expected at least 5 dropped packets", counters, err)
	}
	requireUnimpaired(t, "the same connection after the partition", outboundTarget, outboundPeer)
}

// runInGroup gives the sockets that function creates the group groupID.
func runInGroup(t *testing.T, groupID int, function func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	requireNoError(t, unix.Setfsgid(groupID))
	defer func() { requireNoError(t, unix.Setfsgid(os.Getegid())) }()
	function()
}

func testProcessPartition(t *testing.T, host, peer *Namespace) {
	const groupID = 77
	var outboundTarget, outboundPeer net.Conn
	runInGroup(t, groupID, func() { outboundTarget, outboundPeer = connect(t, host, peer, nodePort) })
	inboundPeer, inboundTarget := connect(t, peer, host, nodePort)
	neighbor, neighborPeer := connect(t, host, peer, nodePort)
	sockets := testenv.Must(host.ListSockets())(t)
	local := outboundTarget.LocalAddr().String()
	dialed := slices.IndexFunc(sockets, func(socket Socket) bool { return socket.Local.String() == local })
	process := &Process{Port: nodePort, GroupID: groupID}
	process.ListInodes = func() []uint32 { return []uint32{sockets[dialed].Inode} }
	remove := testenv.Must(host.Partition([]netip.Addr{peer.Address}, nodePorts, process))(t)
	for index, ends := range [][2]net.Conn{
		{outboundTarget, outboundPeer}, {outboundPeer, outboundTarget},
		{inboundTarget, inboundPeer}, {inboundPeer, inboundTarget},
	} {
		if transferBytes(ends[0], ends[1], 1, 50*time.Millisecond) != 0 {
			t.Errorf("a byte crossed the partition in direction %d", index)
		}
	}
	runInGroup(t, groupID, func() {
		err := host.Do(func() error {
			_, err := net.DialTimeout("tcp", netip.AddrPortFrom(peer.Address, nodePort).String(), 50*time.Millisecond)
			return err
		})
		testenv.RequireErrorContains(t, err, "timeout") // Without the filter, the closed port refuses.
	})
	requireUnimpaired(t, "a connection that another node of the host dialed", neighborPeer, neighbor)
	sender, receiver := connect(t, peer, host, nodePort+1)
	requireUnimpaired(t, "the port of another node of the host", sender, receiver)
	testenv.Must(remove())(t)
	requireUnimpaired(t, "the same connection after the partition", outboundTarget, outboundPeer)
}

func testThrottle(t *testing.T, target, peer *Namespace) {
	removeFirst, err := target.Throttle(100_000, peer.Address, nodePorts)
	requireNoError(t, err)
	started := time.Now()
	remove, err := target.Throttle(400, peer.Address, nodePorts)
	requireNoError(t, err)
	outboundTarget, outboundPeer := connect(t, target, peer, nodePort)
	inboundPeer, inboundTarget := connect(t, peer, target, nodePort)
	byteCount := transferBytes(outboundPeer, outboundTarget, 1<<20, 500*time.Millisecond) +
		transferBytes(inboundPeer, inboundTarget, 1<<20, 500*time.Millisecond)
	if limit := 2*nodeMTU + int(50_000*time.Since(started).Seconds()); byteCount == 0 || byteCount > limit {
		t.Errorf("%d bytes passed the throttle, expected between 1 and %d", byteCount, limit)
	}
	sender, receiver := connect(t, GetProcessNamespace(hubAddress), target, publicPort)
	requireUnimpaired(t, "the public port", sender, receiver)
	if counters, err := remove(); err != nil || counters.PassedBytes < uint64(byteCount) {
		t.Errorf("remove returned %+v, %v; expected at least %d bytes", counters, err, byteCount)
	}
	_, err = removeFirst()
	requireNoError(t, err)
	sender, receiver = connect(t, peer, target, nodePort)
	requireUnimpaired(t, "after the throttle", sender, receiver)
}

func testListSockets(t *testing.T, server *Namespace) {
	_, serverEnd := connect(t, GetProcessNamespace(hubAddress), server, publicPort)
	requireNoError(t, serverEnd.SetWriteDeadline(time.Now().Add(time.Second)))
	writtenBytes, _ := serverEnd.Write(make([]byte, 64<<20))
	requireNoError(t, serverEnd.Close())
	sockets, err := server.ListSockets()
	requireNoError(t, err)
	var memoryBytes uint64
	for _, socket := range sockets {
		if socket.Local == netip.AddrPortFrom(server.Address, publicPort) && !socket.IsEstablished {
			memoryBytes += socket.MemoryBytes
		}
	}
	if memoryBytes == 0 || memoryBytes < uint64(writtenBytes)/2 {
		t.Errorf("a closed socket with %d unread bytes is charged %d bytes", writtenBytes, memoryBytes)
	}
}
