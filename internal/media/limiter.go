package media

import (
	"time"

	"tuvalo.example/spectator/protocol"
)

// RateLimiter applies a match's limits of frame rate and bitrate, with a burst of one second.
// The zero value is ready to use.
type RateLimiter struct {
	framesIdleAt, bytesIdleAt time.Duration
	isStarted                 bool
}

// ReserveFrame returns how long after now a frame of size bytes fits the limits.
func (l *RateLimiter) ReserveFrame(now time.Duration, size int) time.Duration {
	if !l.isStarted { // now may be negative
		l.framesIdleAt, l.bytesIdleAt, l.isStarted = now, now, true
	}
	l.framesIdleAt = max(l.framesIdleAt, now) + time.Second/protocol.MaxFrameRate
	l.bytesIdleAt = max(l.bytesIdleAt, now) + time.Duration(size)*8*time.Millisecond/protocol.MaxBitrateKbps
	return max(max(l.framesIdleAt, l.bytesIdleAt)-now-time.Second, 0)
}
