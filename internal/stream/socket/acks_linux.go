package socket

import (
	"net"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/ackfilter"
	"tuvalo.example/spectator/internal/netio/rawsocket"
)

const (
	// An armed flow's limits are renewed this often. The window of losslessCongestionControl only grows,
	// whereas bbr shrinks it without a loss.
	losslessRenewalInterval = 3 * time.Second
	pacedRenewalInterval    = time.Second
)

// ackThinning is a socket's use of an ackfilter.Filter.
type ackThinning struct {
	// flow is nil without one.
	flow *ackfilter.Flow
	// firstSequence is the TCP sequence number of the connection's first byte, if hasSequence.
	firstSequence uint32
	hasSequence   bool
	updateTime    time.Duration
}

func (s *Socket) addFlow(filter *ackfilter.Filter) {
	s.acks.flow = filter.AddFlow(s.raw.RemoteAddr().(*net.TCPAddr).AddrPort(), s.raw.LocalAddr().(*net.TCPAddr).AddrPort())
}

// StopAckFilter lets all acknowledgements pass for good. Close does too.
func (s *Socket) StopAckFilter() {
	if s.acks.flow != nil {
		s.acks.flow.Remove()
		s.acks = ackThinning{}
	}
}

// learnSequence succeeds if the peer has acknowledged all output.
func (s *Socket) learnSequence() {
	if s.acks.flow == nil {
		return
	}
	if queuedBytes, err := rawsocket.GetQueueLength(s.descriptor, unix.SIOCOUTQ); err != nil || queuedBytes > 0 {
		return
	}
	if sequence, ok := s.acks.flow.GetLastAck(); ok {
		s.acks.firstSequence, s.acks.hasSequence = sequence-uint32(s.countOutputBytes()), true
	}
}

// announceWrite tells the filter where the output ends, given the bytes that follow WrittenBytes.
func (s *Socket) announceWrite(pendingBytes int) {
	if s.acks.hasSequence {
		s.acks.flow.SetWriteEnd(s.acks.firstSequence + uint32(s.countOutputBytes()) + uint32(pendingBytes))
	}
}

// UpdateAckFilter thins the acknowledgements of a connection that is not recovering from a loss, and has no pacing limit
// for a short queue. It must be called a few times per second. maxHold bounds what the filter adds to
// TransportState.RoundTrip. It reports whether they are thinned.
func (s *Socket) UpdateAckFilter(now, maxHold time.Duration) (isArmed bool) {
	flow, interval := s.acks.flow, time.Duration(0) // a disarmed flow costs far more than the system call
	if flow == nil || s.congestion.maxPacingRate > 0 {
		return false
	}
	if isArmed = flow.IsArmed(); isArmed && s.congestion.isLossless {
		interval = losslessRenewalInterval
	} else if isArmed {
		interval = pacedRenewalInterval
	}
	if now-s.acks.updateTime < interval || s.updateTCPState(now) != nil {
		return isArmed
	}
	if s.acks.updateTime = now; !s.acks.hasSequence && s.tcp.PendingBytes == 0 {
		s.learnSequence()
		s.announceWrite(s.BacklogBytes)
	}
	if !s.acks.hasSequence || !s.tcp.allowsThinning {
		flow.Disarm()
		return false
	}
	flow.Arm(ackfilter.Limits{
		StrideBytes: s.tcp.sendWindowBytes / 2, MaxHold: min(s.tcp.RoundTrip, maxHold), MinRoundTrip: s.tcp.MinRoundTrip,
	})
	return true
}

func (s *Socket) disarmAckFilter() {
	if s.acks.flow != nil {
		s.acks.flow.Disarm()
	}
}
