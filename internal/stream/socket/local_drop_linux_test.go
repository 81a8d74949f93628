package socket

import (
	"errors"
	"net"
	"testing"

	"github.com/vishvananda/netlink"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestPacketsThatTheHostsQueueRefusesAreCounted(t *testing.T) {
	linktest.RunInEmptyNamespace(t, func() {
		testenv.Must(network.EnableLoopback(1500, network.Config{}))(t)
		s, _ := connectSocket(t, listenOnLoopback(t))
		testenv.RequireEqual(t, "LocalDropCount", testenv.Must(s.ReadTransportState(clock.Now()))(t).LocalDropCount, 0)

		// The queue holds no full segment.
		loopback := testenv.Must(net.InterfaceByName("lo"))(t)
		testenv.RequireNoError(t, netlink.QdiscAdd(&netlink.Tbf{
			QdiscAttrs: netlink.QdiscAttrs{LinkIndex: loopback.Index, Parent: netlink.HANDLE_ROOT},
			Rate:       100_000, Limit: 500, Buffer: netlink.Xmittime(100_000, 10_000),
		}))
		testenv.Must(s.Wire.Write(make([]byte, 3000)))(t)
		testenv.WaitUntil(t, testTimeout, func() error {
			if testenv.Must(s.ReadTransportState(clock.Now()))(t).LocalDropCount == 0 {
				return errors.New("LocalDropCount is 0")
			}
			return nil
		})
	})
}
