package socket

import (
	"math"
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/netio/rawsocket"
	"tuvalo.example/spectator/internal/stream/scheduler"
)

// journal/decisions/wan-capacity.md, congestion-control.md and driving-tcp.md have the measurements behind these constants.
const (
	// losslessCongestionControl needs no pacing timers. It stays in slow start until the first
	// loss, and the kernel builds larger offload packets there. Every process may select it.
	losslessCongestionControl = "reno"
	// fallbackCongestionControl replaces viewerCongestionControl where the system refuses that.
	fallbackCongestionControl = "cubic"
	// Beyond maxUnpacedRoundTrip, the window that the first loss halves recovers too slowly.
	maxUnpacedRoundTrip = 60 * time.Millisecond
	// Under a pacing limit, offload packets have at least about the size that the kernel chooses by default.
	minBurstTime         = time.Millisecond
	minBurstSegmentCount = 2
	// A limit that changes by less than pacingRateTolerance is not worth a system call.
	pacingRateTolerance = 1.0 / 16
)

// congestionSelector records how a connection's TCP is set.
type congestionSelector struct {
	// isLossless is true on losslessCongestionControl.
	isLossless    bool
	maxPacingRate float64
	burstTime     time.Duration
}

// selectInitialAlgorithm takes a socket that has inherited losslessCongestionControl.
func (s *Socket) selectInitialAlgorithm(now time.Duration) {
	if s.congestion.isLossless = s.updateTCPState(now) == nil && s.tcp.MinRoundTrip <= maxUnpacedRoundTrip; !s.congestion.isLossless {
		s.startPacing()
	}
}

// startPacing ends losslessCongestionControl for good.
func (s *Socket) startPacing() {
	if s.congestion.isLossless = false; setCongestionControl(s.descriptor, viewerCongestionControl) != nil {
		_ = setCongestionControl(s.descriptor, fallbackCongestionControl)
	}
}

// ControlTransport also starts bbr at a connection's first loss.
func (s *Socket) ControlTransport(control scheduler.TransportControl) {
	s.limitPacingRate(control.MaxPacingRate, control.BurstTime)
	switch {
	case s.congestion.isLossless:
		if s.tcp.hasLeftSlowStart {
			s.startPacing()
		}
	case control.ShouldRestart && setCongestionControl(s.descriptor, viewerCongestionControl) == nil:
		// Selecting the current algorithm has no effect.
		_ = setCongestionControl(s.descriptor, losslessCongestionControl)
		_ = setCongestionControl(s.descriptor, viewerCongestionControl)
	}
}

// limitPacingRate takes bytes per second, or 0 for no limit. TCP paces only between offload
// packets, which deploy/sysctl.conf lets grow beyond a short queue, so it limits their size too.
func (s *Socket) limitPacingRate(byteRate float64, burstTime time.Duration) {
	if math.Abs(byteRate-s.congestion.maxPacingRate) <= pacingRateTolerance*byteRate && burstTime == s.congestion.burstTime {
		return
	}
	limit, burstSize := uint64(math.MaxUint64), 0
	if byteRate > 0 {
		s.disarmAckFilter()
		segmentCount := max(int(byteRate*max(burstTime, minBurstTime).Seconds())/s.tcp.segmentSize, minBurstSegmentCount)
		limit, burstSize = uint64(byteRate), segmentCount*s.tcp.segmentSize
	}
	s.congestion.maxPacingRate, s.congestion.burstTime = byteRate, burstTime
	s.raw.SetBurstSize(burstSize)
	// It fails only for a closed socket, and then the next write does too.
	_ = unix.SetsockoptUint64(s.descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, limit)
}

// ReadTransportState implements Control.
func (s *Socket) ReadTransportState(now time.Duration) (scheduler.TransportState, error) {
	err := s.updateTCPState(now)
	state := s.tcp.TransportState
	droppedBytes := s.tcp.countedBytes - s.countOutputBytes()
	if err == nil && droppedBytes > 0 {
		state.LocalDropCount = uint32(droppedBytes / int64(s.tcp.segmentSize))
	}
	if err == nil && state.PendingBytes > 0 && droppedBytes != 0 {
		var queuedBytes int
		queuedBytes, err = rawsocket.GetQueueLength(s.descriptor, unix.SIOCOUTQ)
		state.PendingBytes = min(state.PendingBytes, queuedBytes)
	}
	state.PendingBytes += s.BacklogBytes
	return state, err
}
