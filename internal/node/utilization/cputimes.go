package utilization

import (
	"time"

	"golang.org/x/sys/unix"

	"tuvalo.example/spectator/internal/node/clock"
)

// CPUTimes holds the kernel's counters at the clock reading ReadAt.
type CPUTimes struct {
	ReadAt, Process time.Duration
	// Tasks and Interrupts are the time that all processes, and interrupts, took on this
	// process's cores. They are 0 if the host has spare cores for the interrupts.
	Tasks, Interrupts time.Duration
}

// ReadCPUTimes returns the counters of a process that uses coreCount cores.
func ReadCPUTimes(coreCount int) CPUTimes {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	times := CPUTimes{ReadAt: clock.Now(), Process: time.Duration(usage.Utime.Nano() + usage.Stime.Nano())}
	times.Tasks, times.Interrupts = readCoreTimes(coreCount)
	return times
}

// GetSpentSince returns the process's CPU time with its share of the interrupts. The kernel
// does most of TCP's work in them, and charges none to a process while the core is idle.
func (t CPUTimes) GetSpentSince(earlier CPUTimes) time.Duration {
	process, tasks := t.Process-earlier.Process, t.Tasks-earlier.Tasks
	ownShare := min(GetRatio(process, tasks), 1)
	return max(process, time.Duration(ownShare*float64(tasks+t.Interrupts-earlier.Interrupts)))
}

// getInterruptShareSince returns the share of the cores' busy time that interrupts took.
func (t CPUTimes) getInterruptShareSince(earlier CPUTimes) float64 {
	interrupts := t.Interrupts - earlier.Interrupts
	return GetRatio(interrupts, t.Tasks-earlier.Tasks+interrupts)
}
