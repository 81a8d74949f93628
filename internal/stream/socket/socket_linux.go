package socket

import (
	"errors"
	"fmt"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

const (
	// viewerCongestionControl delivers two to three times the frames of cubic at 3% packet
	// loss. See journal/decisions/congestion-control.md.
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
		setPeerTimeout(descriptor, deadPeerTimeout))
}

func setPeerTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// countOutputBytes returns the bytes that the kernel has accepted since the connection began.
func (s *Socket) countOutputBytes() int64 { return s.raw.CountBlockingBytes() + s.WrittenBytes }

// CountUnsentBytes implements Control.
func (s *Socket) CountUnsentBytes(now time.Duration) (int, error) {
	unacknowledged, err := rawsocket.GetQueueLength(s.descriptor, unix.SIOCOUTQ)
	if err != nil || unacknowledged == 0 {
		return 0, err
	}
	err = s.updateTCPState(now)
	return min(s.tcp.UnsentBytes, unacknowledged), err
}

// tcpState is the part of TCP_INFO that a session uses. A write discards it.
type tcpState struct {
	readTime time.Duration
	// hasLeftSlowStart is false during a retransmission timeout, which may prove spurious.
	hasLeftSlowStart bool
	// allowsThinning is true while no loss is being repaired, and SACK would show the next.
	allowsThinning               bool
	segmentSize, sendWindowBytes int
	// countedBytes equals countOutputBytes, unless the host's own queue has dropped a packet. TCP_INFO
	// counts that as sent each time, which makes PendingBytes too large.
	countedBytes int64
	scheduler.TransportState
}

func newTCPState(now time.Duration, info *unix.TCPInfo) tcpState {
	const stateOpen, stateLoss, optionSACK = 0, 4, 2 // TCP_CA_Open, TCP_CA_Loss and TCPI_OPT_SACK
	unacknowledgedBytes := max(int(info.Bytes_sent-info.Bytes_retrans)-int(info.Bytes_acked), 0)
	heldBytes := min(int(info.Sacked*info.Snd_mss), unacknowledgedBytes)
	// A retransmission is no loss if the peer reported it as a duplicate.
	lossCount := info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
	state := tcpState{readTime: now, TransportState: scheduler.TransportState{
		PendingBytes: unacknowledgedBytes - heldBytes + int(info.Notsent_bytes),
		UnsentBytes:  int(info.Notsent_bytes), HeldBytes: heldBytes,
		WindowBytes: int(info.Snd_cwnd) * int(info.Snd_mss), MinRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
		RoundTrip:   time.Duration(info.Rtt) * time.Microsecond,
		PacketCount: info.Delivered + lossCount, LossCount: lossCount,
	}}
	state.hasLeftSlowStart = info.Snd_ssthresh < math.MaxInt32 && info.Ca_state != stateLoss
	state.allowsThinning = info.Ca_state == stateOpen && info.Sacked == 0 && info.Options&optionSACK != 0
	state.segmentSize, state.sendWindowBytes = max(int(info.Snd_mss), 1), min(state.WindowBytes, int(info.Snd_wnd))
	state.countedBytes = int64(info.Bytes_sent-info.Bytes_retrans) + int64(info.Notsent_bytes)
	return state
}

// updateTCPState reads TCP_INFO into s.tcp, once for all calls with the same now.
// unix.GetsockoptTCPInfo would allocate, and is not a raw system call (see package rawsocket).
func (s *Socket) updateTCPState(now time.Duration) error {
	if s.tcp.readTime == now {
		return nil
	}
	var info unix.TCPInfo
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return errno
	}
	s.tcp = newTCPState(now, &info)
	return nil
}

func setCongestionControl(descriptor int, name string) error {
	if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name); err != nil {
		return fmt.Errorf("--congestion-control %q is not usable (see sysctl net.ipv4.tcp_allowed_congestion_control): %w", name, err)
	}
	return nil
}
