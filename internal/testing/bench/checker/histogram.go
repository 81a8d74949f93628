package checker

import (
	"math"
	"math/bits"
	"time"
)

const (
	histogramUnit = 10 * time.Microsecond
	// histogramBits significant bits per bucket bound a quantile's error by 1.6%.
	histogramBits = 7
)

// Histogram counts durations in logarithmic buckets. The zero value is empty.
type Histogram struct {
	Counts []uint64
	Max    time.Duration
}

// Add counts one value. A negative value counts as zero.
func (h *Histogram) Add(value time.Duration) {
	units := uint64(max(value, 0) / histogramUnit)
	shift := max(bits.Len64(units)-histogramBits, 0)
	index := shift<<(histogramBits-1) + int(units>>shift)
	h.growTo(index + 1)
	h.Counts[index]++
	h.Max = max(h.Max, value)
}

// Merge adds the values of other.
func (h *Histogram) Merge(other *Histogram) {
	h.growTo(len(other.Counts))
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.Max = max(h.Max, other.Max)
}

func (h *Histogram) growTo(length int) {
	if length > len(h.Counts) {
		h.Counts = append(h.Counts, make([]uint64, length-len(h.Counts))...)
	}
}

// Count returns the number of values.
func (h *Histogram) Count() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// GetQuantile returns an upper bound of the given quantile, or 0 without values.
func (h *Histogram) GetQuantile(quantile float64) time.Duration {
	rank := uint64(math.Ceil(quantile * float64(h.Count())))
	var seen uint64
	for index, count := range h.Counts {
		if seen += count; seen >= rank {
			shift := max(index>>(histogramBits-1)-1, 0)
			upperBound := (index - shift<<(histogramBits-1) + 1) << shift
			return min(h.Max, time.Duration(upperBound)*histogramUnit)
		}
	}
	return 0
}

// GetQuantileMs returns GetQuantile in milliseconds, or nil without values, so
// that a report never shows a perfect figure for something that it did not measure.
func (h *Histogram) GetQuantileMs(quantile float64) *float64 {
	if len(h.Counts) == 0 {
		return nil
	}
	return new(toMilliseconds(h.GetQuantile(quantile)))
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
