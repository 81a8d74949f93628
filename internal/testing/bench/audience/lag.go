package audience

import (
	"fmt"
	"time"
)

// A late poll delays acknowledgements, and gives all frames in a receive buffer the
// receive time of the last. It can only make frames look older, so it hides no
// violation. These limits mark the lag from which figures describe the load generator.
const (
	// Polls further apart than slowPollInterval for more than maxSlowShare of the
	// time would alone put the p99 frame age near its 100 ms target.
	slowPollInterval = 100 * time.Millisecond
	maxSlowShare     = 0.01
	// maxPollInterval is the strictest target for a freeze.
	maxPollInterval = 500 * time.Millisecond
)

// lagMeter detects that the load generator fell behind.
type lagMeter struct {
	totalTime, slowTime time.Duration
	longest, longestAt  time.Duration
}

func (m *lagMeter) addInterval(end, interval time.Duration) {
	single := lagMeter{totalTime: interval, longest: interval, longestAt: end}
	if interval > slowPollInterval {
		single.slowTime = interval
	}
	m.merge(&single)
}

func (m *lagMeter) merge(other *lagMeter) {
	m.totalTime += other.totalTime
	m.slowTime += other.slowTime
	if other.longest > m.longest {
		m.longest, m.longestAt = other.longest, other.longestAt
	}
}

func (m *lagMeter) checkLimits() error {
	slowShare := float64(m.slowTime) / float64(max(m.totalTime, 1))
	if slowShare <= maxSlowShare && m.longest <= maxPollInterval {
		return nil
	}
	return fmt.Errorf("fell behind: polls were over %v apart for %.1f%% of the time (limit %.0f%%), and %v apart at %v (limit %v)",
		slowPollInterval, 100*slowShare, 100*maxSlowShare,
		m.longest.Round(time.Millisecond), m.longestAt.Round(time.Millisecond), maxPollInterval)
}
