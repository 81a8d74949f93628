package objectstore

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/testing/testenv"
)

func TestKernelClosesAConnectionWhoseDataIsNotAcknowledged(t *testing.T) {
	listener := testenv.Must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer listener.Close()
	connection := testenv.Must(dialer.DialContext(t.Context(), "tcp", listener.Addr().String()))(t)
	defer connection.Close()
	testenv.RequireNoError(t, testenv.Must(connection.(*net.TCPConn).SyscallConn())(t).Control(func(descriptor uintptr) {
		millis, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		if timeout := time.Duration(millis) * time.Millisecond; timeout != stallTimeout {
			t.Errorf("TCP_USER_TIMEOUT is %v with error %v, expected %v", timeout, err, stallTimeout)
		}
	}))
}
