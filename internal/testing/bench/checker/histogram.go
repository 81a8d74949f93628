package checker

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"tuvalo.example/spectator/internal/testing/bench/scenario"
)

const (
	histogramUnit = 10 * time.Microsecond
	// histogramDigits significant digits bound a quantile's error by 1%.
	histogramDigits = 2
	// A quantile above maxHistogramValue is reported as the maximum.
	maxHistogramValue = 10 * time.Minute
)

// Histogram counts durations. The zero value is empty.
type Histogram struct {
	Counts *histogramCounts // nil without values
	Max    time.Duration    // exact
}

// histogramCounts adapts the library's type to encoding/gob.
type histogramCounts struct{ *hdrhistogram.Histogram }

func (c *histogramCounts) GobEncode() ([]byte, error) {
	return c.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

func (c *histogramCounts) GobDecode(data []byte) (err error) {
	c.Histogram, err = hdrhistogram.Decode(data)
	return err
}

func (h *Histogram) getCounts() *histogramCounts {
	if h.Counts == nil {
		h.Counts = &histogramCounts{hdrhistogram.New(1, int64(maxHistogramValue/histogramUnit), histogramDigits)}
	}
	return h.Counts
}

// Add counts one value. A negative value counts as zero.
func (h *Histogram) Add(value time.Duration) { h.AddCount(value, 1) }

// AddCount counts value count times.
func (h *Histogram) AddCount(value time.Duration, count int) {
	_ = h.getCounts().RecordValues(int64(min(max(value, 0), maxHistogramValue)/histogramUnit), int64(count)) // It is in range.
	h.Max = max(h.Max, value)
}

// Merge adds the values of other.
func (h *Histogram) Merge(other *Histogram) {
	if other.Counts != nil {
		h.getCounts().Merge(other.Counts.Histogram)
		h.Max = max(h.Max, other.Max)
	}
}

// getQuantile returns an upper bound of the given quantile. h must have values.
func (h *Histogram) getQuantile(quantile float64) time.Duration {
	if bound := time.Duration(h.Counts.ValueAtPercentile(100*quantile)+1) * histogramUnit; bound < maxHistogramValue {
		return min(bound, h.Max)
	}
	return h.Max
}

// GetQuantileMs returns an upper bound of the quantile in milliseconds, or nil without values, so
// that a report never shows a perfect figure for something that it did not measure.
func (h *Histogram) GetQuantileMs(quantile float64) *float64 {
	if h.Counts == nil {
		return nil
	}
	return new(toMilliseconds(h.getQuantile(quantile)))
}

// Distribution holds upper bounds of the quantiles of a duration.
type Distribution struct {
	P50Ms float64 `json:"p50_ms"`
	P90Ms float64 `json:"p90_ms"`
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

// getDistribution returns nil without values.
func (h *Histogram) getDistribution() *Distribution {
	if h.Counts == nil {
		return nil
	}
	return &Distribution{*h.GetQuantileMs(0.5), *h.GetQuantileMs(0.9), *h.GetQuantileMs(0.99), toMilliseconds(h.Max)}
}

// PhaseHistograms has a Histogram for each phase of a run.
type PhaseHistograms [scenario.PhaseCount]Histogram

func (p *PhaseHistograms) merge(other *PhaseHistograms) {
	for index := range p {
		p[index].Merge(&other[index])
	}
}

func (p *PhaseHistograms) listDistributions() (distributions [scenario.PhaseCount]*Distribution) {
	for index := range p {
		distributions[index] = p[index].getDistribution()
	}
	return distributions
}

func toMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1000
}
