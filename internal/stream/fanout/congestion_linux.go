package fanout

import "time"

const (
	// losslessCongestionControl keeps a weak link's queue from running empty, which
	// bbr does on purpose. See journal/congestion-control.md.
	losslessCongestionControl = "cubic"
	// A path with 1% loss delivers losslessSegmentCount segments in a row once in 150 times.
	losslessSegmentCount = 500
	// lossySegmentCount allows for retransmissions not yet reported as spurious.
	lossySegmentCount = 3
	// Within maxUnpacedRoundTrip cubic carries 8 Mbit/s even at 3% loss. Such a viewer starts
	// on cubic, because the pacing timers of bbr cost CPU.
	maxUnpacedRoundTrip = 10 * time.Millisecond
)

// congestionSelector moves a weak viewer whose path has lost no packet to
// losslessCongestionControl, and back for good once it loses some.
type congestionSelector struct {
	isLossless, isFinal bool
	// reportedLossCount is the number of lost segments that pollLoss has reported.
	reportedLossCount uint32
}

// selectInitialAlgorithm takes a socket that has inherited losslessCongestionControl.
func (s *socket) selectInitialAlgorithm(now time.Duration) {
	c := &s.congestion
	if c.isLossless = s.updateTCPState(now) == nil && s.tcp.minRoundTrip <= maxUnpacedRoundTrip; !c.isLossless {
		c.isFinal = setCongestionControl(s.descriptor, viewerCongestionControl) != nil
	}
}

// getMinRoundTrip returns TCP's least round-trip time at the last measurement, or 0.
func (s *socket) getMinRoundTrip() time.Duration { return s.tcp.minRoundTrip }

// adaptAlgorithm leaves the algorithm unchanged if the system refuses the other.
func (s *socket) adaptAlgorithm(now time.Duration) {
	if s.congestion.isFinal || s.updateTCPState(now) != nil {
		return
	}
	if name := s.congestion.selectAlgorithm(s.tcp); name != "" && setCongestionControl(s.descriptor, name) != nil {
		s.congestion.isFinal = true
	}
}

// selectAlgorithm returns the algorithm to change to, or "".
func (c *congestionSelector) selectAlgorithm(state tcpState) string {
	c.isFinal = state.lossCount >= lossySegmentCount
	switch {
	case c.isFinal && c.isLossless:
		return viewerCongestionControl
	case !c.isLossless && state.lossCount == 0 && state.sentSegmentCount >= losslessSegmentCount:
		c.isLossless = true
		return losslessCongestionControl
	}
	return ""
}

// pollLoss reports whether the path has lost packets since the last report, and
// TCP's least round-trip time.
func (s *socket) pollLoss(now time.Duration) (minRoundTrip time.Duration, hasLoss bool) {
	if s.updateTCPState(now) != nil {
		return 0, false
	}
	return s.tcp.minRoundTrip, s.congestion.recordLosses(s.tcp)
}

// recordLosses ignores a single retransmission, which may be a probe for a delayed
// acknowledgement that is not yet reported as spurious.
func (c *congestionSelector) recordLosses(state tcpState) (hasLoss bool) {
	if hasLoss = state.hasHole || state.lossCount > c.reportedLossCount+1; hasLoss {
		c.reportedLossCount = state.lossCount
	}
	return hasLoss
}
