package fanout

import (
	"errors"
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultDriver = DriverEpoll
	// viewerCongestionControl delivers two to three times the frames of cubic at 3% packet
	// loss. See journal/congestion-control.md.
	viewerCongestionControl = "bbr"
	// deadPeerTimeout closes a paused connection, which sends no Ack messages, once
	// its peer has stopped acknowledging TCP segments.
	deadPeerTimeout = 30 * time.Second
)

// limitSendQueue bounds only the unsent bytes. SO_SNDBUF would also bound the bytes
// in flight, and so the rate of a fast link with a long round trip.
func limitSendQueue(descriptor, maxUnsentBytes int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(deadPeerTimeout.Milliseconds())))
}

// countUnsentBytes returns how many of the last bytes written the kernel may still
// transmit: those never sent, and after a packet loss all unacknowledged ones.
func countUnsentBytes(descriptor int) (int, error) {
	unacknowledged, err := unix.IoctlGetUint32(descriptor, unix.SIOCOUTQ)
	if err != nil || unacknowledged == 0 {
		return 0, err
	}
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Lost > 0 {
		return int(unacknowledged), err
	}
	return int(info.Notsent_bytes), nil
}

func setCongestionControl(descriptor int, name string) error {
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
		return fmt.Errorf("--congestion-control %q is not usable (see sysctl net.ipv4.tcp_allowed_congestion_control): %w", name, err)
	}
	return nil
}
