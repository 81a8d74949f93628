package utilization

import (
	"context"
	"slices"
	"time"

	"tuvalo.example/spectator/internal/node/wait"
)

const (
	// MinStall is the least lateness of a timer that shows a stall. The process's own goroutines yield sooner.
	// It is also the interval of StallMeter.Sleep that misses no stall of twice that length.
	MinStall = 20 * time.Millisecond
	// A WithheldFilter takes the mean of withheldSampleCount samples without the largest, so one pause changes nothing.
	withheldSampleCount = 6
	// With a sample every 250 ms, it rises within a second and falls with a time constant of 5 s,
	// so that work does not return between two stalls.
	withheldRiseWeight, withheldFallWeight = 0.5, 0.05
)

// StallMeter sums the time in which the process did not run, whether a hypervisor, a quota or a signal
// stopped it. One goroutine owns it. Its zero value has seen no stall.
type StallMeter struct{ total time.Duration }

// Sleep waits for interval or the end of ctx, and returns for how much longer the process did not run.
func (m *StallMeter) Sleep(ctx context.Context, interval time.Duration) (stall time.Duration, err error) {
	start := time.Now()
	err = wait.Sleep(ctx, interval)
	if stall = time.Since(start) - interval; stall < MinStall {
		return 0, err
	}
	m.total += stall
	return stall, err
}

// ReadCPUTimes returns the kernel's counters with the meter's stalls.
func (m *StallMeter) ReadCPUTimes() CPUTimes {
	times := ReadCPUTimes()
	times.stalls = m.total
	return times
}

// GetWithheldSharesSince returns the share of elapsed in which the process could not run, and the hypervisor's part
// of that. The kernel counts the latter however short the stalls are.
func (t CPUTimes) GetWithheldSharesSince(earlier CPUTimes, elapsed time.Duration) (withheld, stolen float64) {
	stolen = min(max(GetRatio(t.cores.stolen-earlier.cores.stolen, t.cores.count)/elapsed.Seconds(), 0), 1)
	return min(max(GetRatio(t.stalls-earlier.stalls, elapsed), stolen), 1), stolen
}

// WithheldFilter tells a host that keeps withholding CPU time from a single pause. Its zero value has a share of 0.
type WithheldFilter struct {
	// Share is read-only.
	Share   float64
	samples [withheldSampleCount]float64
}

// AddSample takes the withheld share of the latest 250 ms.
func (f *WithheldFilter) AddSample(share float64) {
	copy(f.samples[1:], f.samples[:])
	f.samples[0] = share
	var sum float64
	sorted := slices.Sorted(slices.Values(f.samples[:]))
	for _, sample := range sorted[:withheldSampleCount-1] {
		sum += sample
	}
	mean, weight := sum/(withheldSampleCount-1), withheldFallWeight
	if mean > f.Share {
		weight = withheldRiseWeight
	}
	f.Share += weight * (mean - f.Share)
}
