package ackfilter

import (
	"time"

	"golang.org/x/sys/unix"
)

var startTime, startReading = func() (time.Time, time.Duration) {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading) // every Unix has this clock
	return time.Now(), time.Duration(reading.Nano())
}()

// readMonotonicClock returns CLOCK_MONOTONIC without a system call.
func readMonotonicClock() time.Duration { return startReading + time.Since(startTime) }
