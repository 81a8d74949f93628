// Package clock is the process's monotonic clock. A reading is the duration
// since the process started, so readings of two processes are unrelated until
// package clocksync translates them.
package clock

import "time"

var start = time.Now()

// Now returns the current reading.
func Now() time.Duration { return time.Since(start) }

// FromTime returns the reading at instant, which may be negative.
func FromTime(instant time.Time) time.Duration { return instant.Sub(start) }

// ToTime is the inverse of FromTime.
func ToTime(reading time.Duration) time.Time { return start.Add(reading) }
