package network

import (
	"maps"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// An XDP program runs on the core that polls the device, and so does TCP unless packets are steered.
func TestReceiveCoresPollTheDevice(t *testing.T) {
	if rerunIsolated(t) {
		return
	}
	var allowed unix.CPUSet
	requireNoError(t, unix.SchedGetaffinity(0, &allowed))
	cores := slices.DeleteFunc(listOnlineCores(), func(core int) bool { return !allowed.IsSet(core) })
	slices.Sort(cores)
	// The sender may run on the other cores too.
	configs := []Config{{ReceiveCores: cores[:1]}, {ReceiveCores: cores[max(len(cores)-2, 0):]}}
	for index := range configs {
		configs[index].PollInterval = time.Millisecond
	}
	nodes, err := CreateNamespaces(configs)
	requireNoError(t, err)
	for index, node := range nodes {
		const connectionCount = 64 // They all hash to one of two queues once in 2^63 runs.
		usedCores := map[int]bool{}
		for range connectionCount {
			clientEnd, serverEnd := connect(t, GetProcessNamespace(hubAddress), node, publicPort)
			if transferBytes(clientEnd, serverEnd, 1, 20*time.Second) != 1 {
				t.Fatal("a byte did not arrive")
			}
			usedCores[getIncomingCore(t, serverEnd)] = true
		}
		if actual, expected := slices.Sorted(maps.Keys(usedCores)), configs[index].ReceiveCores; !slices.Equal(actual, expected) {
			t.Errorf("cores %v received packets; expected %v", actual, expected)
		}
	}
}

func getIncomingCore(t *testing.T, connection net.Conn) (core int) {
	raw, err := connection.(*net.TCPConn).SyscallConn()
	requireNoError(t, err)
	requireNoError(t, raw.Control(func(descriptor uintptr) {
		core, err = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_INCOMING_CPU)
	}))
	requireNoError(t, err)
	return core
}
