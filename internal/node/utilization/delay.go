package utilization

import (
	"slices"
	"sync/atomic"
	"time"
)

// DelayFilter tells a lasting queue from a burst or a stall, by the median of the latest
// delays. One goroutine adds samples, and any may call GetMedian.
type DelayFilter struct {
	samples, sorted []time.Duration
	nextIndex       int
	median          atomic.Int64
}

// NewDelayFilter returns a filter that holds sampleCount delays of 0.
func NewDelayFilter(sampleCount int) *DelayFilter {
	return &DelayFilter{samples: make([]time.Duration, sampleCount)}
}

// AddSample replaces the oldest sample.
func (f *DelayFilter) AddSample(delay time.Duration) {
	f.samples[f.nextIndex], f.nextIndex = delay, (f.nextIndex+1)%len(f.samples)
	f.sorted = append(f.sorted[:0], f.samples...)
	slices.Sort(f.sorted)
	f.median.Store(int64(f.sorted[len(f.sorted)/2]))
}

// GetMedian returns the delay that half of the samples reach.
func (f *DelayFilter) GetMedian() time.Duration { return time.Duration(f.median.Load()) }
