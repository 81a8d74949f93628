package fanout

import (
	"time"

	"tuvalo.example/spectator/internal/stream/scheduler"
)

// journal/congestion-control.md has the measurements behind these constants.
const (
	losslessCongestionControl = "cubic"
	// Within maxUnpacedRoundTrip cubic carries 8 Mbit/s even at 3% loss. Such a viewer starts
	// on cubic, because the pacing timers of bbr cost CPU.
	maxUnpacedRoundTrip = 10 * time.Millisecond
	// lossySegmentCount allows for retransmissions not yet reported as spurious.
	lossySegmentCount = 3
	// builtInCongestionControl is available to every process.
	builtInCongestionControl = "reno"
)

// congestionSelector records whether a connection is on losslessCongestionControl.
type congestionSelector struct{ isLossless bool }

// selectInitialAlgorithm takes a socket that has inherited losslessCongestionControl.
func (s *socket) selectInitialAlgorithm(now time.Duration) {
	c := &s.congestion
	if c.isLossless = s.updateTCPState(now) == nil && s.tcp.MinRoundTrip <= maxUnpacedRoundTrip; !c.isLossless {
		_ = setCongestionControl(s.descriptor, viewerCongestionControl)
	}
}

// adaptAlgorithm starts bbr anew if shouldRestart is true, or for the first time once a
// short path loses packets. It changes nothing if the system refuses bbr.
func (s *socket) adaptAlgorithm(shouldRestart bool) {
	if s.congestion.isLossless {
		shouldRestart = s.tcp.LossCount >= lossySegmentCount
	}
	if shouldRestart && setCongestionControl(s.descriptor, viewerCongestionControl) == nil {
		// Selecting the current algorithm has no effect.
		s.congestion.isLossless = false
		_ = setCongestionControl(s.descriptor, builtInCongestionControl)
		_ = setCongestionControl(s.descriptor, viewerCongestionControl)
	}
}

func (s *socket) readTransportState(now time.Duration) (scheduler.TransportState, error) {
	err := s.updateTCPState(now)
	state := s.tcp.TransportState
	state.PendingBytes += s.backlogBytes
	return state, err
}
