package socket

import (
	"io"
	"math"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/stream/scheduler"
	"tuvalo.example/spectator/internal/testing/bench/kernellink"
	"tuvalo.example/spectator/internal/testing/bench/link"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestTransportStateOmitsSelectiveAcksAndSpuriousRetransmissions(t *testing.T) {
	info := unix.TCPInfo{
		Bytes_sent: 107_000, Bytes_retrans: 7000, Bytes_acked: 80_000, Sacked: 12, Notsent_bytes: 500,
		Snd_mss: 1000, Snd_cwnd: 10, Min_rtt: 30_000, Delivered: 104, Total_retrans: 7, Dsack_dups: 4,
	}
	testenv.RequireEqual(t, "state", newTCPState(0, &info).TransportState, scheduler.TransportState{
		PendingBytes: 8500, UnsentBytes: 500, HeldBytes: 12_000, WindowBytes: 10_000, PacketCount: 107, LossCount: 3, MinRoundTrip: 30 * time.Millisecond,
	})
}

var adaptiveOptions = Options{MaxUnsentBytes: 100_000, AdaptsCongestionControl: true}

// transferThroughLink returns a viewer socket's algorithm before and after it has sent 70 segments.
func transferThroughLink(t *testing.T, config kernellink.Config) (algorithms [2]string) {
	const byteCount = 100_000
	listener := listenOnLoopback(t)
	linktest.ShapePorts(t, config, listener.Addr().(*net.TCPAddr).Port)
	s, client := connectSocket(t, listener)
	getAlgorithm := func() string {
		return testenv.Must(unix.GetsockoptString(s.descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION))(t)
	}

	initial := getAlgorithm()
	go func() { _, _ = s.Wire.Write(make([]byte, byteCount)) }() // a failure ends the read
	testenv.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	testenv.Must(io.CopyN(io.Discard, client, byteCount))(t)
	testenv.Must(s.ReadTransportState(clock.Now()))(t)
	s.ControlTransport(scheduler.TransportControl{ShouldRestart: true})
	return [2]string{initial, getAlgorithm()}
}

func TestOnlyNearbyViewersWithoutLossAreUnpaced(t *testing.T) {
	const rateKbps, near, far = 10_000, maxUnpacedRoundTrip / 10, maxUnpacedRoundTrip * 5 / 4
	for name, test := range map[string]struct {
		profile  link.Profile
		expected [2]string
	}{
		"near":        {link.NewConstant(rateKbps, near, time.Second), [2]string{"reno", "reno"}},
		"short_queue": {link.NewConstant(rateKbps, near, near), [2]string{"reno", "bbr"}},
		"far":         {link.NewConstant(rateKbps, far, time.Second), [2]string{"bbr", "bbr"}},
	} {
		t.Run(name, func(t *testing.T) {
			linktest.RunIsolated(t, func() {
				testenv.RequireEqual(t, "algorithms", transferThroughLink(t, kernellink.Config{Profile: test.profile}), test.expected)
			})
		})
	}
}

func TestPacingLimitReachesTheKernelAndIsLifted(t *testing.T) {
	s, _ := connectSocket(t, listenOnLoopback(t))
	for _, test := range []struct {
		byteRate float64
		expected uint64
	}{{200_000, 200_000}, {205_000, 200_000}, {100_000, 100_000}, {0, math.MaxUint64}} {
		testenv.Must(s.ReadTransportState(clock.Now()))(t)
		s.ControlTransport(scheduler.TransportControl{MaxPacingRate: test.byteRate})
		info := testenv.Must(unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO))(t)
		testenv.RequireEqual(t, "tcpi_max_pacing_rate", info.Max_pacing_rate, test.expected)
	}
}

const testTimeout = 20 * time.Second

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	t.Cleanup(func() { _ = listener.Close() })
	testenv.RequireNoError(t, ConfigureListener(listener, adaptiveOptions))
	return listener
}

// connectSocket returns both ends of a new connection to listener.
func connectSocket(t *testing.T, listener *net.TCPListener) (server *Socket, client net.Conn) {
	client = testenv.Must(net.DialTimeout("tcp", listener.Addr().String(), testTimeout))(t)
	t.Cleanup(func() { _ = client.Close() })
	server = testenv.Must(New(clock.Now(), testenv.Must(listener.Accept())(t), adaptiveOptions))(t)
	t.Cleanup(server.Close)
	return server, client
}
