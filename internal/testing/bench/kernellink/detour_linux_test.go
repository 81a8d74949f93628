package kernellink

import (
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/testenv"
)

const (
	nodePorts  network.PortBlock = 8 * network.PortBlockSize
	nodePort                     = uint16(nodePorts) + 3
	publicPort                   = uint16(nodePorts) + network.PortBlockSize
)

// dialEchoServer starts an echo server on port of server, and connects to it from client.
func dialEchoServer(t *testing.T, client, server *network.Namespace, port uint16) (connection net.Conn) {
	t.Helper()
	address := netip.AddrPortFrom(server.Address, port).String()
	var listener net.Listener
	testenv.RequireNoError(t, server.Do(func() (err error) { listener, err = net.Listen("tcp", address); return err }))
	defer listener.Close()
	testenv.RequireNoError(t, client.Do(func() (err error) { connection, err = net.Dial("tcp", address); return err }))
	accepted := testenv.Must(listener.Accept())(t)
	t.Cleanup(func() { connection.Close(); accepted.Close() })
	go func() { _, _ = io.Copy(accepted, accepted) }()
	return connection
}

func measureEcho(t *testing.T, connection net.Conn, size int) time.Duration {
	t.Helper()
	start := time.Now()
	testenv.RequireNoError(t, connection.SetDeadline(start.Add(30*time.Second)))
	go func() { _, _ = connection.Write(make([]byte, size)) }()
	testenv.Must(io.ReadFull(connection, make([]byte, size)))(t)
	return time.Since(start)
}

func TestDetourCarriesOnlyItsTraffic(t *testing.T) {
	if !network.IsIsolated() {
		testenv.RequireRoot(t)
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestDetourCarriesOnlyItsTraffic$")
		testenv.RequireNoError(t, network.IsolateCommand(command))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	nodes := testenv.Must(network.CreateNamespaces(make([]network.Config, 2)))(t)
	target, peer, start := nodes[0], nodes[1], time.Now()
	inbound, outbound := dialEchoServer(t, peer, target, nodePort), dialEchoServer(t, target, peer, nodePort)
	public := dialEchoServer(t, peer, target, publicPort)
	const smallSize, largeSize, minDuration = 20_000, 4 << 20, 95 * time.Millisecond
	for _, test := range []struct {
		detour           Detour
		selected, spared []net.Conn
	}{
		{Detour{Profile: link.NewConstant(1e6, 100*time.Millisecond, 100*time.Millisecond)}, []net.Conn{inbound, outbound}, []net.Conn{public}},
		{Detour{Profile: link.NewConstant(1600, 0, 200*time.Millisecond), IsPublic: true}, []net.Conn{public}, []net.Conn{inbound, outbound}},
	} {
		test.detour.Namespace, test.detour.Ports = target, nodePorts
		remove := testenv.Must(test.detour.Start(func() time.Duration { return time.Since(start) }))(t)
		for index, connection := range test.selected {
			if duration := measureEcho(t, connection, smallSize); duration < minDuration {
				t.Errorf("IsPublic %t: the echo on connection %d took only %v", test.detour.IsPublic, index, duration)
			}
		}
		for _, connection := range test.spared {
			measureEcho(t, connection, largeSize)
		}
		counters, _ := remove() // The error of a line that fell behind does not affect the counters.
		for _, connection := range test.selected {
			measureEcho(t, connection, smallSize)
		}
		if counters.PassedBytes < smallSize || counters.PassedBytes >= largeSize {
			t.Errorf("IsPublic %t: %d bytes passed the detour", test.detour.IsPublic, counters.PassedBytes)
		}
	}
}
