package utilization

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"
	"testing/fstest"
	"time"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestProbesSkipADeadPeerAndKeepTheirOrder(t *testing.T) {
	var listeners []net.Listener
	var addresses []netip.AddrPort
	for range 2 {
		listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().(*net.TCPAddr).AddrPort())
	}
	defer listeners[0].Close()
	testenv.RequireNoError(t, listeners[1].Close())
	var prober Prober
	defer prober.Close()
	prober.SetPeers(addresses)
	var samples []UplinkSample
	for index := range 6 {
		now := time.Duration(index) * ProbeInterval
		prober.Send(UplinkSample{SentAt: now, SentBytes: int64(index)})
		testenv.WaitUntil(t, 10*time.Second, func() error {
			if prober.Collect(now, func(sample UplinkSample) { samples = append(samples, sample) }); len(prober.pending) > 0 {
				return errors.New("a probe is pending")
			}
			return nil
		})
	}
	if len(samples) != 5 || samples[0].SentBytes != 1 || samples[4].SentBytes != 5 || prober.peers[0].minRoundTrip >= probeTimeout {
		t.Errorf("samples = %+v with a least round trip of %v, expected all but the first, which went to the dead peer", samples, prober.peers[0].minRoundTrip)
	}
}

func TestOnlyPhysicalDevicesWithAKnownSpeedBoundTheUplink(t *testing.T) {
	for speed, expected := range map[string]int{"25000\n": 35_000, "-1\n": 0} {
		directory := t.TempDir()
		testenv.RequireNoError(t, os.CopyFS(directory, fstest.MapFS{
			"eth0/device": {}, "eth0/speed": {Data: []byte("10000\n")},
			"eth1/device": {}, "eth1/speed": {Data: []byte(speed)},
			"eth2/device": {}, "eth2/operstate": {Data: []byte("down\n")},
			"veth0/speed": {Data: []byte("10000\n")},
		}))
		if actual := sumDeviceSpeeds(directory); actual != expected {
			t.Errorf("total with a device of speed %q = %d, expected %d", speed, actual, expected)
		}
	}
}
