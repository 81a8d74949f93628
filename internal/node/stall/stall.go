// Package stall detects that this process did not run, so that it does not take its own
// suspension for a peer's silence.
package stall

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

const (
	// GracePeriod is the time that a resumed process gets to read the input that waited for
	// it. A timer that is later than this reveals a stall.
	GracePeriod = protocol.HeartbeatInterval
	// maxConsecutiveCount bounds the stalls in a row that get a grace period, so that a process
	// whose timers are always late, such as a hidden browser tab, still detects a dead peer.
	maxConsecutiveCount = 3
)

// Detector belongs to one state machine. Its zero value has seen no stall.
type Detector struct {
	graceEnd         time.Duration
	resumedAt        time.Duration
	consecutiveCount int
}

// Observe must precede the machine's timeout checks. dueAt is when the machine should have
// been called at the latest, such as its previous deadline.
func (d *Detector) Observe(now, dueAt time.Duration) {
	if dueAt = max(dueAt, d.resumedAt); now-dueAt <= GracePeriod {
		return
	}
	if dueAt > d.resumedAt+GracePeriod {
		d.consecutiveCount = 0
	}
	if d.resumedAt = now; d.consecutiveCount < maxConsecutiveCount {
		d.graceEnd = now + GracePeriod
		d.consecutiveCount++
	}
}

// ExtendDeadline returns deadline, or the end of the latest grace period if that is later.
func (d *Detector) ExtendDeadline(deadline time.Duration) time.Duration {
	return max(deadline, d.graceEnd)
}
