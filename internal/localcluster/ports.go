package localcluster

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"syscall"
)

// Reserved ports lie below the default ephemeral ranges of Linux and macOS, which they would otherwise deplete.
const (
	firstReservedPort      = 16384
	reservedPortCount      = 16384
	maxReservationAttempts = 1000
)

// reservePort holds a free TCP port that is not in excluded until the reservation is closed.
func reservePort(excluded map[int]bool) (port int, reservation io.Closer, err error) {
	for range maxReservationAttempts {
		port = firstReservedPort + rand.IntN(reservedPortCount)
		if excluded[port] {
			continue
		}
		reservation, err = bindPort(port)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return port, reservation, err
		}
	}
	return 0, nil, fmt.Errorf("no free port after %d attempts: %w", maxReservationAttempts, err)
}

// bindPort returns a socket that is bound and does not listen. The kernel then gives the port to no outgoing
// connection and no other reservation, whatever its ephemeral range is. SO_REUSEADDR follows the bind, so the
// bind is exclusive, but a node can still listen on the port.
func bindPort(port int) (io.Closer, error) {
	syscall.ForkLock.RLock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, fmt.Errorf("create a socket: %w", err)
	}
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	err = syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port})
	if err == nil {
		err = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("reserve port %d: %w", port, err), socket.Close())
	}
	return socket, nil
}
