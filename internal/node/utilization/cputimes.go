package utilization

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// ReadCoreCount returns the cores that the process may use. GOMAXPROCS rounds a cgroup's quota up, to at least 2.
func ReadCoreCount() float64 { return min(float64(runtime.GOMAXPROCS(0)), readCPUQuota()) }

// CPUTimes holds the kernel's counters.
type CPUTimes struct {
	// stalls is 0 without a StallMeter.
	process, stalls time.Duration
	cores           coreTimes
}

// coreTimes holds the seconds that all processes, interrupts and the hypervisor have taken on count cores.
type coreTimes struct{ count, tasks, interrupts, stolen float64 }

// ReadCPUTimes returns the counters of this process and of the cores on which it may run.
func ReadCPUTimes() CPUTimes {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return CPUTimes{process: time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), cores: readCoreTimes()}
}

// GetSharesSince returns the share of its coreCount cores that the process used during elapsed, and interrupts'
// part of that. The kernel does most of TCP's work in interrupts and charges them to no process or quota, so
// they count where they compete with the process for its cores.
func (t CPUTimes) GetSharesSince(earlier CPUTimes, elapsed time.Duration, coreCount float64) (busy, interrupt float64) {
	process := (t.process - earlier.process).Seconds()
	tasks, interrupts := t.cores.tasks-earlier.cores.tasks, t.cores.interrupts-earlier.cores.interrupts
	withInterrupts := min(GetRatio(process, tasks), 1) * (tasks + interrupts)
	ownShare, coreShare := process/coreCount/elapsed.Seconds(), GetRatio(withInterrupts, t.cores.count)/elapsed.Seconds()
	if ownShare > coreShare && t.cores.count > coreCount {
		return ownShare, 0
	}
	return max(ownShare, coreShare), GetRatio(interrupts, tasks+interrupts)
}
