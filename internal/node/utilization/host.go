package utilization

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"
)

// journal/decisions/stalling-hosts.md has the measurements behind these values.
const (
	hostSampleInterval = 250 * time.Millisecond
	// A host stalls if it has withheld HostMonitor.StallingShare in the mean of hostSampleCount samples. The
	// ignoredSampleCount largest do not count, because a pause of any length is one sample.
	hostSampleCount, ignoredSampleCount = 20, 2
	// hostProbation follows the last such mean, so that work does not return between two periods of stalls.
	hostProbation = 30 * time.Second
)

// HostStatus says whether a node's host grants it CPU time.
type HostStatus struct {
	// WithheldShare is that of a WithheldFilter.
	WithheldShare float64
	// IsStalling is true while the host keeps withholding CPU time, and for 30 s after that.
	IsStalling bool
}

// HostMonitor measures a HostStatus. Its zero value reports a healthy host.
type HostMonitor struct {
	// StallingShare must be set before Run. With 0, the host never counts as stalling.
	StallingShare float64
	status        atomic.Pointer[HostStatus]

	// Run owns the remaining fields.
	filter       WithheldFilter
	samples      [hostSampleCount]float64
	probationEnd time.Time
}

// GetStatus is safe for concurrent use.
func (m *HostMonitor) GetStatus() HostStatus {
	if status := m.status.Load(); status != nil {
		return *status
	}
	return HostStatus{}
}

// Run measures until ctx ends.
func (m *HostMonitor) Run(ctx context.Context, logger *slog.Logger) {
	var meter StallMeter
	for earlier, readAt := meter.ReadCPUTimes(), time.Now(); ; {
		if _, err := meter.Sleep(ctx, MinStall); err != nil {
			return
		}
		now := time.Now()
		if now.Sub(readAt) < hostSampleInterval {
			continue
		}
		times, wasStalling := meter.ReadCPUTimes(), m.GetStatus().IsStalling
		m.addSample(now, times.getHostSampleSince(earlier, now.Sub(readAt), ReadCoreCount))
		earlier, readAt = times, now
		if status := m.GetStatus(); status.IsStalling && !wasStalling {
			logger.Warn("the host withholds CPU time; other nodes take over", "withheld_percent", int(100*status.WithheldShare))
		} else if wasStalling && !status.IsStalling {
			logger.Info("the host grants CPU time again")
		}
	}
}

// hostSample holds two shares of an interval. Neither has the time that the process itself has used.
type hostSample struct {
	withheld float64
	// unexplained also lacks what other processes of the same kernel may have taken. Such competition
	// follows from the load, and each role's admission measures it.
	unexplained float64
}

func (t CPUTimes) getHostSampleSince(earlier CPUTimes, elapsed time.Duration, readCoreCount func() float64) hostSample {
	withheld, stolen := t.GetWithheldSharesSince(earlier, elapsed)
	if withheld == stolen {
		return hostSample{stolen, stolen}
	}
	ownShare, _ := t.GetSharesSince(earlier, elapsed, readCoreCount())
	usedSeconds := t.cores.tasks + t.cores.interrupts - earlier.cores.tasks - earlier.cores.interrupts
	withheld, idleShare := min(withheld, 1-ownShare), 1-GetRatio(usedSeconds, t.cores.count)/elapsed.Seconds()
	return hostSample{withheld: max(stolen, withheld), unexplained: max(stolen, min(withheld, idleShare))}
}

func (m *HostMonitor) addSample(now time.Time, sample hostSample) {
	m.filter.AddSample(sample.withheld)
	copy(m.samples[1:], m.samples[:])
	m.samples[0] = sample.unexplained
	var sum float64
	for _, sample := range slices.Sorted(slices.Values(m.samples[:]))[:hostSampleCount-ignoredSampleCount] {
		sum += sample
	}
	if m.StallingShare > 0 && sum >= m.StallingShare*(hostSampleCount-ignoredSampleCount) {
		m.probationEnd = now.Add(hostProbation)
	}
	m.status.Store(&HostStatus{WithheldShare: m.filter.Share, IsStalling: now.Before(m.probationEnd)})
}
