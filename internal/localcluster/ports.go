package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// Reserved ports lie below the ephemeral ranges of Linux and macOS, so no outgoing
// connection takes the port of a node that is down.
const (
	firstReservedPort      = 16384
	reservedPortCount      = 16384
	maxReservationAttempts = 1000
)

// reservePort finds a free TCP port and holds the UDP port of the same number,
// which keeps other local clusters from choosing it until the reservation is closed.
func reservePort() (port int, reservation io.Closer, err error) {
	for range maxReservationAttempts {
		address := Address{IP: "127.0.0.1", Port: firstReservedPort + rand.IntN(reservedPortCount)}
		if reservation, err = net.ListenPacket("udp", address.String()); err != nil {
			continue
		}
		var listener net.Listener
		if listener, err = net.Listen("tcp", address.String()); err == nil {
			listener.Close()
			return address.Port, reservation, nil
		}
		reservation.Close()
	}
	return 0, nil, fmt.Errorf("no free port after %d attempts: %w", maxReservationAttempts, err)
}
