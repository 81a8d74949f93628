package socket

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/bench/network"
	"tuvalo.example/spectator/internal/testing/linktest"
	"tuvalo.example/spectator/internal/testing/testenv"
)

func setSysctl(t *testing.T, name, value string) {
	testenv.RequireNoError(t, os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0))
}

func readTCPInfo(t *testing.T, connection *net.TCPConn) (info *unix.TCPInfo) {
	testenv.RequireNoError(t, controlDescriptor(connection, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	}))
	return info
}

// connectFiltered returns a polled socket whose handshake has written before and after PrepareForViewer.
// The loopback device is that of the test's own namespace.
func connectFiltered(t *testing.T, host string) (*Socket, *net.TCPConn) {
	testenv.Must(network.EnableLoopback(1500, network.Config{}))(t)
	setSysctl(t, "tcp_slow_start_after_idle", "0")
	options := adaptiveOptions
	options.AckFilter = testenv.Must(ackfilter.Attach("lo", 16))(t)
	t.Cleanup(options.AckFilter.Close)
	listener := testenv.Must(net.ListenTCP("tcp", nil))(t) // on which IPv4 addresses are mapped to IPv6
	defer listener.Close()
	testenv.RequireNoError(t, ConfigureListener(listener, options))
	client := testenv.Must(net.DialTCP("tcp", nil, &net.TCPAddr{IP: net.ParseIP(host), Port: listener.Addr().(*net.TCPAddr).Port}))(t)
	t.Cleanup(func() { _ = client.Close() })
	testenv.RequireNoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
	s := testenv.Must(New(clock.Now(), testenv.Must(listener.Accept())(t), options))(t)
	t.Cleanup(s.Close)

	s.WritePlaintext([]byte("hello"))
	testenv.Must(io.ReadFull(client, make([]byte, 5)))(t)
	testenv.Must(client.Write([]byte("request")))(t)
	testenv.Must(io.ReadFull(s.Plaintext, make([]byte, 7)))(t)
	waitForAcks(t, s)
	s.PrepareForViewer()
	s.WritePlaintext([]byte("accept"))
	testenv.Must(io.ReadFull(client, make([]byte, 6)))(t)
	testenv.Must(s.EnablePolling())(t)
	s.BeginBatch(new([]byte))
	return s, client
}

func waitForAcks(t *testing.T, s *Socket) {
	testenv.WaitUntil(t, testTimeout, func() error {
		if queuedBytes := testenv.Must(rawsocket.GetQueueLength(s.descriptor, unix.SIOCOUTQ))(t); queuedBytes > 0 {
			return fmt.Errorf("%d bytes are not acknowledged", queuedBytes)
		}
		return nil
	})
}

func TestFilteredConnectionDeliversEverythingWithFewerAcks(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		for _, timestamps := range []string{"0", "1"} {
			t.Run(host+"_timestamps_"+timestamps, func(t *testing.T) {
				linktest.RunInEmptyNamespace(t, func() {
					setSysctl(t, "tcp_timestamps", timestamps)
					s, client := connectFiltered(t, host)
					// Each burst is a packet of its own, as on a real link.
					s.raw.SetBurstSize(3000)
					data, received := bytes.Repeat([]byte("0123456789"), 3000), make([]byte, 30_000)
					testenv.WaitUntil(t, testTimeout, func() error {
						s.WritePlaintext(data)
						testenv.RequireEqual(t, "bytes written", testenv.Must(s.Flush())(t), len(data))
						testenv.Must(io.ReadFull(client, received))(t)
						testenv.RequireEqual(t, "the data is intact", bytes.Equal(received, data), true)
						waitForAcks(t, s)
						lastAck, _ := s.acks.flow.GetLastAck()
						testenv.RequireEqual(t, "the last acknowledgement", lastAck,
							s.acks.firstSequence+uint32(len("helloaccept"))+uint32(s.WrittenBytes))
						s.acks.updateTime = -time.Hour
						s.UpdateAckFilter(clock.Now(), time.Second)
						testenv.RequireEqual(t, "the bytes that TCP_INFO counts", s.tcp.countedBytes, s.countOutputBytes())
						s.acks.flow.Arm(ackfilter.Limits{StrideBytes: s.tcp.sendWindowBytes / 2, MaxHold: time.Second}) // loopback has no round trip
						server := testenv.Must(unix.GetsockoptTCPInfo(s.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO))(t)
						if sentCount := readTCPInfo(t, client).Segs_out; sentCount < server.Segs_in+20 {
							return fmt.Errorf("%d of the client's %d segments arrived; expected 20 fewer", server.Segs_in, sentCount)
						}
						return nil
					})
				})
			})
		}
	}
}

func TestFilterIsArmedOnlyWithSACKAndWithoutAPacingLimit(t *testing.T) {
	for _, sack := range []string{"0", "1"} {
		t.Run("sack_"+sack, func(t *testing.T) {
			linktest.RunInEmptyNamespace(t, func() {
				setSysctl(t, "tcp_sack", sack)
				s, _ := connectFiltered(t, "127.0.0.1")
				waitForAcks(t, s)
				s.acks.hasSequence = false // as after a request that overtook the acknowledgements
				now := clock.Now() + time.Hour
				testenv.RequireEqual(t, "UpdateAckFilter", s.UpdateAckFilter(now, time.Second), sack == "1")
				testenv.RequireEqual(t, "IsArmed", s.acks.flow.IsArmed(), sack == "1")
				s.limitPacingRate(100_000, 0)
				testenv.RequireEqual(t, "UpdateAckFilter with a pacing limit", s.UpdateAckFilter(now+time.Hour, time.Second), false)
				testenv.RequireEqual(t, "IsArmed with a pacing limit", s.acks.flow.IsArmed(), false)
			})
		})
	}
}
