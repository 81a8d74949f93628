package fanout

import (
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

// journal/wan-capacity.md and journal/congestion-control.md have the measurements behind these constants.
const (
	// losslessCongestionControl needs no pacing timers. It stays in slow start until the first
	// loss, and the kernel builds larger offload packets there. Every process may select it.
	losslessCongestionControl = "reno"
	// fallbackCongestionControl replaces viewerCongestionControl where the system refuses that.
	fallbackCongestionControl = "cubic"
	// Beyond maxUnpacedRoundTrip, the window that the first loss halves recovers too slowly.
	maxUnpacedRoundTrip = 60 * time.Millisecond
	// A path that loses more than maxBurstLossRatio of its packets may have a queue that is
	// shorter than the offload packets which deploy/sysctl.conf allows.
	maxBurstLossRatio    = 0.02
	minBurstSegmentCount = 2
)

// congestionSelector records whether a connection is on losslessCongestionControl.
type congestionSelector struct{ isLossless bool }

// selectInitialAlgorithm takes a socket that has inherited losslessCongestionControl.
func (s *socket) selectInitialAlgorithm(now time.Duration) {
	if s.congestion.isLossless = s.updateTCPState(now) == nil && s.tcp.MinRoundTrip <= maxUnpacedRoundTrip; !s.congestion.isLossless {
		s.startPacing()
	}
}

// startPacing ends losslessCongestionControl for good.
func (s *socket) startPacing() {
	if s.congestion.isLossless = false; setCongestionControl(s.descriptor, viewerCongestionControl) != nil {
		_ = setCongestionControl(s.descriptor, fallbackCongestionControl)
	}
}

// adaptAlgorithm starts bbr at a connection's first loss, and anew if shouldRestart is true.
// It also limits the bursts on a lossy path. It must follow readTransportState.
func (s *socket) adaptAlgorithm(shouldRestart bool) {
	s.raw.SetBurstSize(s.tcp.selectBurstSize())
	switch {
	case s.congestion.isLossless:
		if s.tcp.hasLeftSlowStart {
			s.startPacing()
		}
	case shouldRestart && setCongestionControl(s.descriptor, viewerCongestionControl) == nil:
		// Selecting the current algorithm has no effect.
		_ = setCongestionControl(s.descriptor, losslessCongestionControl)
		_ = setCongestionControl(s.descriptor, viewerCongestionControl)
	}
}

// selectBurstSize returns 0 for no limit.
func (t *tcpState) selectBurstSize() int {
	if float64(t.LossCount) > maxBurstLossRatio*float64(t.PacketCount) {
		return t.pacedBurstSize
	}
	return 0
}

func (s *socket) readTransportState(now time.Duration) (scheduler.TransportState, error) {
	err := s.updateTCPState(now)
	state := s.tcp.TransportState
	if err == nil && state.PendingBytes > 0 {
		// TCP_INFO counts a packet as sent each time that the host's own queue drops it.
		var queuedBytes int
		queuedBytes, err = rawsocket.GetQueueLength(s.descriptor, unix.SIOCOUTQ)
		state.PendingBytes = min(state.PendingBytes, queuedBytes)
	}
	state.PendingBytes += s.backlogBytes
	return state, err
}
