package listener

import (
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/node"
	"tuvalo.example/spectator/internal/node/clock"
	"tuvalo.example/spectator/internal/testing/testenv"
)

// The kernel resets a connection whose receive window has been closed for TCP_USER_TIMEOUT.
func TestDownloadMayPauseForLongerThanASubscriber(t *testing.T) {
	server := NewServer(Environment{
		Logger: slog.New(slog.DiscardHandler), CoreCount: 1, ReadClock: clock.Now,
		GetQueueDelay: func() time.Duration { return 0 }, CountSpareDescriptors: func() int { return 1 },
	})
	tcpListener := testenv.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	defer tcpListener.Close()
	client := testenv.Must(net.DialTCP("tcp", nil, tcpListener.Addr().(*net.TCPAddr)))(t)
	defer client.Close()
	testenv.Must(io.WriteString(client, "GET /v1/matches/final/recording.mp4 HTTP/1.1\r\n"))(t)
	connection := testenv.Must(tcpListener.AcceptTCP())(t)
	defer connection.Close()

	server.HTTP.Open(tcpListener.Addr())
	go server.runHandshake(connection, &Config{IsPublic: true})
	testenv.Must(server.HTTP.Accept())(t)
	testenv.RequireNoError(t, testenv.Must(connection.SyscallConn())(t).Control(func(descriptor uintptr) {
		timeoutMillis, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if timeout := time.Duration(timeoutMillis) * time.Millisecond; err != nil || timeout != node.WriteStallTimeout {
			t.Errorf("TCP_USER_TIMEOUT is %v with error %v; expected %v", timeout, err, node.WriteStallTimeout)
		}
	}))
}
