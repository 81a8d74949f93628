package objectstore

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// setStallTimeout makes the kernel close a connection whose data or keep-alive probes are unacknowledged for stallTimeout.
func setStallTimeout(_, _ string, connection syscall.RawConn) (optionError error) {
	err := connection.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stallTimeout.Milliseconds()))
	})
	return errors.Join(err, optionError)
}
