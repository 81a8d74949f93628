package node

import (
	"context"
	"crypto/tls"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasClientDisconnected reports whether the kernel has received a FIN or RST on the public connection of the
// request that has ctx. net/http cancels ctx for the same reason, but concurrently with the handler.
func HasClientDisconnected(ctx context.Context) (hasDisconnected bool) {
	client, isPublic := ctx.Value(connectionKey{}).(*clientConnection)
	if !isPublic {
		return false
	}
	connection := client.socket
	if tlsConnection, ok := connection.(*tls.Conn); ok {
		connection = tlsConnection.NetConn()
	}
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			hasDisconnected = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
		})
	}
	return hasDisconnected || err != nil
}
