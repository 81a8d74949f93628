package fanout

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// losslessCongestionControl keeps a weak link's queue from running empty, which
	// bbr does on purpose. See journal/congestion-control.md.
	losslessCongestionControl = "cubic"
	// A path with 1% loss delivers losslessSegmentCount segments in a row once in 150 times.
	losslessSegmentCount = 500
	// lossySegmentCount allows for retransmissions not yet reported as spurious.
	lossySegmentCount = 3
	// Within maxUnpacedRTTMicros cubic carries 8 Mbit/s even at 3% loss. Such a viewer starts
	// on cubic, because the pacing timers of bbr cost CPU.
	maxUnpacedRTTMicros = 10_000
)

// congestionSelector moves a weak viewer whose path has lost no packet to
// losslessCongestionControl, and back for good once it loses some.
type congestionSelector struct {
	isLossless, isFinal bool
	// reportedLossCount is the number of lost segments that pollLoss has reported.
	reportedLossCount uint32
}

// selectInitialAlgorithm takes a socket that has inherited losslessCongestionControl.
func (c *congestionSelector) selectInitialAlgorithm(descriptor int) {
	info, err := readTCPInfo(descriptor)
	if c.isLossless = err == nil && info.Min_rtt <= maxUnpacedRTTMicros; !c.isLossless {
		c.isFinal = setCongestionControl(descriptor, viewerCongestionControl) != nil
	}
}

// adaptAlgorithm leaves the algorithm unchanged if the system refuses the other.
func (c *congestionSelector) adaptAlgorithm(descriptor int) {
	if c.isFinal {
		return
	}
	info, err := readTCPInfo(descriptor)
	if err != nil {
		return
	}
	if name := c.selectAlgorithm(&info); name != "" && setCongestionControl(descriptor, name) != nil {
		c.isFinal = true
	}
}

// selectAlgorithm returns the algorithm to change to, or "".
func (c *congestionSelector) selectAlgorithm(info *unix.TCPInfo) string {
	c.isFinal = info.Total_retrans >= info.Dsack_dups+lossySegmentCount
	switch {
	case c.isFinal && c.isLossless:
		return viewerCongestionControl
	case !c.isLossless && info.Total_retrans <= info.Dsack_dups && info.Data_segs_out >= losslessSegmentCount:
		c.isLossless = true
		return losslessCongestionControl
	}
	return ""
}

// pollLoss reports whether the path has lost packets since the last report, and
// TCP's least round-trip time.
func (c *congestionSelector) pollLoss(descriptor int) (minRoundTrip time.Duration, hasLoss bool) {
	info, err := readTCPInfo(descriptor)
	if err != nil {
		return 0, false
	}
	return time.Duration(info.Min_rtt) * time.Microsecond, c.recordLosses(&info)
}

// recordLosses ignores a single retransmission, which may be a probe for a delayed
// acknowledgement that is not yet reported as spurious.
func (c *congestionSelector) recordLosses(info *unix.TCPInfo) (hasLoss bool) {
	lossCount := info.Total_retrans - min(info.Dsack_dups, info.Total_retrans)
	if hasLoss = info.Sacked > 0 && info.Lost > 0 || lossCount > c.reportedLossCount+1; hasLoss {
		c.reportedLossCount = lossCount
	}
	return hasLoss
}
