// Package runclock gives every process of a run, on any host, the same run time:
// the duration since the scenario's start. Only the reference host reads its wall
// clock, once. The others measure their offset to it over UDP.
package runclock

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// Clock is run time 0 as a reading of the host's monotonic clock, so it can be
// passed to another process on the same host.
type Clock time.Duration

func readMonotonic() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // It fails only for an unknown clock.
	return time.Duration(reading.Nano())
}

// hostOrigin is the instant at which the host's monotonic clock read 0.
var hostOrigin = findHostOrigin()

// findHostOrigin keeps the earliest of several estimates, because preemption
// between the two readings can only make an estimate later.
func findHostOrigin() time.Time {
	origin := time.Now()
	for range 16 {
		reading := readMonotonic()
		if estimate := time.Now().Add(-reading); estimate.Before(origin) {
			origin = estimate
		}
	}
	return origin
}

// StartAt returns the clock whose run time 0 is instant.
func StartAt(instant time.Time) Clock {
	now := time.Now()
	return Clock(now.Sub(hostOrigin) + instant.Sub(now))
}

// Now returns the run time, which is negative before the start.
func (c Clock) Now() time.Duration { return time.Since(hostOrigin) - time.Duration(c) }

// ToTime returns the instant of runTime.
func (c Clock) ToTime(runTime time.Duration) time.Time {
	return hostOrigin.Add(time.Duration(c) + runTime)
}

// SleepUntil returns true at runTime, or false when ctx is done.
func (c Clock) SleepUntil(ctx context.Context, runTime time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(runTime - c.Now()):
	}
	return ctx.Err() == nil
}
