// Package utilization measures a node's resources: its CPU time, its network device and the delays of its queues.
package utilization

import "time"

const (
	// ProbeTimeout precedes the kernel's first retransmission of a SYN.
	ProbeTimeout = 900 * time.Millisecond
	// baselineDriftDivisor lets a baseline rise by 2 ms per second.
	baselineDriftDivisor = 500
)

// Baseline is a path's least round trip. It expires gradually, so that a longer route is not a queue for good.
// Its zero value has no sample.
type Baseline struct{ RoundTrip, updatedAt time.Duration }

// AddSample returns by how much roundTrip exceeds the baseline.
func (b *Baseline) AddSample(now, roundTrip time.Duration) (excess time.Duration) {
	if b.RoundTrip > 0 {
		excess = max(roundTrip-b.RoundTrip-(now-b.updatedAt)/baselineDriftDivisor, 0)
	}
	b.RoundTrip, b.updatedAt = max(roundTrip-excess, 1), now
	return excess
}

// GetRatio returns used as a share of limit. A limit of 0 is no limit.
func GetRatio[T ~int | ~int64 | ~float64](used, limit T) float64 {
	if limit == 0 {
		return 0
	}
	return float64(used) / float64(limit)
}
