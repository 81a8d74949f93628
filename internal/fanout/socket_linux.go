package fanout

import (
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/rawsocket"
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
func countUnsentBytes(descriptor int) (unsent, unacknowledged int, err error) {
	unacknowledged, err = rawsocket.GetQueueLength(descriptor, unix.SIOCOUTQ)
	if err != nil || unacknowledged == 0 {
		return 0, 0, err
	}
	info, err := readTCPInfo(descriptor)
	if err != nil || info.Lost > 0 {
		return unacknowledged, unacknowledged, err
	}
	return int(info.Notsent_bytes), unacknowledged, nil
}

// readTCPInfo is unix.GetsockoptTCPInfo without its allocation, and as a raw system call
// for the reason that package rawsocket gives.
func readTCPInfo(descriptor int) (info unix.TCPInfo, err error) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return info, errno
	}
	return info, nil
}

func setCongestionControl(descriptor int, name string) error {
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
		return fmt.Errorf("--congestion-control %q is not usable (see sysctl net.ipv4.tcp_allowed_congestion_control): %w", name, err)
	}
	return nil
}
