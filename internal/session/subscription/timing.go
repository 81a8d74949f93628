package subscription

import "time"

// Timing holds the settings that differ between viewers and relays.
type Timing struct {
	// SilenceTimeout is the least silence that is a fault.
	SilenceTimeout time.Duration
	// HedgeDelay is how long a spare may take to replace the current connection before
	// a second one is dialed.
	HedgeDelay time.Duration
	// AnswerTimeout is how long a spare may take to report StateHealthy or to answer a probe.
	AnswerTimeout time.Duration
	// MaxBackoff is the longest delay between two dials during a fault.
	MaxBackoff   time.Duration
	PingInterval time.Duration
	// IsViewer marks a session that keeps a standby, and whose own link may be slower than the stream.
	IsViewer bool
}

// ViewerTiming suits links from fibre to 3G. HedgeDelay exceeds the handshake queue of a
// reconnection storm, so that hedging does not double the storm.
var ViewerTiming = &Timing{
	SilenceTimeout: 300 * time.Millisecond,
	HedgeDelay:     1100 * time.Millisecond,
	AnswerTimeout:  8 * time.Second,
	MaxBackoff:     3 * time.Second,
	PingInterval:   5 * time.Second,
	IsViewer:       true,
}

// RelayTiming suits links between nodes. A relay changes parent before its own
// subscribers notice.
var RelayTiming = &Timing{
	SilenceTimeout: 250 * time.Millisecond,
	HedgeDelay:     50 * time.Millisecond,
	AnswerTimeout:  1500 * time.Millisecond,
	MaxBackoff:     time.Second,
	PingInterval:   80 * time.Millisecond,
}
